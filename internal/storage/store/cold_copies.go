package store

import (
	"cmp"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// find returns a segment's copy of a batch. Its Pos is 0 if there is none.
func (v *coldView) find(s *catalog.Segment, ref line.BatchRef, w segment.Worker) (found segment.Entry, err error) {
	if !s.Overlaps(ref.MinTime, ref.MinTime) {
		return found, nil
	}
	err = v.read(s, w, func(source segment.Segment) error {
		pos, err := source.Find(ref, source.Info().Last)
		if pos == 0 {
			return err
		}
		entries, err := source.Entries(nil, pos, 1)
		if err == nil {
			found = entries[0]
		}
		return err
	})
	return found, err
}

// coldCopy is a batch in one of the archive's segments.
type coldCopy struct {
	segment.Entry
	in *catalog.Segment
}

// mayYield is false for at most one of a batch's copies.
func (c coldCopy) mayYield() bool { return c.in.Damaged || c.in.Masks(c.Entry) }

// outranks reports whether searches take c in place of another copy of its batch.
func (c coldCopy) outranks(other coldCopy) bool {
	if c.mayYield() != other.mayYield() {
		return other.mayYield()
	}
	return cmp.Or(cmp.Compare(c.Arrival, other.Arrival), cmp.Compare(c.in.Name, other.in.Name)) > 0
}

// bestCopy returns the cold copy of a batch that outranks all others in some segments. Its Pos is 0 if there is none.
func (v *coldView) bestCopy(among []*catalog.Segment, ref line.BatchRef, w segment.Worker) (best coldCopy, err error) {
	for _, s := range among {
		e, err := v.find(s, ref, w)
		if err != nil {
			return best, err
		}
		if found := (coldCopy{e, s}); e.Pos != 0 && v.isCold(&e.Batch) && (best.Pos == 0 || found.outranks(best)) {
			best = found
		}
	}
	return best, nil
}

// LookupAnywhere is Lookup, and finds cold batches too. The Pos of such a one means only that it was found.
func (n *Snapshot) LookupAnywhere(ref line.BatchRef) (segment.Entry, error) {
	held, err := n.Lookup(ref)
	if held.Pos != 0 || err != nil {
		return held, err
	}
	best, err := n.bestColdCopy(ref)
	return best.Entry, err
}

func (n *Snapshot) bestColdCopy(ref line.BatchRef) (coldCopy, error) {
	segments, err := n.coldSegments(ref.MinTime, ref.MinTime)
	if len(segments) == 0 {
		return coldCopy{}, err
	}
	return n.cold.bestCopy(segments, ref, n.scheduler)
}
