package sum

import (
	"errors"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// cellPage is the strategy that sums one page of cells for another cluster. It takes the first range of groups
// from the page's start, and gives what fits the credit. The next page counts again, from where this one ends.
type cellPage struct {
	request msg.Count
	plan    *agg.Plan
	reply   *msg.Counts
}

var errPage = errors.New("the page of cells does not suit its plan")

// newCellPage returns the strategy that fills a reply to a count of states.
func (c *Call) newCellPage(request msg.Count, reply *SourceCounts) (strategy, error) {
	decoded, err := request.Plan.Decode()
	if err != nil {
		return nil, err
	}
	if decoded.Ranking != nil {
		return c.newRankedPage(decoded, reply), nil
	}
	plan, err := agg.NewPlan(decoded)
	if err != nil {
		return nil, err
	}
	page := &request.Page
	if page.Ceilings {
		plan = plan.ForCeilings()
	}
	switch leading := page.Leading; {
	case plan == nil || !page.From.Before(page.To) || agg.LastPlace.Before(page.To) || page.MaxCells < 0:
		return nil, errPage
	case leading == agg.Leading{}:
	case leading.Groups < 1 || page.Ceilings || request.Step != 0 || len(plan.Functions) != 1 || !agg.CanLead(plan.Functions[0], !leading.Lowest):
		return nil, errPage
	case page.From != agg.Place{} || page.To != agg.LastPlace:
		page.Leading = agg.Leading{} // Any page may give all its groups.
	}
	return &cellPage{request: request, plan: plan, reply: reply.Counts}, nil
}

func (s *cellPage) first() (*pass, error) {
	p := &pass{request: s.request, plan: s.plan, cells: s, onePage: true, then: func(o outcome) (*pass, error) {
		s.reply.Total, s.reply.Census = o.lines, o.census
		return nil, nil
	}}
	p.request.Page.Later = false // Only first pages have the diverted batches.
	return p, nil
}

func (s *cellPage) reset() { *s.reply = msg.Counts{} }

func (s *cellPage) add(table *agg.Table) error {
	page, reply := &s.request.Page, s.reply
	if page.MaxCells > 0 && (table.Len() > page.MaxCells || table.To != page.To) {
		return errManyCells
	}
	table.Leading = page.Leading
	table.Trim()
	order := table.Order()
	states, taken := table.AppendCells(nil, order, min(page.Bytes, maxSourceBytes), page.Later)
	reply.States, reply.Next = states, table.To
	if taken < len(order) {
		reply.Next = table.Place(int(order[taken]))
		if bytes := table.CellBytes(int(order[taken])); bytes > msg.LargeCellBytes {
			reply.NeedBytes = bytes
		}
	}
	switch {
	case len(reply.States) > maxSourceBytes:
		return errTooLarge
	case page.Leading.Groups > 0 && reply.Next != agg.LastPlace: // Groups were dropped for leaders that a later page might not find again.
		return errManyCells
	}
	return nil
}
