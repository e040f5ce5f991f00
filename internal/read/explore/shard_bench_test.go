package explore_test

import (
	"flag"
	"math"
	"os"
	"regexp"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/explore"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

var (
	shardSeed    = flag.Uint64("shard-seed", 1, "draws the queries")
	shardKind    = flag.String("shard-kind", "", "ask only this kind of query, in place of the mix")
	shardOnly    = flag.String("shard-only", "", "ask only the queries whose text matches this expression")
	shardWarm    = flag.Int("shard-warm", 600, "how many other jobs fill the node's caches first")
	shardSlow    = flag.Duration("shard-slow", time.Hour, "log each job that takes more CPU than this")
	shardProfile = flag.String("shard-profile", "", "write a CPU profile of the timed jobs alone to this name, with the shape and .prof added")
	shardApart   = flag.Duration("shard-apart", 2*time.Millisecond, "the time between two jobs")
	fleetShards  = flag.Int("shard-fleet", 600, "the shard is one of so many, which sets its share of the page's lines")
	shardFields  = flag.String("shard-fields", "service host", "list the values of these fields; with none, the difference is what values cost")
)

// The main job.
const (
	jobLines, jobSteps, jobValues = 500, 60, 50
	jobRange                      = 30 * time.Minute
)

// BenchmarkShard measures all that one shard of 600 does for the main job, from its requests to its encoded
// replies, in both rounds. The queries are the workload's mix. Each range ends 2 ms after the last, as at
// 500 jobs a second. There is no barrier or socket, and no ingest without -shard-live.
//
// It reports the process's CPU time, which includes the collector's and that of touching memory ahead.
// The first run for a -shard-dir builds the store, and counts the answers of some jobs plainly. That takes minutes, and later runs take seconds.
//
//	GOMAXPROCS=2 go test ./internal/read/explore -run '^$' -bench Shard/container -benchtime 2000x -shard-dir /tmp/shard
func BenchmarkShard(b *testing.B) {
	gosched.PreferHugePages(600 << 20) // as a node does
	go gosched.TouchAhead(b.Context())
	for _, shape := range gen.WorkloadShapes {
		b.Run(string(shape), func(b *testing.B) { benchmarkShard(b, shape) })
	}
}

func benchmarkShard(b *testing.B, shape gen.Shape) {
	s := openShard(b, shape)
	s.teachValues(b)
	var byClass classes
	for _, job := range s.drawJobs(^*shardSeed, *shardWarm) {
		byClass.of(job)
		s.run(b, job)
	}
	s.checkPlainly(b)
	jobs := s.timedJobs()
	s.standIn.every = *shardDiverted
	runBeside := s.warmBeside(b, len(jobs))
	runtime.GC()
	defer profile(b, shape)()
	var spent, waited []time.Duration
	var besideCPU time.Duration
	var secondRounds int
	byKind := map[string]time.Duration{}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.sentBytes, s.digest = 0, 0
	for b.Loop() {
		job := jobs[len(spent)%len(jobs)]
		for _, batch := range job.arrivals {
			s.append(b, batch)
		}
		besideCPU += runBeside()
		class := byClass.of(job)
		start, last := time.Now(), cpuTime()
		if s.run(b, job) {
			secondRounds++
		}
		now := cpuTime()
		if now-last > *shardSlow {
			b.Logf("%v: %.200s", now-last, job.text)
		}
		byKind[job.kind] += now - last
		byClass.spent[class] = append(byClass.spent[class], now-last)
		spent, waited = append(spent, now-last), append(waited, time.Since(start))
	}
	runtime.ReadMemStats(&after)
	if *shardOutage {
		byClass.log(b, len(spent))
	}
	var total time.Duration
	for _, d := range spent {
		total += d
	}
	slices.Sort(spent)
	slices.Sort(waited)
	n := float64(len(spent))
	b.ReportMetric(0, "ns/op")
	for kind, share := range byKind { // These add up to the mean.
		b.ReportMetric(share.Seconds()*1e6/n, "µs-"+kind)
	}
	b.ReportMetric(total.Seconds()*1000/n, "CPU-ms")
	if *shardBeside > 0 {
		b.ReportMetric(besideCPU.Seconds()*1000/n/float64(*shardBeside), "beside-CPU-ms")
	}
	b.ReportMetric(spent[len(spent)/2].Seconds()*1000, "p50-CPU-ms")
	b.ReportMetric(spent[len(spent)*99/100].Seconds()*1000, "p99-CPU-ms")
	b.ReportMetric(spent[len(spent)*999/1000].Seconds()*1000, "p99.9-CPU-ms")
	b.ReportMetric(waited[len(waited)*99/100].Seconds()*1000, "p99-wait-ms")
	b.ReportMetric(waited[len(waited)*999/1000].Seconds()*1000, "p99.9-wait-ms")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/1000/n, "garbage-KB")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/n, "allocs")
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc>>20), "live-MiB")
	b.ReportMetric(float64(s.sentBytes)/1000/n, "sent-KB")
	b.ReportMetric(float64(s.digest%1e9), "digest") // Two builds that count alike have the same.
	b.ReportMetric(100*float64(secondRounds)/n, "%-second-round")
}

