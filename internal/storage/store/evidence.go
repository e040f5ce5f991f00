package store

import (
	"errors"
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// HasTaken reports whether a delete lists a batch, or the snapshot has a copy that has not expired, hot or cold.
// It passes over the archive's lost and damaged segments, whose lines a sender may be making up for.
// If sign has a name, it also passes over a batch that has lines left, of which none has that field.
func (n *Snapshot) HasTaken(ref line.BatchRef, sign line.Field) (bool, error) {
	for {
		taken, err := n.hasTaken(ref, sign)
		failure, inArchive := errors.AsType[*cold.Error](err)
		if !inArchive || failure.Segment == "" {
			return taken, err
		}
		n.LeaveOut(failure)
	}
}

func (n *Snapshot) hasTaken(ref line.BatchRef, sign line.Field) (bool, error) {
	if len(n.Deleted().Indexes(ref.ID)) == 0 {
		if held, err := n.LookupAnywhere(ref); held.Pos == 0 || held.Arrival < n.store.HorizonOf(held.Dataset) || err != nil {
			return false, err
		}
	}
	if sign.Name == "" {
		return true, nil
	}
	b, err := n.readAnywhere(ref)
	if b == nil {
		return true, err
	}
	return segment.MayBear(b, sign)
}

// readAnywhere returns nil if there is no such batch, hot or cold.
func (n *Snapshot) readAnywhere(ref line.BatchRef) (*line.Batch, error) {
	batches, err := n.Read([]line.BatchRef{ref}, 0)
	if err != nil {
		return nil, err
	} else if batches[0] != nil {
		return batches[0], nil
	}
	best, err := n.bestColdCopy(ref)
	if best.Pos == 0 || err != nil {
		return nil, err
	}
	err = n.cold.read(best.in, n.scheduler, func(source segment.Segment) (err error) {
		batches, err = source.Batches([]line.Pos{best.Pos})
		return err
	})
	if err != nil {
		return nil, err
	}
	return batches[0], nil
}

// Times yields spans that cover every line, hot or cold, and says of each whether it may have a diverted batch.
func (n *Snapshot) Times(yield func(segment.Span, bool) bool) {
	more := true
	each := func(spans []segment.Span, diverted bool) {
		for _, span := range spans {
			more = more && yield(span, diverted)
		}
	}
	for i := range n.parts() {
		info := n.part(i).Info()
		each(info.Spans.All(), info.Diverted > 0)
	}
	segments, err := n.coldSegments(0, math.MaxInt64)
	if err != nil {
		each([]segment.Span{{Last: n.cold.boundary.Latest()}}, true)
	}
	for _, s := range segments {
		each(s.Spans, s.Diverted > 0)
	}
}
