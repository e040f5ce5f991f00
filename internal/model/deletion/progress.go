package deletion

import (
	"bytes"
	"maps"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Progress has, for each rule, the position up to which one replica's log has no line that the rule takes.
// It spares the replica from running every old query again after each start. It is immutable.
type Progress map[ID]line.Pos

// Through returns the progress once a set's rules have been applied up to a position.
func (p Progress) Through(s Set, pos line.Pos) Progress {
	later := Progress{}
	maps.Copy(later, p)
	for _, r := range s {
		if r.rule != nil {
			later[r.id] = max(later[r.id], pos)
		}
	}
	return later
}

// Remaining returns the set without the rules that have been applied up to a position. Every list is still in it.
func (p Progress) Remaining(s Set, pos line.Pos) Set {
	s = slices.Clone(s)
	for i, r := range s {
		if r.rule != nil && pos <= p[r.id] {
			listOnly := *r
			listOnly.rule = nil
			s[i] = &listOnly
		}
	}
	return s
}

// Applied is one rule's progress, as a log stores it.
type Applied struct {
	ID      ID
	Through line.Pos
}

// Walk implements pb.Walker.
func (a *Applied) Walk(c *pb.Codec) {
	pb.Array(c, 1, a.ID[:])
	pb.Uint(c, 2, &a.Through)
}

// List returns the progress in the order of the IDs.
func (p Progress) List() (list []Applied) {
	for id, pos := range p {
		list = append(list, Applied{id, pos})
	}
	slices.SortFunc(list, func(a, b Applied) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return list
}

// ProgressOf is the inverse of List.
func ProgressOf(list []Applied) Progress {
	p := Progress{}
	for _, a := range list {
		p[a.ID] = a.Through
	}
	return p
}
