package replica

import (
	"cmp"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// SavedMarks is what a gateway knows against a rollback: for each shard, the marks
// of the replicas that confirmed the latest batches that it saved. Its writes and
// searches carry them. The zero value is ready, and safe for concurrent use. A nil one keeps nothing.
type SavedMarks struct {
	byShard sync.Map
}

// confirmed is each member's latest confirmation in one shard.
type confirmed struct {
	votes []vote
	// Their marks are in ended if another's confirmation shows that run to be over, or two have relieved it. The rest are in marks.
	marks, ended shardmap.Marks
	// others has the last marks of each dataset but the latest batch's, the newest first. They may outlive that one's.
	others []shardmap.Marks
	// outlasting are earlier marks of the same runs as those, whose batches expire later.
	outlasting shardmap.Marks
}

// maxOtherDatasets bounds a shard's others.
const maxOtherDatasets = 4

func ofDataset(d shardmap.RoughDataset) func(shardmap.Marks) bool {
	return func(marks shardmap.Marks) bool { return len(marks) == 0 || marks[0].Saved.Dataset == d }
}

// othersThan returns the others that follow a batch of some dataset.
func (c confirmed) othersThan(dataset shardmap.RoughDataset) []shardmap.Marks {
	var others []shardmap.Marks
	for _, v := range c.votes {
		if i := slices.IndexFunc(others, ofDataset(v.saved.Dataset)); i >= 0 {
			others[i], _ = others[i].With(v.mark())
		} else if v.saved.Dataset != dataset && v.saved.Dataset != 0 {
			others = append(others, shardmap.Marks{v.mark()})
		}
	}
	for _, marks := range c.others {
		if !ofDataset(dataset)(marks) && !slices.ContainsFunc(others, ofDataset(marks[0].Saved.Dataset)) {
			others = append(others, marks)
		}
	}
	return others[:min(len(others), maxOtherDatasets)]
}

// Record notes a quorum that has just saved a batch.
func (s *SavedMarks) Record(shard line.ShardID, b *line.Batch, q *Quorum) {
	if s == nil {
		return
	}
	earlier := s.load(shard)
	votes := append(q.naming(b), earlier.votes...)
	slices.SortFunc(votes, func(a, b vote) int {
		return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(b.Known[b.Slot], a.Known[a.Slot]), cmp.Compare(b.End, a.End))
	})
	dataset := shardmap.RoughDatasetOf(b.Dataset)
	next := &confirmed{others: earlier.othersThan(dataset)}
	for _, v := range votes {
		later := slices.ContainsFunc(next.votes, func(o vote) bool { return o.from == v.from })
		if later || len(next.votes) == maxHistories {
			continue
		}
		next.votes = append(next.votes, v)
		ended := slices.ContainsFunc(votes, func(o vote) bool { return o.outdates(v) && !slices.Contains(o.Known, v.Known[v.Slot]) })
		if ended || v.isRelievedBy(next.votes) {
			next.ended = append(next.ended, v.mark())
		} else {
			next.marks = append(next.marks, v.mark())
		}
	}
	slices.SortFunc(next.marks, func(a, b shardmap.Mark) int { return cmp.Compare(a.Node, b.Node) })
	next.outlasting = next.outlastingOf(earlier, votes, dataset)
	s.byShard.Store(shard, next)
}

// isRelievedBy reports whether two members held all that v's sender had saved, when they gave their later votes.
// Their own marks then stand for those batches, so either may go back alone, and be repaired from the other.
func (v vote) isRelievedBy(latest []vote) bool {
	holders := 0
	for _, o := range latest {
		if o.Relieves == v.from && o.Epoch > v.Epoch {
			holders++
		}
	}
	return holders >= 2
}

// WithEnded returns a shard's marks together with those of the members that have restarted or been relieved since
// they last confirmed, and those that outlast them. It is nil if there are no such marks. These marks are not simultaneous.
func (s *SavedMarks) WithEnded(shard *shardmap.Shard) shardmap.Marks {
	if s == nil {
		return nil
	}
	latest := s.load(shard.ID)
	ended, outlasting := shard.Current(latest.ended), shard.Current(latest.outlasting)
	if len(ended)+len(outlasting) == 0 {
		return nil
	}
	return slices.Concat(ended, latest.marks, outlasting)
}

// OfOtherDatasets returns the last marks of some datasets that were written before the latest one. No list is simultaneous.
func (s *SavedMarks) OfOtherDatasets(shard line.ShardID) []shardmap.Marks {
	if s == nil {
		return nil
	}
	return s.load(shard).others
}

// Of returns a shard's marks, which are none until a batch has been saved there. It leaves out the runs that
// are known to have ended. So the marks are simultaneous: none was made after the next proof of another's replica.
func (s *SavedMarks) Of(shard line.ShardID) shardmap.Marks {
	if s == nil {
		return nil
	}
	return s.load(shard).marks
}

func (s *SavedMarks) load(shard line.ShardID) confirmed {
	stored, ok := s.byShard.Load(shard)
	if !ok {
		return confirmed{}
	}
	return *stored.(*confirmed)
}
