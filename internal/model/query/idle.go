package query

import (
	"runtime"
	"sync/atomic"
)

// An automaton is kept between matches, until the collector finds it idle. One query can have a thousand,
// and any number of queries may run, so all of a process's kept automata share maxKeptBytes.
// Past that, one that has grown is dropped after each use, which costs only time.
const maxKeptBytes = 96 << 20

var keptBytes atomic.Int64

// Keep reports whether there is room to keep the automaton for later, with so many bytes of its owner's. If not, it must be dropped.
func (a *Automaton) Keep(otherBytes int) bool {
	const stateBytes, instructionBytes = 384, 16
	bytes := int64(otherBytes + cap(a.ascii)*stateBytes + a.keyBytes + 24*cap(a.wide) + 2*a.wideSteps + 4*len(a.bounds) + len(a.program.Inst)*instructionBytes)
	if a.charged == nil {
		a.charged = new(atomic.Int64)
		runtime.AddCleanup(a, func(charged *atomic.Int64) { keptBytes.Add(-charged.Load()) }, a.charged)
	}
	if bytes <= a.charged.Load() || keptBytes.Add(bytes-a.charged.Swap(bytes)) <= maxKeptBytes {
		return true
	}
	keptBytes.Add(-a.charged.Swap(0))
	return false
}
