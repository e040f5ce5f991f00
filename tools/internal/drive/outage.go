package drive

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// The kinds of job that the outage mix adds to the plain mix.
const (
	DashboardKind = "dashboard"
	AlertKind     = "alert"
	LinkKind      = "link"
	NarrowingKind = "narrowing"
	OwnLineKind   = "own-line"
)

// OutageKinds lists them.
var OutageKinds = []string{DashboardKind, AlertKind, LinkKind, NarrowingKind, OwnLineKind}

const (
	// The rest of the outage mix is the plain mix.
	panelPercent, linkPercent, narrowingPercent = 35, 10, 20

	// There are 2^panelOctaves-1 panels, and each doubling of the rank halves a panel's popularity.
	panelOctaves = 11
	// A panel's range ends at the next multiple of refresh, so its viewers ask equal questions while lines arrive.
	refresh = 10 * time.Second
	// A link is passed round for linkLife.
	linkLife = 5 * time.Second
	// investigations are under way at once.
	investigations = 100
)

// panelKinds are the queries that stay useful as their range slides.
var panelKinds = []string{gen.Pasted, "busy-order", "service-errors", "phrase", "host", "expression", gen.Broad}

// outage is what a Mix remembers to draw the outage mix. Panels and links follow from
// the logs' seed alone, so all the processes of a run ask the same ones.
type outage struct {
	panels   map[int]gen.Filter
	link     gen.Filter
	linkTime time.Time
	// narrowing has the steps that are left of each investigation.
	narrowing [investigations][]gen.Filter
}

func (m *Mix) nextInOutage(at time.Time) Job {
	switch odds := m.random.IntN(100); {
	case odds < panelPercent:
		return m.panelJob(int(math.Exp2(m.random.Float64()*panelOctaves))-1, at)
	case odds < panelPercent+linkPercent:
		return m.linkJob(at)
	case odds < panelPercent+linkPercent+narrowingPercent:
		return m.narrowingJob(at)
	}
	return m.nextPlain(at)
}

// panelJob refreshes a page, a chart or an alert rule's count. The most popular is the page of the canary's lines.
func (m *Mix) panelJob(rank int, at time.Time) Job {
	filter, known := m.panels[rank]
	if !known {
		filter = gen.Filter{{Op: gen.Exact, Field: "host", Value: gen.CanaryHost}}
		if rank > 0 {
			filter = m.lines.Queries(uint64(rank)).Next(m.oldest, m.oldest.Add(min(m.history, m.Window)), panelKinds...).Filter
		}
		m.panels[rank] = filter
	}
	to := at.Truncate(refresh).Add(refresh)
	if rank%3 == 0 {
		return Job{Kind: DashboardKind, Answers: m.pageQuestions(m.about(filter, to, m.Window))}
	}
	form := rand.New(rand.NewPCG(m.logs.Seed, uint64(rank)))
	window := m.Window / []time.Duration{1, 2, 6}[form.IntN(3)]
	count := m.about(filter, to, window)
	count.Count, count.By = true, []string{"", "level", "service"}[form.IntN(3)]
	if rank%3 == 1 {
		return Job{Kind: AlertKind, Answers: []oracle.Answer{{Question: count}}}
	}
	count.Step = histogramStep(window)
	return Job{Kind: DashboardKind, Answers: []oracle.Answer{{Question: count}}}
}

// linkJob opens the page that everyone has just been sent. Its range is fixed.
func (m *Mix) linkJob(at time.Time) Job {
	to := at.Truncate(linkLife)
	if !to.Equal(m.linkTime) {
		m.link, m.linkTime = m.lines.Queries(uint64(to.Unix())).Next(m.notBeforeHistory(to.Add(-m.Window)), to).Filter, to
	}
	return Job{Kind: LinkKind, Answers: m.pageQuestions(m.about(m.link, to, m.Window))}
}

func (m *Mix) narrowingJob(at time.Time) Job {
	steps := &m.narrowing[m.random.IntN(investigations)]
	if len(*steps) == 0 {
		*steps = m.queries.Narrowing(m.notBeforeHistory(at.Add(-m.Window)), at)
	}
	filter := (*steps)[0]
	*steps = slices.Delete(*steps, 0, 1)
	return Job{Kind: NarrowingKind, Answers: m.pageQuestions(m.about(filter, at, m.Window))}
}
