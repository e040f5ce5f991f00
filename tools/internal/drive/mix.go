package drive

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/gen"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

const (
	newestLines      = 500
	histogramBuckets = 60
)

type filter = []oracle.Clause

var onlyErrors = oracle.Clause{Field: "level", Value: "error"}

// kind is a sort of job, with its share of the traffic in percent.
type kind struct {
	name   string
	share  int
	filter func(*Mix) filter
}

// The kinds that are a count alone. Every other is a search with its histogram.
const (
	histogramKind = "histogram"
	countByKind   = "count-by"
)

const (
	slowFailures = `after \d{4} ms`
	slowQueries  = `took 5\d\d ms`
	someVehicles = `vehicle TB2\d+7 `
	someRefusals = `(refund|declaration) for order \d+-41\d\d`
	oneSubnet    = `peer 10\.3\.\d+\.\d+:5432`
)

var kinds = []kind{
	{"rare-order", 28, (*Mix).rareOrder},
	{"busy-order", 15, func(m *Mix) filter {
		return filter{onlyErrors, {Value: m.logs.BusyOrder(m.random.IntN(1 << m.random.IntN(6)))}}
	}},
	{"trace", 12, func(m *Mix) filter { return filter{{Field: "trace_id", Value: m.sampleField("trace_id")}} }},
	{"service-errors", 10, func(m *Mix) filter {
		return filter{onlyErrors, {Field: "service", Value: m.sampleField("service")}}
	}},
	{"phrase", 8, anyOf(oracle.Words, "connection reset", "card declined", "deadline exceeded", "pool exhausted",
		"deadlock detected", "behind schedule", "missing a tariff code", "health check passed", "out of memory")},
	{"host", 7, func(m *Mix) filter { return filter{{Op: oracle.Exact, Field: "host", Value: m.sampleField("host")}} }},
	{"substring", 5, anyOf(oracle.Substring, "NullPointer", "exhaust", "mailbox", "nsufficien", "geofenc", "SQLTransient")},
	{"expression", 5, anyOf(oracle.Pattern, slowFailures, slowQueries, someVehicles, someRefusals, oneSubnet)},
	{histogramKind, 5, (*Mix).broad},
	{countByKind, 5, (*Mix).broad},
}

// Kinds names the kinds of job.
func Kinds() (names []string) {
	for _, k := range kinds {
		names = append(names, k.name)
	}
	return names
}

func anyOf(op oracle.Op, values ...string) func(*Mix) filter {
	return func(m *Mix) filter { return filter{{Op: op, Value: values[m.random.IntN(len(values))]}} }
}

// Traffic says what engineers ask.
type Traffic struct {
	// Kinds restricts the mix. Empty means all.
	Kinds []string
	// Window is how far back a question looks.
	Window  time.Duration
	Timeout time.Duration
}

// Mix draws jobs. The same plan, traffic and calls give the same jobs.
type Mix struct {
	traffic Traffic
	kinds   []kind // each as often as its share
	logs    *gen.Generator
	busy    map[string]bool
	random  *rand.Rand
	// Samples come from slots in [firstSlot, endSlot), which follow the current job.
	oldestSlot, firstSlot, endSlot int64
	batch                          gen.Batch
}

// NewMix returns the mix for a plan's part.
func NewMix(plan Plan, traffic Traffic) (*Mix, error) {
	m := &Mix{traffic: traffic, logs: gen.New(plan.Logs), busy: map[string]bool{}}
	m.random = rand.New(rand.NewPCG(plan.Logs.Seed+uint64(plan.Part.Index), uint64(plan.Epoch.Unix())))
	m.oldestSlot = m.logs.SlotAt(plan.Epoch.Add(-plan.History))
	for _, name := range traffic.Kinds {
		if !slices.Contains(Kinds(), name) {
			return nil, fmt.Errorf("unknown kind %q: choose from %v", name, Kinds())
		}
	}
	for _, k := range kinds {
		if len(traffic.Kinds) == 0 || slices.Contains(traffic.Kinds, k.name) {
			m.kinds = append(m.kinds, slices.Repeat([]kind{k}, k.share)...)
		}
	}
	for rank := range gen.BusyOrders {
		m.busy[m.logs.BusyOrder(rank)] = true
	}
	return m, nil
}

// Next draws a job that is asked at a time on the logs' clock.
func (m *Mix) Next(at time.Time) Job {
	k := m.kinds[m.random.IntN(len(m.kinds))]
	m.firstSlot = max(m.oldestSlot, m.logs.SlotAt(at.Add(-m.traffic.Window)))
	m.endSlot = max(m.firstSlot+1, m.logs.SlotAt(at))
	window := m.traffic.Window + m.logs.Config().Shape.Spread()
	q := oracle.Question{Filter: k.filter(m), From: at.Add(-window).UnixNano(), To: at.UnixNano(), Timeout: m.traffic.Timeout}
	search, count := q, q
	search.Newest, count.Count = newestLines, true
	if k.name == countByKind {
		by := []string{"service", "level", "status", "region"}
		count.By = by[m.random.IntN(len(by))]
	} else {
		count.Step = max(time.Second, (window / histogramBuckets).Round(time.Second))
	}
	if k.name == countByKind || k.name == histogramKind {
		return Job{Kind: k.name, Answers: []oracle.Answer{{Question: count}}}
	}
	return Job{Kind: k.name, Answers: []oracle.Answer{{Question: search}, {Question: count}}}
}

func (m *Mix) broad() filter {
	return []filter{
		nil,
		{onlyErrors},
		{{Field: "service", Value: "payments"}},
		{{Op: oracle.AtLeast, Field: "status", Value: "500"}},
	}[m.random.IntN(4)]
}

// rareOrder asks for an order that was logged, half the time for its errors alone.
func (m *Mix) rareOrder() filter {
	errorsOnly := m.random.IntN(2) == 0
	order := oracle.Clause{Value: m.sample(func(r *line.Record) (string, bool) {
		if level, _ := r.Field("level"); errorsOnly && level != "error" {
			return "", false
		}
		order, ok := gen.OrderIn(r.Message)
		return order, ok && !m.busy[order]
	})}
	if errorsOnly {
		return filter{onlyErrors, order}
	}
	return filter{order}
}

func (m *Mix) sampleField(name string) string {
	return m.sample(func(r *line.Record) (string, bool) { return r.Field(name) })
}

// sample takes a value from some line of the current window.
func (m *Mix) sample(take func(*line.Record) (string, bool)) string {
	for range 1000 {
		m.batch.Reset()
		m.logs.Append(&m.batch, m.random.IntN(m.logs.Config().Senders), m.firstSlot+m.random.Int64N(m.endSlot-m.firstSlot))
		for i := range m.batch.Records {
			if value, ok := take(&m.batch.Records[i]); ok {
				return strings.Clone(value) // the batch is reused
			}
		}
	}
	return "nothing"
}
