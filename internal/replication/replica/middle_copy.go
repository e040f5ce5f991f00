package replica

import (
	"bytes"
	"maps"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A copy that came from a retry outlasts the peers' first copies. If the batch arrives anew on the peers
// meanwhile, this middle copy stands for theirs only until it expires, and a log cannot take a second.
// So the replica defers that entry of the listing. It goes on as if it held the batch, which it does, and
// takes the entry as listed again once the horizon has passed its own copy.
//
// Only memory has the deferred entries. So the cursor that is stored, and that others inherit, stays before them.

// middleShare makes a copy a middle one if it has less than this part of the listed copy's time left.
// Two copies from plain retries expire at much the same time.
const middleShare = 4

// deferral is the entries of one peer's log that the cursor has passed on the strength of a middle copy.
type deferral struct {
	// cursor and whole are as in state, from before the first entry.
	cursor, whole msg.Cursor
	entries       map[line.BatchRef]arrivals
	// first is the earliest arrival of a middle copy.
	first int64
}

// arrivals are those of a middle copy, and of the peer's.
type arrivals struct{ held, listed int64 }

// comparison finds a transfer's middle copies.
type comparison struct {
	horizon int64
	listed  map[line.BatchRef]int64
	middle  map[line.BatchRef]arrivals
	// resumed are the deferred entries that the transfer has taken as listed.
	resumed map[line.BatchRef]arrivals
}

// compareRecent starts a comparison, with those of a listing's batches that need no lookup.
func compareRecent(m *msg.Listing, recent *recent, horizon int64) comparison {
	c := comparison{horizon: horizon}
	if len(m.Arrivals) != len(m.Refs) {
		return c
	}
	for i, ref := range m.Refs {
		if recent.has(ref.ID, horizon) {
			c.note(ref, arrivals{recent.ids[ref.ID], m.Arrivals[i]})
		} else {
			put(&c.listed, ref, m.Arrivals[i])
		}
	}
	return c
}

// compare takes the arrival of this log's copy of a batch.
func (c *comparison) compare(ref line.BatchRef, held int64) {
	c.note(ref, arrivals{held, c.listed[ref]})
}

func (c *comparison) note(ref line.BatchRef, a arrivals) {
	if 0 < c.horizon && c.horizon <= a.held && a.held-c.horizon < (a.listed-c.horizon)/middleShare {
		put(&c.middle, ref, a)
	}
}

func put[K comparable, V any](m *map[K]V, key K, value V) {
	if *m == nil {
		*m = map[K]V{}
	}
	(*m)[key] = value
}

// deferMiddleCopies is for a transfer that is about to move its cursor. It returns the entries
// whose middle copies have expired, which the transfer must look up first.
func (r *Replica) deferMiddleCopies(t *transfer) (due []line.BatchRef) {
	id, c := t.peer.id, &t.comparison
	d := r.deferred[id]
	if d == nil {
		if len(c.middle) == 0 {
			return nil
		}
		d = &deferral{cursor: r.cursors[id], whole: r.whole[id], entries: map[line.BatchRef]arrivals{}}
		put(&r.deferred, id, d)
	}
	if len(c.resumed)+len(c.middle) > 0 {
		maps.DeleteFunc(d.entries, func(ref line.BatchRef, a arrivals) bool { return c.resumed[ref] == a })
		maps.Copy(d.entries, c.middle)
		c.resumed, c.middle, d.first = nil, nil, math.MaxInt64
		for _, a := range d.entries {
			d.first = min(d.first, a.held)
		}
	}
	if len(d.entries) == 0 {
		delete(r.deferred, id)
		r.storeSoon()
		return nil
	}
	c.horizon = r.log.Horizon()
	// A listing that offers a segment, or is not the last, is followed by another.
	if c.horizon <= d.first || t.listing.Left > 0 || t.listing.Segment.First != 0 {
		return nil
	}
	for ref, a := range d.entries {
		if a.held < c.horizon {
			due = append(due, ref)
			put(&c.listed, ref, a.listed)
			put(&c.resumed, ref, a)
		}
	}
	slices.SortFunc(due, func(a, b line.BatchRef) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	return due
}

// record returns the state to store, and the cursors in it that others may inherit.
func (r *Replica) record() ([]byte, map[shardmap.NodeID]msg.Cursor) {
	s := r.state
	s.cursors, s.whole = maps.Clone(s.cursors), maps.Clone(s.whole)
	for id, d := range r.deferred {
		s.cursors[id], s.whole[id] = d.cursor, d.whole
	}
	return pb.Append(nil, &s), s.whole
}
