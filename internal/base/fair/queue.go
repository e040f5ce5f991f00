// Package fair decides who goes next when a resource is short. Memory, processor
// time, a node's write window and search admission all use its one Queue, each
// with its own unit of cost. journal/searching/admission.md lists them.
package fair

import (
	"container/heap"
	"maps"
	"slices"
	"sort"
)

// Flow is the party that gets a share. A caller's bulk work is a flow of its own,
// so that small requests pass a backlog even when both come through one proxy.
type Flow struct {
	Caller string
	Bulk   bool
}

// Entry is one piece of waiting work. Its fields must not change while it is queued.
type Entry[T any] struct {
	Value T
	Flow  Flow
	Cost  int64
	// Rank orders the entries of one flow, lowest first. Equal ranks go in order of coming.
	Rank int64

	account *account[T] // nil unless the entry is queued
}

// Queued reports whether the entry is in a Queue.
func (e *Entry[T]) Queued() bool { return e.account != nil }

// Queue shares by cost, and not by the number of entries. It has no lock or clock.
//
// Each flow has a total of the costs that it was served. The next entry is the one
// that leaves its flow with the lowest total. No flow counts as more than Burst
// behind the highest total, so idleness saves up that much and no more. This is
// self-clocked fair queueing, with an allowance for quiet flows.
//
// For example, Burst is 100, and flows A and B have been served 1,000 each. Both
// wait with entries of 500, which would take them to 1,500. Q arrives with an entry
// of 10. It starts from 900, would reach 910, and goes first. So do its next entries,
// until it has had as much as the others.
type Queue[T any] struct {
	Burst int64

	accounts map[Flow]*account[T]
	waiting  accountHeap[T] // the accounts that have entries
	highest  int64
	entries  int
	arrivals uint64
	sweepAt  int // the number of accounts at which the idle ones are next looked at
}

// account is one flow's standing.
type account[T any] struct {
	served  int64
	entries []*Entry[T] // by rank
	arrival uint64      // breaks ties, in favour of the flow that has waited longest
	index   int         // in the heap
}

// Len returns the number of entries.
func (q *Queue[T]) Len() int { return q.entries }

// Waiting returns the number of a flow's entries.
func (q *Queue[T]) Waiting(flow Flow) int {
	if a := q.accounts[flow]; a != nil {
		return len(a.entries)
	}
	return 0
}

// Push adds an entry.
func (q *Queue[T]) Push(e *Entry[T]) {
	a := q.accountOf(e.Flow)
	at := sort.Search(len(a.entries), func(i int) bool { return a.entries[i].Rank > e.Rank })
	a.entries = slices.Insert(a.entries, at, e)
	e.account = a
	q.entries++
	if len(a.entries) > 1 {
		heap.Fix(&q.waiting, a.index)
		return
	}
	q.startWait(a)
	heap.Push(&q.waiting, a)
}

// Peek returns the entry that goes next, or nil. It passes over the flows whose
// first entry is not eligible. A nil function finds all of them eligible.
func (q *Queue[T]) Peek(eligible func(T) bool) *Entry[T] {
	if a := q.waiting.first(0, eligible); a != nil {
		return a.entries[0]
	}
	return nil
}

// Serve removes a queued entry, and charges its flow for it.
func (q *Queue[T]) Serve(e *Entry[T]) {
	a := e.account
	a.served += e.Cost
	q.highest = max(q.highest, a.served)
	q.startWait(a)
	q.Remove(e)
}

// Remove takes an entry out at no cost to its flow, if it is still queued.
func (q *Queue[T]) Remove(e *Entry[T]) {
	a := e.account
	if a == nil {
		return
	}
	e.account = nil
	q.entries--
	if at := slices.Index(a.entries, e); at == 0 {
		a.entries[0] = nil
		a.entries = a.entries[1:]
	} else {
		a.entries = slices.Delete(a.entries, at, at+1)
	}
	switch {
	case q.entries == 0: // Nothing is short any more, so nobody owes anything.
		*q = Queue[T]{Burst: q.Burst}
	case len(a.entries) == 0:
		heap.Remove(&q.waiting, a.index)
	default:
		heap.Fix(&q.waiting, a.index)
	}
}

// All returns the entries, in no particular order but always the same one.
func (q *Queue[T]) All() []*Entry[T] {
	all := make([]*Entry[T], 0, q.entries)
	for _, a := range q.waiting {
		all = append(all, a.entries...)
	}
	return all
}

// floor is the lowest total that a flow can start a wait with.
func (q *Queue[T]) floor() int64 { return max(q.highest-q.Burst, 0) }

func (q *Queue[T]) startWait(a *account[T]) {
	a.served = max(a.served, q.floor())
	q.arrivals++
	a.arrival = q.arrivals
}

func (q *Queue[T]) accountOf(flow Flow) *account[T] {
	if a := q.accounts[flow]; a != nil {
		return a
	}
	if q.accounts == nil {
		q.accounts = map[Flow]*account[T]{}
	}
	if len(q.accounts) >= q.sweepAt {
		// An idle flow at the floor is no different from one that was never seen.
		maps.DeleteFunc(q.accounts, func(_ Flow, a *account[T]) bool { return len(a.entries) == 0 && a.served <= q.floor() })
		q.sweepAt = 2*len(q.accounts) + 64
	}
	a := new(account[T])
	q.accounts[flow] = a
	return a
}

// accountHeap is a container/heap of accounts, by the total that their first entry would leave them with.
type accountHeap[T any] []*account[T]

func (a *account[T]) before(b *account[T]) bool {
	mine, theirs := a.served+a.entries[0].Cost, b.served+b.entries[0].Cost
	return mine < theirs || mine == theirs && a.arrival < b.arrival
}

// first returns the first eligible account in the subtree at i, or nil.
func (h accountHeap[T]) first(i int, eligible func(T) bool) *account[T] {
	if i >= len(h) {
		return nil
	}
	if eligible == nil || eligible(h[i].entries[0].Value) {
		return h[i]
	}
	left, right := h.first(2*i+1, eligible), h.first(2*i+2, eligible)
	if left == nil || right != nil && right.before(left) {
		return right
	}
	return left
}

func (h accountHeap[T]) Len() int           { return len(h) }
func (h accountHeap[T]) Less(i, j int) bool { return h[i].before(h[j]) }

func (h accountHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *accountHeap[T]) Push(x any) {
	a := x.(*account[T])
	a.index = len(*h)
	*h = append(*h, a)
}

func (h *accountHeap[T]) Pop() any {
	last := len(*h) - 1
	a := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return a
}
