package agg

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Leading says that only the Groups with the highest maximum are wanted, or if Lowest is set, those with the lowest minimum.
// It is for a plan with that one function and no steps. The zero Leading wants every group.
//
// A group's maximum is that of one line. So once any part of the lines has so many groups at or above a floor, no line below
// the floor can change who leads, or with what result. Groups that tie with the last are all kept. The others' results,
// and every cell's number of lines, may be too low.
type Leading struct {
	Groups int
	Lowest bool
}

// Walk lists the fields.
func (l *Leading) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &l.Groups)
	pb.Bool(c, 2, &l.Lowest)
}

// CanLead reports whether a Leading can find the first groups in a function's order.
func CanLead(f query.Function, descending bool) bool {
	return f.Field != query.TimeField && (f.Name == "max" && descending || f.Name == "min" && !descending)
}

// score is a number whose sign is such that the highest leads.
type score struct {
	number float64
	valid  bool
}

func (l Leading) scoreOf(e *extremes) score {
	if l.Lowest {
		return score{-e.least, e.valid}
	}
	return score{e.most, e.valid}
}

func (s score) reaches(floor score) bool { return !floor.valid || s.valid && s.number >= floor.number }

// MayLead reports whether a line with this value, which may be nil, can change the leading groups.
func (t *Table) MayLead(v *Value) bool {
	var e extremes
	if v != nil {
		e.Add(v, 1)
	}
	return t.Leading.scoreOf(&e).reaches(t.floor)
}

// Trim drops the groups that cannot lead, if there are enough to be worth that.
func (t *Table) Trim() {
	if t.Leading.Groups == 0 || t.Len() <= 2*max(t.trimmed, t.Leading.Groups) {
		return
	}
	scoreOf := func(cell int) score { return t.Leading.scoreOf(t.State(cell, 0).(*extremes)) }
	var numbers []float64
	for cell := range t.All {
		if s := scoreOf(cell); s.valid {
			numbers = append(numbers, s.number)
		}
	}
	if len(numbers) >= t.Leading.Groups {
		slices.Sort(numbers)
		t.floor = score{numbers[len(numbers)-t.Leading.Groups], true}
		t.Keep(func(cell int) bool { return scoreOf(cell).reaches(t.floor) })
	}
	t.trimmed = t.Len()
}
