package replica

import (
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/store"
)

// A replica that starts from nothing takes one peer's segment files as they are,
// so that neither side decodes or indexes a line. It then takes over that peer's
// cursors, so that the other peer need not list its whole log again.

// segmentCopy is a segment on its way in. Only jobs of the Appends queue use file.
type segmentCopy struct {
	file     *store.Import
	received int64
}

// segmentFollows reports whether a segment starts just after pos. Jobs call it.
func (r *Replica) segmentFollows(pos line.Pos) bool {
	_, ok := r.log.SegmentAfter(pos)
	return ok
}

func (r *Replica) fetchPart(t *transfer) {
	m := t.listing
	r.ask(t, &msg.FetchPart{Incarnation: m.Through.Incarnation, Segment: m.Segment, Offset: t.segment.received})
}

func (r *Replica) servePart(q inquiry, m *msg.FetchPart) {
	if m.Incarnation != r.chain.last() {
		q.rebuff(msg.ReasonUnproven)
		return
	}
	q.read(func() (msg.Message, error) {
		data, err := r.log.ReadSegment(store.SegmentInfo(m.Segment), m.Offset, partBytes)
		return &msg.Part{Route: q.route, Data: data}, err
	})
}

func (r *Replica) onPart(t *transfer, m *msg.Part) {
	c, listing := t.segment, t.listing
	c.received += int64(len(m.Data))
	last := c.received >= listing.Segment.Bytes
	t.stage, t.at, t.peer.timeouts = working, r.now, 0
	r.pace(len(m.Data))
	var err error
	r.run(Appends, func() {
		if c.file == nil {
			if c.file, err = r.log.Import(store.SegmentInfo(listing.Segment)); err != nil {
				return
			}
		}
		if _, err = c.file.Write(m.Data); err == nil && last {
			err, c.file = c.file.Commit(), nil
		}
	}, func() {
		t.stage = toFetch
		if err != nil {
			// It overlaps the log, or is damaged. Batch by batch, either comes out right.
			r.logger.Debug("cannot take a segment whole", "error", err)
			r.abandonSegment(t)
		} else if last {
			r.end, t.segment = max(r.end, listing.Segment.Last), nil
			r.stats.RepairedSegments++
			end := listing.Through.Pos + line.Pos(listing.Left)
			listing.Through.Pos, listing.Left = listing.Segment.Last, uint64(end-listing.Segment.Last)
			if t.live() {
				r.finish(t)
			}
		}
	})
}

// abandonSegment removes what a transfer, which may be nil, has half copied.
func (r *Replica) abandonSegment(t *transfer) {
	if t == nil || t.segment == nil {
		return
	}
	c := t.segment
	t.segment = nil
	r.run(Appends, func() {
		if c.file != nil {
			c.file.Abandon()
		}
	}, func() {})
}

// inherit takes over the cursors of a peer, all of whose log is now held here.
func (r *Replica) inherit(cursors []msg.Cursor) {
	for i, n := range r.config.Sources() {
		if i >= len(cursors) || n == r.self {
			continue
		}
		if own := r.cursors[n]; own.Pos == 0 || own.Incarnation == cursors[i].Incarnation && own.Pos < cursors[i].Pos {
			r.cursors[n] = cursors[i]
		}
	}
}
