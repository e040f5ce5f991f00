package store

import (
	"errors"
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Trace is what a store has of a batch.
type Trace struct {
	// Taken means that a delete lists it, or that there is a copy, hot or cold. Expired means that only an expired copy shows that.
	Taken, Expired bool
	// Batch is that copy without its deleted lines, if it was asked for.
	Batch *line.Batch
}

// TraceOf looks for a batch. It passes over the archive's lost and damaged segments, whose lines a sender may be making up for.
func (n *Snapshot) TraceOf(ref line.BatchRef, read bool) (Trace, error) {
	for {
		trace, err := n.traceOf(ref, read)
		failure, inArchive := errors.AsType[*cold.Error](err)
		if !inArchive || failure.Segment == "" {
			return trace, err
		}
		n.LeaveOut(failure)
	}
}

func (n *Snapshot) traceOf(ref line.BatchRef, read bool) (t Trace, err error) {
	listed, err := n.Deleted().Listed(ref.ID)
	t.Taken = len(listed) > 0
	if !t.Taken && err == nil {
		var held segment.Entry
		held, err = n.LookupAnywhere(ref)
		t.Taken, t.Expired = held.Pos != 0, held.Pos != 0 && n.store.hasExpired(&held.Batch)
	}
	if read && t.Taken && err == nil {
		t.Batch, err = n.readAnywhere(ref)
	}
	if t.Batch != nil {
		t.Batch, err = segment.Blanked(t.Batch, n.Deleted())
	}
	return t, err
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
