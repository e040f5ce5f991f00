package shardmap

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Mark is a state that a replica is known to have had on its disk: one of its
// incarnations had stored this epoch, and its log up to this position. A replica
// whose history lacks that state has been rolled back.
type Mark struct {
	Node        NodeID
	Incarnation uint64
	Epoch       Epoch
	Pos         line.Pos
	// Tag, unless 0, is a hash of the batch at Pos and of when it was appended. A process that was put back with
	// its memory keeps its incarnation, and may reach that position again.
	Tag uint32
	// Arrived, unless 0, is about when the batch at Pos arrived. The log has that position until the horizon of its Dataset passes it.
	Arrived RoughTime
	Dataset RoughDataset
	// Saved, unless zero, is the batch that the replica was confirming. Only a gateway can tell that it was saved.
	Saved SavedBatch
}

// RoughTime is a time that has been rounded down by up to 4.3 s, to fit in 31 bits.
type RoughTime uint32

// Roughly rounds a time in Unix nanoseconds.
func Roughly(nanos int64) RoughTime { return RoughTime(max(0, nanos) >> 32) }

// Nanos returns the time in Unix nanoseconds.
func (t RoughTime) Nanos() int64 { return int64(t) << 32 }

// SavedBatch is a batch that two replicas have confirmed.
type SavedBatch struct {
	line.BatchRef
	// Until is the earlier of the two copies' arrivals. A copy that arrived before it does not count,
	// and none is owed once the horizon has passed it.
	Until   int64
	Dataset RoughDataset
}

// RoughDataset is a dataset's number, cut to 16 bits. 0, which earlier releases give, may be any.
type RoughDataset uint16

// RoughDatasetOf cuts a number.
func RoughDatasetOf(d line.Dataset) RoughDataset { return RoughDataset(d%math.MaxUint16) + 1 }

// Latest returns the latest time of any dataset that d may be, or 0.
func (d RoughDataset) Latest(times ...line.Horizon) (latest int64) {
	for _, h := range times {
		if d == 0 || d == RoughDatasetOf(h.Dataset) {
			latest = max(latest, h.Arrival)
		}
	}
	return latest
}

// Marks holds the latest mark of each of some nodes, in order of node. Treat it as immutable.
// A message may join several such lists, and is then only read in order.
type Marks []Mark

// Of returns the node's mark, or the zero Mark.
func (marks Marks) Of(node NodeID) Mark {
	for _, m := range marks {
		if m.Node == node {
			return m
		}
	}
	return Mark{}
}

// Only returns the marks without those of any other node.
func (marks Marks) Only(node NodeID) Marks {
	for i := range marks {
		if marks[i].Node == node {
			return marks[i : i+1]
		}
	}
	return nil
}

// Imply reports whether the marks have each of the others' runs, in the same or a later state.
func (marks Marks) Imply(others Marks) bool {
	return !slices.ContainsFunc(others, func(o Mark) bool {
		m := marks.Of(o.Node)
		return m.Incarnation != o.Incarnation || m.Epoch < o.Epoch || m.Pos < o.Pos
	})
}

// With returns the marks with one more, and reports whether that one told anything new.
func (marks Marks) With(m Mark) (_ Marks, changed bool) {
	i, found := slices.BinarySearchFunc(marks, m.Node, func(o Mark, node NodeID) int { return cmp.Compare(o.Node, node) })
	if !found {
		return slices.Insert(slices.Clone(marks), i, m), true
	}
	old := marks[i]
	if m.Incarnation == old.Incarnation {
		m.Epoch = max(m.Epoch, old.Epoch)
		if m.Pos <= old.Pos {
			m.Pos, m.Tag, m.Arrived, m.Dataset, m.Saved = old.Pos, old.Tag, old.Arrived, old.Dataset, old.Saved
		}
	}
	if m.Incarnation < old.Incarnation || m == old {
		return marks, false
	}
	marks = slices.Clone(marks)
	marks[i] = m
	return marks, true
}

// Concerns reports whether a mark may be from its node's present membership, or
// from a later one. After an earlier membership, the node was free to delete its files.
func (s *Shard) Concerns(m Mark) bool {
	since, isSource := s.Since[m.Node]
	return isSource && m.Epoch >= since || m.Epoch > s.Epoch
}

// Current returns those of the marks that concern the shard.
func (s *Shard) Current(marks Marks) Marks {
	var current Marks
	for _, m := range marks {
		if s.Concerns(m) {
			current = append(current, m)
		}
	}
	return current
}

// RecordMarks records in Seen what the proven members report of themselves.
func (s Shard) RecordMarks(reports Reports) (_ Shard, changed bool) {
	for _, n := range s.Members {
		r := reports[n]
		if !r.Proven || r.Epoch != s.Epoch || r.Incarnation == 0 {
			continue
		}
		seen, news := s.Seen.With(Mark{Node: n, Incarnation: r.Incarnation, Epoch: r.Epoch})
		s.Seen, changed = seen, changed || news
	}
	return s, changed
}
