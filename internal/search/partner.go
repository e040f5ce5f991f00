package search

import (
	"slices"
	"sort"
	"time"

	"github.com/shardlight/shardlight/internal/scatter"
)

// A search and the count for its histogram are partners: one is of little use
// without the other, and together they share packets. So when one is admitted,
// the other is too, even if no seat is free.
const (
	partnerWithin = 50 * time.Millisecond
	maxSingle     = 16
)

// origin says who asks for what.
type origin struct{ caller, query, endpoint string }

// partner returns the index of t's nearest partner among others, or -1.
func (t *ticket) partner(others []*ticket) int {
	best, least := -1, partnerWithin
	for i, o := range others {
		apart := (o.arrival - t.arrival).Abs()
		if apart < least && o.endpoint != t.endpoint && o.query == t.query && o.caller == t.caller {
			best, least = i, apart
		}
	}
	return best
}

// near returns those of a queue, oldest first, that came close enough to t to be its partner.
func (t *ticket) near(queue []*ticket) []*ticket {
	after := func(at scatter.Time) int {
		return sort.Search(len(queue), func(i int) bool { return queue[i].arrival > at })
	}
	return queue[after(t.arrival-partnerWithin):after(t.arrival+partnerWithin)]
}

// seatPartner admits the partner of a ticket that has just been, or else expects it.
func (a *admission) seatPartner(t *ticket, now scatter.Time) {
	near := t.near(t.from.waiting)
	if i := t.partner(near); i >= 0 && a.fits(near[i]) {
		partner := near[i]
		a.unqueue(partner)
		a.seat(partner, now)
		return
	}
	if a.single = append(a.single, t); len(a.single) > maxSingle {
		a.single = slices.Delete(a.single, 0, 1)
	}
}

// followsPartner reports whether a new ticket's partner has just been admitted.
func (a *admission) followsPartner(t *ticket) bool {
	i := t.partner(a.single)
	if i >= 0 {
		a.single = slices.Delete(a.single, i, i+1)
	}
	return i >= 0
}