// maxJobs are drawn, and a longer run asks them again.
const maxJobs = 3000

type shardJob struct {
	kind, text string
	plan       query.Encoded
	from, to   int64
	// spelled says that the replies are neither packed nor compressed.
	spelled bool
	// count, if set, is all that the job asks.
	count *msg.Count
	// arrivals are appended before the job.
	arrivals []line.Batch
}

func newShardJob(text string, end time.Time) shardJob {
	return shardJob{text: text, plan: syntax.MustEncode(text), from: end.Add(-jobRange).UnixNano(), to: end.UnixNano()}
}

func (s *benchShard) drawJobs(seed uint64, n int) []shardJob {
	return s.drawJobsApart(seed, n, *shardApart, shardEnd)
}

// drawJobsApart returns jobs that are asked one after another, up to a time.
func (s *benchShard) drawJobsApart(seed uint64, n int, apart time.Duration, end time.Time) (jobs []shardJob) {
	outage := newOutageJobs(s.lines, seed)
	var only *regexp.Regexp
	if *shardOnly != "" {
		only = regexp.MustCompile(*shardOnly)
	}
	queries, kinds := s.lines.Queries(seed), slices.DeleteFunc([]string{*shardKind}, func(kind string) bool { return kind == "" })
	for i := range n {
		now := end.Add(-time.Duration(n-i) * apart)
		if *shardOutage {
			jobs = append(jobs, outage.next(now))
			continue
		}
		drawn := queries.Next(shardEnd.Add(-jobRange), shardEnd, kinds...)
		for only != nil && !only.MatchString(drawn.Filter.String()) {
			drawn = queries.Next(shardEnd.Add(-jobRange), shardEnd, kinds...)
		}
		job := newShardJob(drawn.Filter.String(), now)
		job.kind = drawn.Kind
		jobs = append(jobs, job)
	}
	return jobs
}

// firstRound returns what a gateway asks each shard: the histogram, the names, the values and the lines.
func (s *benchShard) firstRound(job shardJob) []msg.Request {
	if job.count != nil {
		return []msg.Request{new(*job.count)}
	}
	const reachBytes = 64 << 20
	mean := float64(jobLines) / float64(*fleetShards)
	firstLines := int(math.Ceil(mean+3*math.Sqrt(mean))) + 1
	parts := []msg.Request{
		&msg.Count{Plan: job.plan, From: job.from, To: job.to, Step: int64(jobRange / jobSteps), By: "level", Bytes: sum.FullLimits(0).FirstBytes / *fleetShards},
		&msg.ListFields{From: job.from, To: job.to, Limit: api.DefaultFieldsLimit, Known: s.knownNames},
	}
	for _, field := range strings.Fields(*shardFields) {
		count := &msg.Count{Plan: job.plan, From: job.from, To: job.to, By: field, Bytes: sum.BriefLimits(jobValues).FirstBytes / *fleetShards}
		if !job.spelled {
			count.Dictionary = s.dictionaries[field]
		}
		parts = append(parts, count)
	}
	s.foldDiverted(parts)
	return append(parts, &msg.Scan{
		Plan: job.plan, Start: line.FirstKey(job.to), End: line.FirstKey(job.from), Descending: true,
		Lines: firstLines, Bytes: reachBytes / *fleetShards, Limit: jobLines + 1, Shards: *fleetShards, Compress: !job.spelled,
	})
}

