package drive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// Traffic says what engineers ask.
type Traffic struct {
	// Kinds restricts the mix to some of gen.QueryKinds. Empty means all.
	Kinds []string
	// Outage adds dashboards, alert rules, links and narrowing searches, and a sender that asks for its own lines.
	Outage bool
	// Window is how far back a job looks. LongShare of the jobs look over all of history instead, if that is longer.
	Window    time.Duration
	LongShare float64
	// Fields adds the page's lists of field names and values to each job.
	Fields  bool
	Timeout time.Duration
	// Newest is how many lines a job asks for. 0 means the page's number.
	Newest int
}

// Mix draws jobs. The same plan, traffic and calls give the same jobs.
type Mix struct {
	Traffic
	logs    gen.Config
	lines   *gen.Generator
	queries *gen.Queries
	random  *rand.Rand
	oldest  time.Time
	history time.Duration
	asked   map[string]bool
	outage
}

// NewMix returns the mix for a plan's part.
func NewMix(plan Plan, traffic Traffic) (*Mix, error) {
	for _, name := range traffic.Kinds {
		if !slices.Contains(gen.QueryKinds(), name) {
			return nil, fmt.Errorf("unknown kind %q: choose from %v", name, gen.QueryKinds())
		}
	}
	if err := plan.Logs.Check(); err != nil {
		return nil, err
	}
	m := &Mix{Traffic: traffic, logs: plan.Logs, oldest: plan.Epoch.Add(-plan.History), history: plan.History}
	m.random = rand.New(rand.NewPCG(plan.Logs.Seed+uint64(plan.Part.Index), uint64(plan.Epoch.Unix())))
	m.lines, m.asked, m.panels = gen.New(plan.Logs), map[string]bool{}, map[int]gen.Filter{}
	m.queries = m.lines.Queries(m.random.Uint64())
	return m, nil
}

// Next draws a job that is asked at a time on the logs' clock.
func (m *Mix) Next(at time.Time) Job {
	next := m.nextPlain
	if m.Outage {
		next = m.nextInOutage
	}
	job := next(at)
	text := job.Answers[0].Filter.String()
	job.New = !m.asked[text]
	m.asked[text] = true
	return job
}

func (m *Mix) nextPlain(at time.Time) Job {
	window := m.Window
	long := m.random.Float64() < m.LongShare && m.history > window
	if long {
		window = m.history
	}
	query := m.queries.Next(m.notBeforeHistory(at.Add(-window)), at, m.Kinds...)
	return Job{Kind: query.Kind, Long: long, Answers: m.pageQuestions(m.about(query.Filter, at, window))}
}

func (m *Mix) notBeforeHistory(t time.Time) time.Time {
	return slices.MaxFunc([]time.Time{t, m.oldest}, time.Time.Compare)
}

// about returns what all of a job's questions have in common.
func (m *Mix) about(filter gen.Filter, to time.Time, window time.Duration) oracle.Question {
	shape := m.logs.Shape
	return oracle.Question{
		Filter: filter, From: to.Add(-window - shape.Spread()).UnixNano(), To: to.UnixNano(),
		Timeout: m.Timeout, Only: shape.OnlyFields(), Pairs: shape.EndsInPairs(),
	}
}
