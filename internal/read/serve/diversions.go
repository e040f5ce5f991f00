package serve

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// diversions is a gateway's msg.Diversions, with the work that counts have done on it in one store.
type diversions struct {
	away   []line.BatchRef
	watch  *store.Watch
	folded *segment.Folded
	// size is in batches, and used is the cache's clock at its last use.
	size, used int
}

// A node remembers lists of maxDiversions batches in all, at about 100 bytes each.
// A list counts for listOverhead more, for the rows that it may remember.
const maxDiversions, listOverhead = 1 << 19, 1 << 12

// diversionCache has the lists that were used last. It only saves work: a gateway sends again one that has been dropped.
type diversionCache struct {
	mu          sync.Mutex
	lists       map[diversionKey]*diversions
	size, clock int
}

type diversionKey struct {
	store  *store.Store
	digest [16]byte
}

// get returns nil if the request leaves out lists that the cache lacks.
func (c *diversionCache) get(s *store.Store, m *msg.Diversions) *diversions {
	key := diversionKey{s, m.Digest}
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.lists[key]
	if d == nil {
		if m.Listed() == 0 {
			return nil
		}
		d = &diversions{away: m.Away, watch: store.NewWatch(m.Away), folded: segment.NewFolded(m.Sole), size: m.Listed() + listOverhead}
		c.add(key, d)
	}
	c.clock++
	d.used = c.clock
	return d
}

func (c *diversionCache) add(key diversionKey, d *diversions) {
	for len(c.lists) > 0 && c.size+d.size > maxDiversions {
		c.dropOldest()
	}
	if c.lists == nil {
		c.lists = map[diversionKey]*diversions{}
	}
	c.lists[key] = d
	c.size += d.size
}

func (c *diversionCache) dropOldest() {
	var oldest diversionKey
	for key, d := range c.lists {
		if oldest.store == nil || d.used < c.lists[oldest].used {
			oldest = key
		}
	}
	c.size -= c.lists[oldest].size
	delete(c.lists, oldest)
}

// holdings finds out which of the diverted batches that a count asks about are in its snapshot.
type holdings struct {
	snapshot *store.Snapshot
	// asked is the request's Holds, and known is nil if the request names no Diversions.
	asked []line.BatchRef
	known *diversions
	// first is the earliest time that the count covers.
	first int64
	// checked counts those of asked that have been looked up. Once watched is set, candidates has those of known that are left.
	checked    int
	watched    bool
	candidates []int
}

func newHoldings(m *msg.Count, known *diversions, s *session) holdings {
	return holdings{snapshot: s.snapshot, asked: m.Holds, known: known, first: m.From - m.Compare}
}

func (h *holdings) done() bool {
	return h.checked == len(h.asked) && (h.known == nil || h.watched && len(h.candidates) == 0)
}

// step does a little of the work, and adds what it finds to the reply.
func (h *holdings) step(reply *msg.Counts) (err error) {
	switch {
	case h.checked < len(h.asked):
		reply.Held, err = h.appendIfHeld(reply.Held, h.asked, h.checked)
		h.checked++
	case !h.watched:
		h.candidates, h.watched, err = h.known.watch.Step(h.snapshot)
		if h.watched && h.snapshot.HasCold(h.first) {
			h.candidates, err = h.known.watch.WithCold(h.snapshot, h.candidates)
		}
	default:
		reply.HeldAway, err = h.appendIfHeld(reply.HeldAway, h.known.away, h.candidates[0])
		h.candidates = h.candidates[1:]
	}
	return err
}

func (h *holdings) appendIfHeld(held []int, refs []line.BatchRef, index int) ([]int, error) {
	shown, err := h.snapshot.Shows(refs[index], h.first)
	if shown {
		held = append(held, index)
	}
	return held, err
}

// ready is a Job that needs no work.
type ready struct{ reply msg.Reply }

func (r ready) Step() (msg.Reply, error) { return r.reply, nil }
func (ready) Close()                     {}
