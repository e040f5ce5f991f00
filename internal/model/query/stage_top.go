package query

import "strconv"

// MaxTop is the most groups that a Top keeps.
const MaxTop = 10_000

// Top keeps the N groups whose first function is highest. With steps that is over the whole range,
// which only the gateway's merge can tell: see Plan.Leading.
type Top struct {
	N int
	// Column is the first of the values that the rows have at this stage.
	Column string
}

func (s *Top) String() string          { return "top " + strconv.Itoa(s.N) }
func (*Top) Columns(c Columns) Columns { return c }

// Feed is for rows with no steps.
func (s *Top) Feed(next RowSink, meter *Meter) RowSink {
	return Feed([]TableStage{&Sort{Keys: []SortKey{{s.Column, true}}}, &Limit{s.N}}, next, meter)
}
