package turn

import (
	"slices"
	"sort"
	"time"
)

// maxCost is the longest that the runtime lets a goroutine hold up others.
const maxCost = 10 * time.Millisecond

// rota decides who goes next. Work starts while there is credit, and may
// overdraw it. So there are waiters only while it is spent.
//
// Each waiter is a request that its server has already bounded.
type rota struct {
	perRound, credit time.Duration
	callers          []string             // those with waiters, next first
	waiters          map[string][]*waiter // by arrival
}

type waiter struct {
	arrival time.Time
	cost    time.Duration
	granted chan struct{}
	gone    bool
}

func newRota(perRound time.Duration) rota {
	return rota{perRound: perRound, credit: perRound, waiters: map[string][]*waiter{}}
}

func (r *rota) spent() bool { return r.credit <= 0 }

// join returns nil if the work may start at once.
func (r *rota) join(caller string, arrival time.Time, cost time.Duration) *waiter {
	if cost = min(cost, maxCost); !r.spent() {
		r.credit -= cost
		return nil
	}
	w, queue := &waiter{arrival: arrival, cost: cost, granted: make(chan struct{})}, r.waiters[caller]
	if len(queue) == 0 {
		r.callers = append(r.callers, caller)
	}
	at := sort.Search(len(queue), func(i int) bool { return queue[i].arrival.After(arrival) })
	r.waiters[caller] = slices.Insert(queue, at, w)
	return w
}

// round adds to the credit, and starts what that allows.
func (r *rota) round(worth time.Duration) {
	r.credit = min(r.credit+worth, r.perRound)
	for !r.spent() && len(r.callers) > 0 {
		caller := r.callers[0]
		queue := r.waiters[caller]
		if w := queue[0]; !w.gone {
			r.credit -= w.cost
			close(w.granted)
		}
		if queue[0], r.callers = nil, r.callers[1:]; len(queue) == 1 {
			delete(r.waiters, caller)
		} else {
			r.waiters[caller], r.callers = queue[1:], append(r.callers, caller)
		}
	}
}
