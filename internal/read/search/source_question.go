package search

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// sourceQuestion is what another cluster has asked, once it has been checked.
type sourceQuestion struct {
	// parts are made here, from only the fields that another cluster may set. The scans come last.
	parts []msg.Request
	// from and to span the times of all the parts.
	from, to int64
	// plan is that of the last part that has one, and requestBytes the size of the request.
	plan         *query.Plan
	requestBytes int
}

func (q *sourceQuestion) take(request msg.Request) error {
	parts := []msg.Request{request}
	if several, ok := request.(*msg.Several); ok {
		parts = several.Parts
	}
	q.from, q.to = math.MaxInt64, math.MinInt64
	isScan := func(part msg.Request) bool {
		_, scans := part.(*msg.Scan)
		return scans
	}
	firstScan := slices.IndexFunc(append(slices.Clip(parts), new(msg.Scan)), isScan)
	if len(parts) == 0 || len(parts) > maxParts || slices.ContainsFunc(parts[firstScan:], func(part msg.Request) bool { return !isScan(part) }) {
		return fmt.Errorf("a request has 1 to %d parts, with any scans last", maxParts)
	}
	decoded := map[query.Encoded]*query.Plan{}
	decode := func(plan query.Encoded) (err error) {
		if decoded[plan] == nil {
			decoded[plan], err = plan.Decode()
		}
		q.plan = decoded[plan]
		return err
	}
	for _, part := range parts {
		var err error
		switch m := part.(type) {
		case *msg.Scan:
			err = errors.Join(decode(m.Plan), q.takeScan(m, len(parts)-firstScan))
		case *msg.Count:
			if err = decode(m.Plan); err == nil {
				err = q.takeCount(m)
			}
		case *msg.ListFields:
			err = q.takeNames(m)
		default:
			err = fmt.Errorf("another cluster cannot ask for a %T", part)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *sourceQuestion) add(part msg.Request, from, to int64) {
	q.parts, q.from, q.to = append(q.parts, part), min(q.from, from), max(q.to, to)
}

func (q *sourceQuestion) takeScan(m *msg.Scan, scans int) error {
	if m.Lines < 1 || m.Bytes < 0 || m.KeysOnly {
		return errors.New("a scan needs credit for a whole line")
	}
	own := &msg.Scan{Plan: m.Plan, Start: m.Start, End: m.End, Descending: m.Descending, Overdraw: m.Overdraw}
	own.Lines, own.Bytes = m.Lines, min(m.Bytes, maxFrameBytes/scans)
	q.add(own, min(m.Start.Time, m.End.Time), max(m.Start.Time, m.End.Time))
	return nil
}

func (q *sourceQuestion) takeCount(m *msg.Count) error {
	const maxByBytes, maxListed = 2 * query.MaxByFields * (maxFieldBytes + 1), 1 << 17
	steps, _ := m.TrendSteps()
	switch {
	case len(m.Holds) > 0 || len(m.Omit) > 0 || !m.Known.Empty():
		return errors.New("a cluster settles its diverted batches itself")
	case m.Aggregate > msg.CountKeys:
		return fmt.Errorf("this release has no count of kind %d", m.Aggregate)
	case m.From > m.To || m.Step < 0 || m.Compare < 0 || m.From-m.Compare > m.From:
		return errors.New("the count's range or step is out of bounds")
	case m.Bytes < 0 || m.Page.Bytes < 0 || m.Samples < 0 || m.Samples > len(m.Only) || len(m.By) > maxByBytes || len(m.Prefix) > syntax.MaxLength:
		return errors.New("the count's credit, samples, field or prefix is out of bounds")
	case len(m.Only)+len(m.Page.Only) > maxListed:
		return fmt.Errorf("a count may list %d values", maxListed)
	case m.Aggregate == msg.CountTemplates && steps > msg.MaxTrendSteps:
		return fmt.Errorf("a count by template may have %d steps", msg.MaxTrendSteps)
	case q.plan.Ranking != nil && m.Aggregate != msg.CountStates:
		return errors.New("only a count of states takes a ranking")
	}
	if _, err := agg.NewPlan(q.plan); err != nil {
		return err
	}
	q.add(&msg.Count{
		Ask: msg.Ask{Broad: m.Broad}, Plan: m.Plan, Aggregate: m.Aggregate, From: m.From, To: m.To, Step: m.Step, By: m.By,
		Bytes: m.Bytes, Only: m.Only, Prefix: m.Prefix, Compare: m.Compare, Samples: m.Samples, Page: m.Page,
	}, m.From-m.Compare, m.To)
	return nil
}

func (q *sourceQuestion) takeNames(m *msg.ListFields) error {
	if m.From > m.To || m.Limit < 1 || m.Limit > api.MaxFieldsLimit || len(m.Prefix) > syntax.MaxLength {
		return errors.New("the range, limit or prefix of a list of fields is out of bounds")
	}
	q.add(&msg.ListFields{From: m.From, To: m.To, Prefix: m.Prefix, Limit: m.Limit}, m.From, m.To)
	return nil
}

// kind returns what admission goes by, but for the range. The endpoint is that of the cluster's own calls which cost about as much.
func (q *sourceQuestion) kind() (kind admit.Kind) {
	switch m := q.parts[0].(type) {
	case *msg.Scan:
		kind.Endpoint = "search"
	case *msg.ListFields:
		kind.Endpoint = "fields"
	case *msg.Count:
		kind.Endpoint = [...]string{
			msg.CountLines: "count", msg.CountStates: "stats", msg.CountKeys: "stats", msg.CountTemplates: "patterns", msg.CountSamples: "patterns",
		}[m.Aggregate]
	}
	if len(q.parts) > 1 && kind.Endpoint != "search" {
		kind.Endpoint = "overview"
	}
	if q.plan != nil {
		kind.Operators, kind.Stages = operators(q.plan.Filter), len(q.plan.Stages)
	}
	return kind
}
