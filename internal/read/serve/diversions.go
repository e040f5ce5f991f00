package serve

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// diversions is a gateway's msg.Diversions, with the work that counts have done on it in one store.
type diversions struct {
	pieces []*diversionsPiece
	folded *segment.Folded
	// size is in batches, and leaves out the pieces. used is the cache's clock at its last use.
	size, used int
}

// diversionsPiece is a stretch of one list, which the next lists mostly have too.
type diversionsPiece struct {
	key  diversionKey
	refs []line.BatchRef
	// watch is nil for a piece of Sole.
	watch *store.Watch
	// users counts the cache's lists that have it.
	users int
}

// A node remembers lists of maxDiversions batches in all, at about 100 bytes each.
// A list counts for listOverhead more, for the rows that it may remember.
const maxDiversions, listOverhead = 1 << 19, 1 << 12

// diversionCache has the lists that were used last. It only saves work: a gateway sends again one that has been dropped.
type diversionCache struct {
	mu          sync.Mutex
	lists       map[diversionKey]*diversions
	pieces      map[diversionKey]*diversionsPiece
	size, clock int
}

type diversionKey struct {
	store  *store.Store
	digest [16]byte
	// isSole tells apart the two pieces of lists that came undivided.
	isSole bool
}

// get returns nil if the request leaves out lists, or pieces of them, that the cache lacks.
func (c *diversionCache) get(s *store.Store, m *msg.Diversions) *diversions {
	key := diversionKey{store: s, digest: m.Digest}
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.lists[key]
	if d == nil {
		pieces := c.piecesOf(s, m)
		if pieces == nil {
			return nil
		}
		d = c.add(key, pieces)
	}
	c.clock++
	d.used = c.clock
	return d
}

// piecesOf returns nil unless each piece is in the cache or in the message.
func (c *diversionCache) piecesOf(s *store.Store, m *msg.Diversions) (pieces []*diversionsPiece) {
	lacks := false
	take := func(p msg.DiversionsPiece, refs []line.BatchRef) {
		key := diversionKey{s, p.Digest, p.IsSole}
		piece := c.pieces[key]
		lacks = lacks || piece == nil && len(refs) == 0
		if piece == nil {
			piece = &diversionsPiece{key: key, refs: refs}
		}
		pieces = append(pieces, piece)
	}
	if len(m.Pieces) > 0 {
		if !m.EachPiece(take) || lacks {
			return nil
		}
		return pieces
	}
	if len(m.Away) > 0 {
		take(msg.DiversionsPiece{Digest: m.Digest}, m.Away)
	}
	if len(m.Sole) > 0 {
		take(msg.DiversionsPiece{Digest: m.Digest, IsSole: true}, m.Sole)
	}
	return pieces
}

func (c *diversionCache) add(key diversionKey, pieces []*diversionsPiece) *diversions {
	if c.lists == nil {
		c.lists, c.pieces = map[diversionKey]*diversions{}, map[diversionKey]*diversionsPiece{}
	}
	var sole []line.BatchRef
	for _, p := range pieces {
		if p.users == 0 {
			p.refs = slices.Clone(p.refs) // It may outlast the rest of its message.
			if !p.key.isSole {
				p.watch = store.NewWatch(p.refs)
			}
			c.pieces[p.key] = p
			c.size += len(p.refs)
		}
		p.users++
		if p.key.isSole {
			sole = append(sole, p.refs...)
		}
	}
	d := &diversions{pieces: pieces, folded: segment.NewFolded(sole), size: len(sole) + listOverhead}
	for len(c.lists) > 0 && c.size+d.size > maxDiversions {
		c.dropOldest()
	}
	c.lists[key] = d
	c.size += d.size
	return d
}

func (c *diversionCache) dropOldest() {
	var oldest diversionKey
	for key, d := range c.lists {
		if oldest.store == nil || d.used < c.lists[oldest].used {
			oldest = key
		}
	}
	for _, p := range c.lists[oldest].pieces {
		p.users--
		if p.users == 0 {
			c.size -= len(p.refs)
			delete(c.pieces, p.key)
		}
	}
	c.size -= c.lists[oldest].size
	delete(c.lists, oldest)
}

// holdings finds out which of the diverted batches that a count asks about are in its snapshot.
type holdings struct {
	snapshot *store.Snapshot
	// asked is the request's Holds, and checked counts those that have been looked up.
	asked   []line.BatchRef
	checked int
	// notices are those that have yet to be answered for.
	notices []notice
	// The count covers the times from first, and before to.
	first, to int64
	// pieces are those of the request's Diversions that are left, and passed counts the batches of Away before them.
	pieces []*diversionsPiece
	passed int
	// Once watched is set, candidates has the batches of the first piece that are left.
	watched    bool
	candidates []int
}

// newHoldings takes a nil known if the request names no Diversions.
func newHoldings(m *msg.Count, known *diversions, s *session) holdings {
	h := holdings{snapshot: s.snapshot, asked: m.Holds, first: m.From - m.Compare, to: m.To}
	if m.Volunteer {
		h.notices = s.server.notices.of(m.Shard)
	}
	if known != nil {
		h.pieces = known.pieces
	}
	return h
}

func (h *holdings) done() bool {
	return h.checked == len(h.asked) && len(h.pieces) == 0 && len(h.notices) == 0
}

// step does a little of the work, and adds what it finds to the reply.
func (h *holdings) step(reply *msg.Counts) (err error) {
	if len(h.notices) > 0 {
		h.notices, err = volunteer(h.snapshot, h.notices, h.to, &reply.Dated)
		return err
	}
	if h.checked < len(h.asked) {
		reply.Held, err = h.appendIfHeld(reply.Held, h.asked[h.checked], h.checked)
		h.checked++
		return err
	}
	switch p := h.pieces[0]; {
	case p.watch == nil:
		h.pieces = h.pieces[1:]
	case !h.watched:
		h.candidates, h.watched, err = p.watch.Step(h.snapshot)
		if h.watched && h.snapshot.HasCold(h.first) {
			h.candidates, err = p.watch.WithCold(h.snapshot, h.candidates)
		}
	case len(h.candidates) > 0:
		reply.HeldAway, err = h.appendIfHeld(reply.HeldAway, p.refs[h.candidates[0]], h.passed+h.candidates[0])
		h.candidates = h.candidates[1:]
	default:
		h.pieces, h.passed, h.watched = h.pieces[1:], h.passed+len(p.refs), false
	}
	return err
}

func (h *holdings) appendIfHeld(held []int, ref line.BatchRef, index int) ([]int, error) {
	shown, err := h.snapshot.Shows(ref, h.first)
	if shown {
		held = append(held, index)
	}
	return held, err
}

// ready is a Job that needs no work.
type ready struct{ reply msg.Reply }

func (r ready) Step() (msg.Reply, error) { return r.reply, nil }
func (ready) Close()                     {}
