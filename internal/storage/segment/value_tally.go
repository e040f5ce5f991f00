package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// ValueTally is how many lines have each value of one field. It takes the place of Counts for a field with
// some thousands of values at most, such as a host's name, and neither hashes a value nor allocates to count it.
type ValueTally struct {
	Field     string
	Numbering *table.Numbering
	// Lines has the lines of each number. It may end before numbers that have none.
	Lines []uint64
	// Failed says that the field has too many values, or that some source is of an early format. Only Counts will do then.
	Failed bool
	// LeftOut says that some matches lie in diverted batches, and must be counted apart.
	LeftOut bool
}

// valueTallies has released ones, whose Lines are 0 up to their capacity.
var valueTallies = sync.Pool{New: func() any { return new(ValueTally) }}

func newValueTally(field string, numbering *table.Numbering) *ValueTally {
	t := valueTallies.Get().(*ValueTally)
	t.Field, t.Numbering = field, numbering
	t.reach(0)
	return t
}

// Release frees the tally's memory for other counts.
func (t *ValueTally) Release() {
	clear(t.Lines)
	*t = ValueTally{Lines: t.Lines[:0]}
	valueTallies.Put(t)
}

// reach makes room in Lines for the numbers up to this one.
func (t *ValueTally) reach(number int) {
	switch {
	case number < len(t.Lines):
	case number < cap(t.Lines):
		t.Lines = t.Lines[:number+1]
	default:
		t.Lines = append(make([]uint64, 0, number+number/8+1), t.Lines...)[:number+1]
	}
}

// reachAll makes room in Lines for all the numbers that have been given.
func (t *ValueTally) reachAll() {
	values := t.Numbering.Values()
	t.reach(values.Len())
}

// blankTallies returns empty tallies of the same fields.
func blankTallies(like []*ValueTally) []*ValueTally {
	blanks := make([]*ValueTally, len(like))
	for i, t := range like {
		blanks[i] = newValueTally(t.Field, t.Numbering)
		blanks[i].Failed = t.Failed
	}
	return blanks
}

// absorb adds to each tally the one of other rows, which it releases.
func absorb(tallies, others []*ValueTally) {
	for i, other := range others {
		t := tallies[i]
		t.Failed, t.LeftOut = t.Failed || other.Failed, t.LeftOut || other.LeftOut
		t.reach(len(other.Lines) - 1)
		sums := t.Lines[:len(other.Lines)]
		for number, lines := range other.Lines {
			sums[number] += lines
		}
		other.Release()
	}
}
