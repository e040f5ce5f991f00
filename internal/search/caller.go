package search

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/scatter"
)

const (
	// backlogAfter is the wait from which the newest search goes first: the
	// older ones would be served with little of their time left.
	backlogAfter = 100 * time.Millisecond
	// A caller with this many requests unserved is a program that asks again at
	// once, so refusing it only takes the time of its answers. It is slowed
	// instead: its searches go in order and wait longer, and its refusals are held back.
	pushyFrom = 256
)

// caller is one client's part in admission. The admission's lock guards it.
type caller struct {
	name     string
	tickets  int       // held
	unserved int       // requests that wait, for a seat or for their refusal
	waiting  []*ticket // for a seat, oldest first
}

func (c *caller) pushy() bool { return c.unserved >= pushyFrom }

// next returns the search that the caller would have admitted, or nil. A narrow
// one goes before a broad one.
func (c *caller) next(backlog bool, fits func(*ticket) bool) (next *ticket) {
	inOrder := slices.All(c.waiting)
	if backlog && !c.pushy() {
		inOrder = slices.Backward(c.waiting)
	}
	for _, t := range inOrder {
		if (next == nil || !t.broad) && fits(t) {
			if next = t; !t.broad {
				break
			}
		}
	}
	return next
}

// callers holds those that have a ticket, or want one.
type callers struct {
	byName   map[string]*caller
	queueing []*caller // those with a search waiting
}

func (cs *callers) get(name string) *caller {
	if cs.byName[name] == nil {
		cs.byName[name] = &caller{name: name}
	}
	return cs.byName[name]
}

// tidy forgets c if it is idle.
func (cs *callers) tidy(c *caller) {
	if c.tickets+c.unserved == 0 {
		delete(cs.byName, c.name)
	}
}

func (cs *callers) queue(t *ticket) {
	if t.from.waiting = append(t.from.waiting, t); len(t.from.waiting) == 1 {
		cs.queueing = append(cs.queueing, t.from)
	}
}

func (cs *callers) unqueue(t *ticket) {
	c := t.from
	at := slices.Index(c.waiting, t)
	if c.waiting = slices.Delete(c.waiting, at, at+1); len(c.waiting) == 0 {
		cs.queueing = slices.DeleteFunc(cs.queueing, func(o *caller) bool { return o == c })
	}
}

// pick returns the next search to admit, or nil. The caller with the fewest
// running goes first, and then a narrow search before a broad one.
func (cs *callers) pick(now scatter.Time, fits func(*ticket) bool) (best *ticket) {
	backlog := slices.ContainsFunc(cs.queueing, func(c *caller) bool { return now-c.waiting[0].arrival > backlogAfter })
	least := 0
	for _, c := range cs.queueing {
		t := c.next(backlog, fits)
		if t == nil {
			continue
		}
		rank := 2 * c.tickets
		if t.broad {
			rank++
		}
		if best == nil || rank < least || rank == least && backlog == (t.arrival > best.arrival) {
			best, least = t, rank
		}
	}
	return best
}
