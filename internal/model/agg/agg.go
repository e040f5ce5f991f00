// Package agg computes the functions of a stats stage.
//
// A count divides the matching lines into cells, by step of time and by the values of some
// fields. Each cell has its number of lines, and a State for each further thing that is asked of it.
// A node adds values to its states and encodes them. A gateway merges the states of one cell
// from all shards, and takes the results. Limits on memory, the choice of the largest groups, and
// diverted batches are the count's business, so a state never has to subtract.
//
// A new function is one file, which has a State and registers it. See extremes.go.
package agg

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// ErrMalformed reports bytes that no State or key was encoded as.
var ErrMalformed = errors.New("malformed statistics")

// State sums up the values of one field in one cell. Its results
// do not depend on the order of the values, or on how they were divided among merged states.
type State interface {
	// Add takes the value of some lines.
	Add(v *Value, lines uint32)
	// Append encodes the state.
	Append(dst []byte) []byte
	// Merge takes in all the values of an encoded state.
	Merge(encoded []byte) error
	// Bytes is about the state's memory.
	Bytes() int
}

// Result is a function's value for one cell.
type Result struct {
	// Number is infinite if the result lies beyond that type's range. It is also +Inf for a sum that is not known, which so ranks first.
	Number float64
	// Valid is false if there is no result, as for the mean of no numbers.
	Valid bool
	// Error is the most by which Number is wrong, as a share of the truth.
	Error float64
}

// function describes the functions of one name.
type function struct {
	// state names the kind of State, so that functions of one field can share it. It is empty if the function takes no field.
	state    string
	newState func() State
	// result gets a nil State if the function takes no field.
	result func(s State, lines uint64) Result
}

// numeric reports whether the function reads its field's values as numbers.
func (f function) numeric() bool { return f.state != "" && f.state != distinctState }

var (
	functions = map[string]function{}
	// families has the functions whose names hold a parameter, under the words that describe them in an error.
	families = map[string]func(name string) (function, bool){}
)

func lookUp(name string) (function, bool) {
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
	// Fields lists each field that is read, once. It starts with those of By.
	Fields []string
	// Inputs has, for each of a cell's States, the index in Fields of the field whose values it takes.
	Inputs []int

	slots   []slot
	columns []column
}

// slot is one of each cell's States.
type slot struct {
	function
	field string
}

// column is one of the stage's functions, with the index of its slot, or -1.
type column struct {
	function
	slot int
}

// Check returns an error unless there is such a function, with a field or without.
func Check(call query.Function) error {
	f, ok := lookUp(call.Name)
	switch {
	case !ok:
		known := slices.Concat(slices.Sorted(maps.Keys(functions)), slices.Sorted(maps.Keys(families)))
		return fmt.Errorf("there is no function %s; there are %s", call.Name, strings.Join(known, ", "))
	case f.state == "" && call.Field != "":
		return fmt.Errorf("%s takes no field; for the lines that have one, add %s:* to the query", call.Name, call.Field)
	case f.state != "" && call.Field == "":
		return fmt.Errorf("%s needs a field, as in %[1]s(took_ms)", call.Name)
	}
	return nil
}

// NewPlan prepares a plan's aggregate. A plan without one means count().
func NewPlan(q *query.Plan) (*Plan, error) {
	p := &Plan{Stats: q.Aggregate, Query: q, Top: q.Leading()}
	if q.Aggregate == nil {
		p.Stats = &query.Stats{Functions: []query.Function{{Name: countName, Label: countName + "()"}}}
	}
	p.Fields = p.Reads().Names
	for _, call := range p.Functions {
		if err := Check(call); err != nil {
			return nil, err
		}
		f, _ := lookUp(call.Name)
		p.columns = append(p.columns, column{f, p.slotFor(f, call.Field)})
	}
	return p, nil
}

func (p *Plan) slotFor(f function, field string) int {
	if f.state == "" {
		return -1
	}
	at := slices.IndexFunc(p.slots, func(s slot) bool { return s.state == f.state && s.field == field })
	if at >= 0 {
		return at
	}
	p.slots = append(p.slots, slot{f, field})
	p.Inputs = append(p.Inputs, slices.Index(p.Fields, field))
	return len(p.slots) - 1
}

// IsNumeric reports whether one of a cell's States reads its values as numbers, so that they belong in a Census.
func (p *Plan) IsNumeric(state int) bool { return p.slots[state].numeric() }

// Text returns a value of one of Fields as the statistics take it.
func (p *Plan) Text(field int, value string) string { return GroupOf(p.Fields[field], value) }

// NewStates returns the states of a cell with no lines.
func (p *Plan) NewStates() States {
	states := make(States, len(p.slots))
	for i := range states {
		states[i] = p.slots[i].newState()
	}
	return states
}

// Results returns the result of each of the stage's functions for a cell.
func (p *Plan) Results(states States, lines uint64) []Result {
	results := make([]Result, len(p.columns))
	for i, c := range p.columns {
		var s State
		if c.slot >= 0 {
			s = states[c.slot]
		}
		results[i] = c.result(s, lines)
	}
	return results
}
