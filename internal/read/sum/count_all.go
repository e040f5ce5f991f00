package sum

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// maxKeptBytes bounds the text of the values that a count keeps while it reads them all.
const maxKeptBytes = 24 << 20

// SurelyLargest is Count, but lists only values that no unlisted one can exceed. If it finds none, every source is missing.
func (c *Call) SurelyLargest(request msg.Count) (*Counted, error) {
	if err := c.admitCount(request); err != nil {
		return nil, err
	}
	s := &surelyLargest{counting: counting{call: c, request: request, limits: FullLimits(MaxValues)}}
	lacks, err := c.run(s)
	result := s.answer(lacks)
	if !s.proved {
		result.Missing = unranked(result.Missing)
	}
	return result, err
}

// surelyLargest is the strategy that lists only values which no other can exceed. If the leaders prove none, it tries to read every value.
type surelyLargest struct {
	counting
	proved bool
}

func (s *surelyLargest) first() (*pass, error) {
	p := s.pass()
	p.then = func(outcome) (*pass, error) {
		s.proved = s.result.keepSurelyLargest()
		if s.proved || s.call.hasGivenUp() {
			return nil, nil
		}
		return s.everyValue(), nil
	}
	return p, nil
}

// everyValue returns nil if the plan cannot take an aggregate.
func (s *surelyLargest) everyValue() *pass {
	lines, err := s.request.Plan.Decode()
	if err != nil {
		return nil
	}
	lines.Aggregate = agg.CountBy(s.request.By)
	kept := &largestValues{request: &s.request, most: s.limits.Values + 1, memory: reservation{call: s.call}}
	kept.reset()
	p := &pass{request: msg.Count{From: s.request.From, To: s.request.To, Step: s.request.Step}, cells: kept}
	p.plan, _ = agg.NewPlan(lines) // A count takes any lines.
	p.request.Plan, err = lines.Encode()
	if err != nil {
		return nil
	}
	p.then = func(outcome) (*pass, error) {
		var all Counted
		if s.list(&all, kept.tally, kept.unlisted) != nil || !all.keepSurelyLargest() {
			return nil, errNoBetter
		}
		s.result, s.proved = all, true
		return nil, nil
	}
	p.orElse = func(error) error { return nil }
	return p
}

// largestValues keeps the largest values of a count whose cells come one range at a time.
type largestValues struct {
	*tally
	request *msg.Count
	most    int
	// unlisted is the most lines of a value that there was no room for. No value with fewer than floor can be listed.
	unlisted, floor uint64
	memory          reservation
}

func (v *largestValues) reset() {
	v.tally, v.unlisted, v.floor = newTally(nil, nil, v.memory.call.Overdue), 0, 0
	v.expectSteps(v.request.From, v.request.To, v.request.Step)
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
		case v.overdue(ValueWork):
			return ErrOverdue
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
