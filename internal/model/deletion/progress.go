package deletion

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Progress has, for each rule, the position up to which one replica's log has no line that the rule takes.
// It spares the replica from running every old query again after each start. It is immutable.
// A volume's position covers its lists too, so that nothing opens it for the lines up to there.
type Progress map[ID]line.Pos

// Through returns the progress once a set's rules have been applied up to a position.
func (p Progress) Through(s Set, pos line.Pos) Progress {
	later := Progress{}
	maps.Copy(later, p)
	for _, r := range s {
		if r.rule != nil || r.volume != nil && !r.Locked() {
			later[r.id] = max(later[r.id], pos)
			for _, part := range r.Parts() {
				delete(later, part)
			}
		}
	}
	return later
}

// Remaining returns the set without the rules that have been applied up to a position. Only such volumes lose their lists.
func (p Progress) Remaining(s Set, pos line.Pos) Set {
	s = slices.Clone(s)
	for i, r := range s {
		if (r.rule != nil || r.volume != nil) && pos <= p[r.id] {
			rest := *r
			rest.rule, rest.applied = nil, true
			s[i] = &rest
		}
	}
	return s
}

// Finished returns the progress of a place, such as an archive, that has no line of these deletes at any position.
func Finished(ids []ID) Progress {
	p := Progress{}
	for _, id := range ids {
		p[id] = math.MaxUint64
	}
	return p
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
