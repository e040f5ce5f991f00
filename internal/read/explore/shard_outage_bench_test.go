package explore_test

import (
	"flag"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var shardOutage = flag.Bool("shard-outage", false, "ask the outage mix of tools/load; its dashboards need some tens of thousands of jobs to repeat as they would")

// outageJobs draws the outage mix, as docs/benchmarks.md describes it.
type outageJobs struct {
	lines   *gen.Generator
	queries *gen.Queries
	random  *rand.Rand
	panels  map[int]string
	// narrowing has the steps that are left of each investigation.
	narrowing [100][]gen.Filter
}

func newOutageJobs(lines *gen.Generator, seed uint64) *outageJobs {
	return &outageJobs{lines: lines, queries: lines.Queries(seed), random: rand.New(rand.NewPCG(seed, 2)), panels: map[int]string{}}
}

func (o *outageJobs) next(now time.Time) (job shardJob) {
	const linkLife = 5 * time.Second
	from := shardEnd.Add(-jobRange)
	switch odds := o.random.IntN(100); {
	case odds < 35:
		return o.panel(int(math.Exp2(o.random.Float64()*11))-1, now)
	case odds < 45:
		now = now.Truncate(linkLife)
		job = newShardJob(o.lines.Queries(uint64(now.Unix())).Next(from, shardEnd).Filter.String(), now)
		job.kind = "link"
	case odds < 65:
		steps := &o.narrowing[o.random.IntN(len(o.narrowing))]
		kind := "narrowed"
		if len(*steps) == 0 {
			*steps, kind = o.queries.Narrowing(from, shardEnd), "opening"
		}
		job, *steps = newShardJob((*steps)[0].String(), now), (*steps)[1:]
		job.kind = kind
	default:
		job = newShardJob(o.queries.Next(from, shardEnd).Filter.String(), now)
		job.kind = "plain"
	}
	return job
}

// panel is a page, an alert rule's count or a chart.
func (o *outageJobs) panel(rank int, now time.Time) shardJob {
	const refresh = 10 * time.Second
	if o.panels[rank] == "" {
		kinds := []string{gen.Pasted, "busy-order", "service-errors", "phrase", "host", "expression", gen.Broad}
		o.panels[rank] = o.lines.Queries(uint64(rank)).Next(shardEnd.Add(-jobRange), shardEnd, kinds...).Filter.String()
	}
	job := newShardJob(o.panels[rank], now.Truncate(refresh).Add(refresh))
	job.kind = "page"
	if rank%3 == 0 {
		return job
	}
	form := rand.New(rand.NewPCG(1, uint64(rank)))
	window := int64(jobRange) / []int64{1, 2, 6}[form.IntN(3)]
	job.count = &msg.Count{
		Plan: job.plan, From: job.to - window, To: job.to,
		By: []string{"", "level", "service"}[form.IntN(3)], Bytes: sum.FullLimits(0).FirstBytes / *fleetShards,
	}
	job.kind = "alert"
	if rank%3 == 2 {
		job.kind, job.count.Step = "chart", window/jobSteps
	}
	return job
}

// classes sums the CPU of each kind of job, apart for the queries that have been asked before.
type classes struct {
	asked map[string]bool
	spent map[string][]time.Duration
}

func (c *classes) of(job shardJob) string {
	if c.asked == nil {
		c.asked, c.spent = map[string]bool{}, map[string][]time.Duration{}
	}
	if c.asked[job.text] {
		return job.kind + ", repeated"
	}
	c.asked[job.text] = true
	return job.kind + ", first"
}

func (c *classes) log(b *testing.B, jobs int) {
	for _, class := range slices.Sorted(maps.Keys(c.spent)) {
		spent, total := slices.Sorted(slices.Values(c.spent[class])), time.Duration(0)
		for _, d := range spent {
			total += d
		}
		b.Logf("%-20s %4.1f%% of the jobs: mean %4d µs, median %4d, and %3d of the mean job", class, 100*float64(len(spent))/float64(jobs),
			total.Microseconds()/int64(len(spent)), spent[len(spent)/2].Microseconds(), total.Microseconds()/int64(jobs))
	}
}
