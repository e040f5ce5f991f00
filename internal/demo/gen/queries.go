package gen

import (
	"slices"
	"time"
)

// The kinds of query that callers treat apart from the others.
const (
	// Pasted is text from anywhere in a random line, with or without its service and level. It is never drawn twice.
	Pasted = "pasted"
	// RareID is an order that was logged, or in real logs any long ID.
	RareID = "rare-id"
	// Broad matches a large share of all lines.
	Broad = "broad"
)

// Query is something that an engineer asks.
type Query struct {
	Kind   string
	Filter Filter
	// New says that the same Queries has not drawn this filter before.
	New bool
}

type queryKind struct {
	name    string
	percent int
	draw    func(*Queries) Filter
}

var queryKinds = []queryKind{
	{Pasted, 30, (*Queries).pasted},
	{RareID, 18, (*Queries).rareID},
	{"busy-order", 10, (*Queries).busyOrder},
	{"trace", 8, (*Queries).trace},
	{"service-errors", 8, func(q *Queries) Filter {
		return Filter{onlyErrors, {Field: "service", Value: q.sampleField("service")}}
	}},
	{"phrase", 6, (*Queries).phrase},
	{"host", 5, func(q *Queries) Filter { return Filter{{Op: Exact, Field: "host", Value: q.sampleField("host")}} }},
	{"substring", 4, (*Queries).substring},
	{"expression", 4, (*Queries).expression},
	{Broad, 7, (*Queries).broad},
}

var onlyErrors = Clause{Field: "level", Value: "error"}

// QueryKinds names the kinds of query.
func QueryKinds() (names []string) {
	for _, k := range queryKinds {
		names = append(names, k.name)
	}
	return names
}

// Queries draws the workload's queries. The same seed and calls give the same
// queries. It is not safe for concurrent use.
type Queries struct {
	random
	logs       *Generator
	busyOrders map[string]bool
	drawn      map[string]bool
	upTo       []float64 // running total of the senders' mean lines
	// Values come from the lines of [from, to).
	from, to time.Time
	batch    Batch
}

// Queries returns a source of queries about the generator's lines.
func (g *Generator) Queries(seed uint64) *Queries {
	q := &Queries{random: newRandom(g.config.Seed, 9<<60, seed), logs: g, busyOrders: map[string]bool{}, drawn: map[string]bool{}}
	for rank := range BusyOrders {
		q.busyOrders[g.BusyOrder(rank)] = true
	}
	total := 0.0
	for _, s := range g.senders {
		total += s.meanLines
		q.upTo = append(q.upTo, total)
	}
	return q
}

// Next draws a query about the lines of [from, to), with the kinds in their
// usual proportions. If kinds are given, it draws only those, which must be among QueryKinds.
func (q *Queries) Next(from, to time.Time, kinds ...string) Query {
	var lots []string
	for _, k := range queryKinds {
		if len(kinds) == 0 || slices.Contains(kinds, k.name) {
			lots = append(lots, slices.Repeat([]string{k.name}, k.percent)...)
		}
	}
	return q.OfKind(lots[q.below(len(lots))], from, to)
}

// OfKind draws a query of one of QueryKinds, about the lines of [from, to).
func (q *Queries) OfKind(kind string, from, to time.Time) Query {
	q.from, q.to = from, to
	filter := queryKinds[slices.Index(QueryKinds(), kind)].draw(q)
	text := filter.String()
	query := Query{Kind: kind, Filter: filter, New: !q.drawn[text]}
	q.drawn[text] = true
	return query
}

func (q *Queries) real() bool { return q.logs.config.Shape == Real }

// ordinary says whether the logs have the fleet's ordinary messages, whose words some queries name.
func (q *Queries) ordinary() bool { return !q.real() && q.logs.config.Shape != Mixed }

func (q *Queries) anyOf(op Op, values ...string) Clause {
	return Clause{Op: op, Value: values[q.below(len(values))]}
}

func (q *Queries) busyOrder() Filter {
	if q.real() {
		return Filter{onlyErrors, q.anyOf(Words, "failed", "exception", "timeout", "cannot", "null", "connection")}
	}
	return Filter{onlyErrors, {Value: q.logs.BusyOrder(q.below(1 << q.below(6)))}}
}

func (q *Queries) trace() Filter {
	if q.real() || !q.ordinary() && q.below(2) == 0 {
		return Filter{{Value: q.sample(q.idIn)}}
	}
	return Filter{{Field: "trace_id", Value: q.sampleField("trace_id")}}
}

func (q *Queries) phrase() Filter {
	if !q.ordinary() {
		return Filter{q.anyOf(Words, "connection reset", "not found", "timed out", "no such file", "failed to",
			"permission denied", "closing because", "does not exist", "out of memory")}
	}
	return Filter{q.anyOf(Words, "connection reset", "card declined", "deadline exceeded", "pool exhausted",
		"deadlock detected", "behind schedule", "missing a tariff code", "health check passed", "out of memory")}
}

func (q *Queries) substring() Filter {
	if !q.ordinary() || q.below(2) == 0 {
		return Filter{{Op: Substring, Value: q.sample(q.insideWord)}}
	}
	return Filter{q.anyOf(Substring, "NullPointer", "exhaust", "mailbox", "nsufficien", "geofenc", "SQLTransient")}
}

func (q *Queries) expression() Filter {
	if !q.ordinary() || q.below(2) == 0 {
		return Filter{{Op: Pattern, Value: q.sample(q.expressionFor)}}
	}
	return Filter{q.anyOf(Pattern, `after \d{4} ms`, `took 5\d\d ms`, `vehicle TB2\d+7 `,
		`(refund|declaration) for order \d+-41\d\d`, `peer 10\.3\.\d+\.\d+:5432`)}
}

func (q *Queries) broad() Filter {
	switch q.below(4) {
	case 0:
		return Filter{onlyErrors}
	case 1:
		return Filter{{Field: "service", Value: q.sampleField("service")}}
	case 2:
		if !q.real() {
			return Filter{{Op: AtLeast, Field: "status", Value: "500"}}
		}
	}
	return nil
}
