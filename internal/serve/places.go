package serve

import "sync/atomic"

// places counts the requests that hold one of a few places.
type places struct{ taken atomic.Int32 }

// take reports whether it got one, of so many.
func (p *places) take(of int32) bool {
	if p.taken.Add(1) > of {
		p.give()
		return false
	}
	return true
}

func (p *places) give() { p.taken.Add(-1) }
