package search

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// maxKeptBytes bounds the text of the values that a count keeps while it reads them all.
const maxKeptBytes = 24 << 20

// largestValues keeps the largest values of a count whose cells come one range at a time.
type largestValues struct {
	*tally
	plan *agg.Plan
	most int
	// unlisted is the most lines of a value that there was no room for. No value with fewer than floor can be listed.
	unlisted, floor uint64
	memory          reservation
}

// countAll reads every value of a settled count whose leaders do not prove which are the largest. It returns nil if it cannot.
func (n *counter) countAll() *Counted {
	c, q := n.call, cellQuestion{request: msg.Count{From: n.request.From, To: n.request.To, Step: n.request.Step}, optional: true}
	lines, err := n.request.Plan.Decode()
	if err != nil || c.gaveUp {
		return nil
	}
	lines.Aggregate = agg.CountBy(n.request.By)
	q.plan, _ = agg.NewPlan(lines) // A count takes any lines.
	q.request.Plan, err = c.Encode(lines)
	if err != nil {
		return nil
	}
	kept := &largestValues{plan: q.plan, most: n.limits.Values + 1, memory: reservation{call: c}}
	q.begin = func() func(*agg.Table) error {
		kept.tally, kept.unlisted, kept.floor = newTally(nil, nil, c.overdue), 0, 0
		kept.expectSteps(n.request.From, n.request.To, n.request.Step)
		return kept.add
	}
	sum, err := c.sumCells(q)
	result := &Counted{step: n.request.Step, Missing: sum.missing}
	if err != nil || !c.isAsWholeAs(sum, n.missing) || result.list(kept.tally, n.limits.Values, kept.unlisted) != nil {
		return nil
	}
	c.permit.Force(len(result.buckets) * bucketBytes)
	return result
}

func (v *largestValues) add(table *agg.Table) error {
	for cells := range table.Groups {
		var lines uint64
		for _, cell := range cells {
			lines += table.Lines(int(cell))
		}
		v.total += lines
		value, present := agg.FirstOfKey(table.Key(int(cells[0])))
		number := absentSeries
		switch {
		case v.overdue(valueWork):
			return errOverdue
		case present && lines < v.floor:
			continue
		case present:
			number = v.values.AddLines(value, 0, lines)
		default:
			v.absent = lines
		}
		for i := 0; v.steps != nil && i < len(cells); i++ {
			v.addStep(number, msg.Cell{Step: table.Step(int(cells[i])), Count: table.Lines(int(cells[i]))})
		}
		if v.values.Len() > 2*v.most {
			if err := v.trim(); err != nil {
				return err
			}
		}
	}
	return v.trim()
}

// trim drops the values that cannot be listed.
func (v *largestValues) trim() error {
	largest, err := v.largest(v.most)
	if err != nil {
		return err
	}
	if len(largest) == v.most {
		v.floor = largest[v.most-1].total
	}
	old, numbers := *v.tally, map[int]int{absentSeries: absentSeries}
	v.values, v.widths = agg.NewCounts(), nil
	steps, bytes := 0, 0
	for i, s := range largest {
		steps, bytes = steps+old.width(s.number), bytes+len(s.value)
		if i > 0 && (steps > msg.MaxCountSteps || bytes > maxKeptBytes) {
			v.unlisted = max(v.unlisted, s.total)
			break
		}
		numbers[s.number] = v.values.AddLines(s.value, 0, s.total)
	}
	if v.steps != nil {
		v.steps = agg.NewCounts()
	}
	for was, cell := range old.allSteps {
		if number, kept := numbers[was]; kept {
			v.addStep(number, cell)
		}
	}
	return v.memory.grow(bytes + steps*bucketBytes)
}
