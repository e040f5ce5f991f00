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
	queries *gen.Queries
	random  *rand.Rand
	oldest  time.Time
	history time.Duration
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
	m.queries = gen.New(plan.Logs).Queries(m.random.Uint64())
	return m, nil
}

// Next draws a job that is asked at a time on the logs' clock.
func (m *Mix) Next(at time.Time) Job {
	window := m.Window
	long := m.random.Float64() < m.LongShare && m.history > window
	if long {
		window = m.history
	}
	from := at.Add(-window)
	query := m.queries.Next(slices.MaxFunc([]time.Time{from, m.oldest}, time.Time.Compare), at, m.Kinds...)
	about := oracle.Question{
		Filter: query.Filter, From: from.Add(-m.logs.Shape.Spread()).UnixNano(), To: at.UnixNano(),
		Timeout: m.Timeout, Only: m.logs.Shape.OnlyFields(), Pairs: m.logs.Shape.EndsInPairs(),
	}
	return Job{Kind: query.Kind, New: query.New, Long: long, Answers: m.pageQuestions(about)}
}
