// Package agenda orders the events of a simulation or a model.
package agenda

import (
	"container/heap"
	"time"
)

// Agenda holds events by their time. Those of one time keep the order in which they were added.
// The zero Agenda is empty.
type Agenda struct {
	events events
	added  uint64
}

// Add schedules run for a time.
func (a *Agenda) Add(at time.Duration, run func()) {
	a.added++
	heap.Push(&a.events, event{at, a.added, run})
}

// Len counts the events that have yet to be taken.
func (a *Agenda) Len() int { return len(a.events) }

// Next returns the time of the first event. There must be one.
func (a *Agenda) Next() time.Duration { return a.events[0].at }

// Take removes the first event. There must be one.
func (a *Agenda) Take() (at time.Duration, run func()) {
	first := heap.Pop(&a.events).(event)
	return first.at, first.run
}

type event struct {
	at     time.Duration
	serial uint64
	run    func()
}

// events is a container/heap.
type events []event

func (h events) Len() int      { return len(h) }
func (h events) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *events) Push(e any)   { *h = append(*h, e.(event)) }

func (h events) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *events) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
