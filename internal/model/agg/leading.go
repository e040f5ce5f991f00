package agg

import (
	"cmp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Leading says that only the Groups with the highest maximum are wanted, or if Lowest is set, those with the lowest minimum.
// It is for a plan with that one function and no steps. The zero Leading wants every group.
//
// A group's maximum is that of one line. So once any part of the lines has so many groups at or above a floor, no line below
// the floor can change who leads, or with what result. The other groups' results,
// and every cell's number of lines, may be too low.
type Leading struct {
	Groups int
	Lowest bool
	// ByKey says that of the groups which tie, those with the first keys lead. Otherwise all that tie with the last are kept.
	ByKey bool
}

// Walk lists the fields.
func (l *Leading) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &l.Groups)
	pb.Bool(c, 2, &l.Lowest)
	pb.Bool(c, 3, &l.ByKey)
}

// CanLead reports whether a Leading can find the first groups in a function's order.
func CanLead(f query.Function, descending bool) bool {
	return f.Field != query.TimeField && (f.Name == "max" && descending || f.Name == "min" && !descending)
}

// Floor is a place in a Leading's order that enough groups have reached. Every group reaches the zero Floor.
type Floor struct {
	score  score
	lowest bool
	// key is that of the last leading group, or "" if all groups that tie with it lead too.
	key string
}

// score is a number whose sign is such that the highest leads. Having no number is the least score.
type score struct {
	number float64
	valid  bool
}

func (s score) compare(other score) int {
	switch {
	case s.valid && other.valid:
		return cmp.Compare(s.number, other.number)
	case s.valid:
		return 1
	case other.valid:
		return -1
	}
	return 0
}

// Floor returns the one that the last Trim found.
func (t *Table) Floor() Floor { return t.floor }

// Compare returns -1 if a line's value, which may be nil, lies behind the floor, 1 if it lies ahead, and 0 if it ties.
func (f *Floor) Compare(v *Value) int {
	var own score
	if v != nil {
		own.number, own.valid = v.Number()
	}
	if f.lowest {
		own.number = -own.number
	}
	return own.compare(f.score)
}

// SettlesTies reports whether a group can lose a tie with the floor.
func (f *Floor) SettlesTies() bool { return f.key != "" }

// Precedes reports whether all groups whose keys start so lose a tie with the floor.
func (f *Floor) Precedes(start string) bool { return f.SettlesTies() && f.key < start }

// compareTo is above 0 if f lies ahead of the other.
func (f *Floor) compareTo(other *Floor) int {
	return cmp.Or(f.score.compare(other.score), strings.Compare(other.key, f.key))
}

func (t *Table) scoreAt(cell int, lowest bool) score {
	e := t.State(cell, 0).(*extremes)
	if lowest {
		return score{-e.least, e.valid}
	}
	return score{e.most, e.valid}
}

// floorAt returns the place of a cell's group.
func (t *Table) floorAt(cell int) Floor {
	f := Floor{score: t.scoreAt(cell, t.Leading.Lowest), lowest: t.Leading.Lowest}
	if t.Leading.ByKey {
		f.key = t.Key(cell)
	}
	return f
}

// Trim drops the groups that cannot lead, if there are enough to be worth that.
func (t *Table) Trim() {
	if t.Leading.Groups == 0 || t.Len() <= 2*max(t.trimmed, t.Leading.Groups) {
		return
	}
	places := make([]Floor, 0, t.Len())
	for cell := range t.All {
		places = append(places, t.floorAt(cell))
	}
	slices.SortFunc(places, func(a, b Floor) int { return b.compareTo(&a) })
	t.floor = places[t.Leading.Groups-1]
	t.floor.key = strings.Clone(t.floor.key)
	t.cutoff.Raise(Cutoff{t.floor.score, true})
	t.Keep(func(cell int) bool {
		own := t.floorAt(cell)
		return own.compareTo(&t.floor) >= 0
	})
	t.trimmed = t.Len()
}
