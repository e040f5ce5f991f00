// Package agg computes the functions of a stats stage.
//
// A count divides the matching lines into cells, by step of time and by the values of some
// fields. Each cell has its number of lines, and a State for each further thing that is asked of it.
// A node sums its lines in a Table, and encodes the cells. A gateway merges those of all shards in
// another, and takes the results. A Table that grows too large gives up a range of groups, to be
// summed later. Diverted batches are the count's business, so a state never has to subtract.
//
// A new function is one file, which has a State and registers it. See extremes.go.
package agg

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/query"
)

// ErrMalformed reports bytes that no State or key was encoded as.
var ErrMalformed = errors.New("malformed statistics")

// State sums up the values of one field in one cell. Its results
// do not depend on the order of the values, or on how they were divided among merged states.
type State interface {
	// Add takes the value of some lines, which is nil if the state has no field.
	Add(v *Value, lines uint32)
	// Append encodes the state.
	Append(dst []byte) []byte
	// Merge takes in all the values of an encoded state.
	Merge(encoded []byte) error
	// Bytes is about the state's memory.
	Bytes() int
}

// Result is a function's value for one cell.
type Result = query.Result

// function describes the functions of one name.
type function struct {
	// state names the kind of State, so that functions of one field can share it. It is empty if the function takes nothing.
	state   string
	newList func() stateList
	takes   argument
	result  func(cell) Result
}

// argument is what a function takes.
type argument uint8

const (
	numbers argument = iota // a field's values, as numbers
	anyText                 // a field's values, as they are
	theTime                 // the lines' times
	nothing
)

// cell is what a function's result comes from.
type cell struct {
	// state is nil if the function has none.
	state State
	// lines counts those that meet the function's condition, and span is the time that they lie in.
	lines uint64
	span  time.Duration
}

var (
	functions = map[string]function{}
	// ofTime has the functions that can take the lines' times.
	ofTime = map[string]function{}
	// families has the functions whose names hold a parameter, under the words that describe them in an error.
	families = map[string]func(name string) (function, bool){}
)

func lookUp(call query.Function) (function, bool) {
	name := call.Name
	if f, ok := ofTime[name]; ok && call.Field == query.TimeField {
		return f, true
	}
	for _, family := range families {
		if f, ok := family(name); ok {
			return f, true
		}
	}
	f, ok := functions[name]
	return f, ok
}

// Plan is a stats stage, prepared. It is immutable.
type Plan struct {
	*query.Stats
	// Query is the plan whose aggregate that is.
	Query *query.Plan
	// Top is how many of the highest groups are wanted, or 0 for all. Only the gateway knows it.
	Top int
	// Fields lists the fields that are read, other than by the Conditions. It starts with those of By.
	Fields []string
	// Conditions are those of the functions.
	Conditions []*query.Node
	// Inputs says what each of a cell's States takes.
	Inputs []Input
	// NeedsKeys says that a state is an End.
	NeedsKeys bool
	// FindsCeilings marks the result of ForCeilings.
	FindsCeilings bool

	slots   []function
	columns []column
	// bins has an element for each of By, which may be nil.
	bins []*bins
}

// Input is what one State takes: the values of one of a Plan's Fields, in the lines that meet one of its Conditions. Either index may be None.
type Input struct{ Field, Condition int }

// None stands for no index.
const None = -1

// column is one of the stage's functions, with the index of its slot, or None.
type column struct {
	function
	slot int
}

// Check returns an error unless there is such a function, with a field or without.
func Check(call query.Function) error {
	f, ok := lookUp(call)
	switch {
	case !ok:
		known := slices.Concat(slices.Sorted(maps.Keys(functions)), slices.Sorted(maps.Keys(families)))
		return fmt.Errorf("there is no function %s; there are %s", call.Name, strings.Join(known, ", "))
	case f.takes != theTime && call.Field == query.TimeField:
		return errors.New("time is not a field: only min(time) and max(time) take it")
	case f.takes == nothing && call.Field != "":
		return fmt.Errorf("%s takes no field; for the lines that have one, write %[1]s() if (%s:*)", call.Name, call.Field)
	case f.takes != nothing && call.Field == "":
		return fmt.Errorf("%s needs a field, as in %[1]s(took_ms)", call.Name)
	}
	return nil
}

// TakesNumbers reports whether a function computes a number that has the unit of its field's values.
func TakesNumbers(call query.Function) bool {
	f, ok := lookUp(call)
	return ok && f.takes == numbers
}

