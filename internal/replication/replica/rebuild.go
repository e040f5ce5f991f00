package replica

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// A replica that starts from nothing takes one peer's segment files as they are,
// so that neither side decodes or indexes a line. It then takes over that peer's
// cursors, so that the other peer need not list its whole log again.

// segmentCopy is a segment on its way in.
type segmentCopy struct {
	received int64
	// unwritten counts the parts that have been fetched, and await the disk.
	unwritten int

	// Only jobs of the Appends queue use these.
	file *store.Import
	err  error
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

func (r *Replica) servePart(q peerRequest, m *msg.FetchPart) {
	if m.Incarnation != r.chain.last() {
		q.refuse(msg.ReasonUnproven)
		return
	}
	q.read(func() (msg.Message, error) {
		data, err := r.log.ReadSegment(store.SegmentInfo(m.Segment), m.Offset, partBytes)
		return &msg.Part{Route: q.route, Data: data, ClearedOf: r.log.ClearedOf(store.SegmentInfo(m.Segment))}, err
	})
}

// onPart writes a part while the next is on its way.
func (r *Replica) onPart(t *transfer, m *msg.Part) {
	c, info := t.segment, store.SegmentInfo(t.listing.Segment)
	c.received += int64(len(m.Data))
	c.unwritten++
	last := c.received >= info.Bytes
	t.stage, t.at, t.peer.timeouts = toFetch, r.now, 0
	if last || c.unwritten == partsAhead {
		t.stage = working
	}
	r.pace(len(m.Data))
	var err error
	r.run(Appends, func() { err = c.write(r.log, info, m, last) }, func() {
		c.unwritten--
		switch {
		case err == nil && last:
			r.segmentTaken(t)
		case t.segment != c:
		case err != nil:
			// It overlaps the log, or is damaged. Batch by batch, either comes out right.
			r.logger.Debug("cannot take a segment whole", "error", err)
			r.abandonSegment(t)
			t.stage, t.at = toFetch, r.now
		case t.stage == working && c.received < info.Bytes:
			t.stage = toFetch
		}
	})
}

// write adds a part to the file, and after the last adds the file to the log.
func (c *segmentCopy) write(log Log, info store.SegmentInfo, part *msg.Part, last bool) error {
	if c.file == nil && c.err == nil {
		c.file, c.err = log.Import(info)
	}
	if c.err == nil {
		_, c.err = c.file.Write(part.Data)
	}
	if c.err == nil && last {
		c.file.ClearedOf = part.ClearedOf
		c.err, c.file = c.file.Commit(), nil
	}
	return c.err
}

// segmentTaken ends a transfer at the end of its listing's segment.
func (r *Replica) segmentTaken(t *transfer) {
	m := t.listing
	r.end, t.segment = max(r.end, m.Segment.Last), nil
	r.stats.RepairedSegments++
	end := m.Through.Pos + line.Pos(m.Left)
	m.Through.Pos, m.Left = m.Segment.Last, uint64(end-m.Segment.Last)
	if t.live() {
		r.finish(t)
	}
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