// teachValues gives the node a dictionary of each field's values, as a gateway's first searches do.
func (s *benchShard) teachValues(b *testing.B) {
	const packedBytes = 64 << 10
	job := newShardJob("*", shardEnd)
	s.dictionaries = map[string]msg.Dictionary{}
	for i, field := range strings.Fields(*shardFields) {
		count := msg.Count{Plan: job.plan, From: job.from, To: job.to, By: field, Bytes: math.MaxInt32}
		d := msg.Dictionary{ID: uint64(i + 1), Bytes: packedBytes}
		s.lastID += 2
		must(b, s.round(b, s.lastID-1, new(count))[0].(*msg.Counts).Table.Rows(new([]msg.Cell), func(value []byte, present bool, _ []msg.Cell) {
			if present && d.Length < msg.MaxDictionaryValues {
				d.More, d.Length = append(d.More, string(value)), d.Length+1
			}
		}))
		slices.Sort(d.More)
		count.Dictionary = d
		s.round(b, s.lastID, &count)
		d.From, d.More = d.Length, nil
		s.dictionaries[field] = d
	}
}

// askAgain returns the second request for a count that was cut short, as if every shard had replied alike.
func askAgain(b *testing.B, first *msg.Count, reply *msg.Counts) *msg.Count {
	again, limits := *first, sum.BriefLimits(jobValues)
	again.Bytes = math.MaxInt32
	if reply.NeedBytes > 0 && reply.NeedBytes**fleetShards <= limits.SecondBytes {
		return &again
	}
	// Any of the listed values cost a shard about as much as the fleet's leaders would.
	again.Only = make([]string, 0, limits.Candidates)
	must(b, reply.Table.Rows(new([]msg.Cell), func(value []byte, present bool, _ []msg.Cell) {
		if present && len(again.Only) < limits.Candidates {
			again.Only = append(again.Only, string(value))
		}
	}))
	return &again
}

// run does a job, and reports whether it took a second round.
func (s *benchShard) run(b *testing.B, job shardJob) (secondRound bool) {
	return s.runAndShow(b, job, func(msg.Request, msg.Reply) {})
}

// runAndShow is run, and shows each part with its reply.
func (s *benchShard) runAndShow(b *testing.B, job shardJob, show func(msg.Request, msg.Reply)) (secondRound bool) {
	s.lastID++
	var totals []uint64
	for parts := s.firstRound(job); len(parts) > 0; {
		var next []msg.Request
		for i, reply := range s.round(b, s.lastID, parts...) {
			show(parts[i], reply)
			switch reply := reply.(type) {
			case *msg.Counts:
				totals = append(totals, reply.Total+divertedLines(b, reply))
				s.digest = 31*s.digest + digestOf(b, reply)
				if reply.MaxUndercount > 0 {
					next, secondRound = append(next, askAgain(b, parts[i].(*msg.Count), reply)), true
				}
			case *msg.FieldNames:
				if reply.Base == 0 {
					s.knownNames = []uint64{explore.DigestOfNames(reply.Names, reply.Truncated)}
				}
			case *msg.ReadRefused: // It was put off for the sake of the lines.
				next = append(next, parts[i])
			}
		}
		parts = next
	}
	if slices.Min(totals) != slices.Max(totals) {
		b.Fatalf("%s: the counts have %v lines", job.text, totals)
	}
	return secondRound
}

// digestOf sums up a reply's counts, in whatever order it has them.
func digestOf(b *testing.B, reply *msg.Counts) uint64 {
	digest := reply.Total + xxh3.Hash(reply.Packed)
	must(b, reply.Table.Rows(&digestCells, func(value []byte, _ bool, cells []msg.Cell) {
		for _, c := range cells {
			digest += (xxh3.Hash(value) ^ uint64(c.Step)*uint64(c.Step)) * c.Count
		}
	}))
	return digest
}

var digestCells []msg.Cell

// profile starts a CPU profile, if one is wanted.
func profile(b *testing.B, shape gen.Shape) (stop func()) {
	if *shardProfile == "" {
		return func() {}
	}
	file, err := os.Create(*shardProfile + string(shape) + ".prof")
	must(b, err)
	must(b, pprof.StartCPUProfile(file))
	return func() {
		pprof.StopCPUProfile()
		must(b, file.Close())
	}
}

func cpuTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // It fails only for bad arguments.
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}