// Counts reports whether a function counts lines or values.
func Counts(call query.Function) bool { return call.Field == "" || call.Name == "distinct" }

// NewPlan prepares a plan's aggregate. A plan without one means count(). With a Ranking, each cell also has a Ranked as its only state.
func NewPlan(q *query.Plan) (*Plan, error) {
	p := &Plan{Stats: q.Aggregate, Query: q}
	p.Top, _ = q.Leading()
	if q.Aggregate == nil || q.Ranking != nil {
		p.Stats = CountBy()
	}
	p.Fields, p.bins = p.Reads().Names, make([]*bins, len(p.By))
	for i, g := range p.By {
		if g.Width != "" {
			var err error
			p.bins[i], err = newBins(g.Width)
			if err != nil {
				return nil, err
			}
		}
	}
	for _, call := range p.Functions {
		if err := Check(call); err != nil {
			return nil, err
		}
		f, _ := lookUp(call)
		p.columns = append(p.columns, column{f, p.slotFor(f, call)})
	}
	if q.Ranking != nil {
		p.slots, p.Inputs = []function{{takes: nothing, newList: func() stateList { return &listOf[Ranked, *Ranked]{blank: *NewRanked(*q.Ranking)} }}}, []Input{{None, None}}
	}
	return p, nil
}

func (p *Plan) slotFor(f function, call query.Function) int {
	in := Input{Field: None, Condition: p.conditionFor(call.If)}
	switch {
	case f.takes == nothing && call.If == nil:
		return None
	case f.takes == nothing:
		f.newList = newList[lineCount]
	case f.takes != theTime:
		in.Field = slices.Index(p.Fields, call.Field)
	}
	for slot := range p.slots {
		if p.slots[slot].state == f.state && p.Inputs[slot] == in {
			return slot
		}
	}
	_, isEnd := f.newList().add().(*End)
	p.slots, p.Inputs, p.NeedsKeys = append(p.slots, f), append(p.Inputs, in), p.NeedsKeys || isEnd
	return len(p.slots) - 1
}

func (p *Plan) conditionFor(filter *query.Node) int {
	if filter == nil {
		return None
	}
	p.Conditions = append(p.Conditions, filter)
	return len(p.Conditions) - 1
}

// IsNumeric reports whether one of a cell's States reads its values as numbers, so that they belong in a Census.
func (p *Plan) IsNumeric(state int) bool { return p.slots[state].takes == numbers }

// Copies returns how many copies of a line's value of one of Fields its cell may keep.
func (p *Plan) Copies(field int) (copies int) {
	if field < len(p.By) {
		copies++
	}
	for slot, in := range p.Inputs {
		if in.Field == field && p.slots[slot].takes == anyText {
			copies++
		}
	}
	return copies
}

// Text returns a value of one of Fields as the statistics take it.
func (p *Plan) Text(field int, value string) string {
	if p.KeepsCase {
		return value
	}
	return GroupOf(p.Fields[field], value)
}

// NewStates returns the states of a cell with no lines.
func (p *Plan) NewStates() States {
	states := make(States, len(p.slots))
	for i := range states {
		states[i] = p.slots[i].newList().add()
	}
	return states
}

// Results returns the result of each of the stage's functions for a cell, whose lines lie in a span of time.
func (p *Plan) Results(states States, lines uint64, span time.Duration) []Result {
	results := make([]Result, len(p.columns))
	for i, c := range p.columns {
		results[i] = c.resultOf(states, lines, span)
	}
	return results
}

func (c *column) resultOf(states States, lines uint64, span time.Duration) Result {
	own := cell{lines: lines, span: span}
	if c.slot != None {
		own.state = states[c.slot]
	}
	if met, ok := own.state.(*lineCount); ok {
		own.lines = uint64(*met)
	}
	return c.result(own)
}

// NewRow returns a cell's row, in its first place among the others. key settles ties.
func (p *Plan) NewRow(start time.Time, span time.Duration, by map[string]string, key string, results []Result) *query.Row {
	row := &query.Row{Time: start, Span: span, By: by, Values: p.Label(results)}
	row.Place(results[0], key)
	return row
}

// Label returns each function's result under its label.
func (p *Plan) Label(results []Result) map[string]Result {
	values := make(map[string]Result, len(results))
	for i, f := range p.Functions {
		values[f.Label] = results[i]
	}
	return values
}
