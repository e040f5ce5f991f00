package admit

import "cmp"

// Hold returns an empty lease for memory that a caller keeps between its searches, or after them. It must be given to Release.
func (c *Controller[T]) Hold(caller string) Lease {
	own := cmp.Or(c.running[caller], new(account))
	c.running[caller] = own
	own.searches++
	return c.pool.lease(0, false, own)
}

// Release ends a Hold.
func (c *Controller[T]) Release(now Time, caller string, l *Lease) {
	l.close()
	l.caller.searches--
	if l.caller.searches == 0 {
		delete(c.running, caller)
	}
	c.Tick(now)
}
