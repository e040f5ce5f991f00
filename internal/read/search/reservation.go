package search

// reservation is the memory that a call has from the pool for one thing that grows. It ends with the call at the latest.
type reservation struct {
	call  *Call
	bytes int
}

const (
	// reserveAtOnce is the step by which a reservation grows. What a call was admitted with covers the first.
	reserveAtOnce = 1 << 20
	// maxOverdrawing calls at a time may reserve more than the pool has, which is enough for the two ranges of a comparison.
	// So a question within the stated limits never fails by itself.
	maxOverdrawing = 2
)

// grow covers at least so many bytes, or fails with ErrBusy.
func (r *reservation) grow(bytes int) error {
	if bytes <= max(r.bytes, reserveAtOnce) {
		return nil
	}
	bytes += reserveAtOnce
	if !r.call.permit.takeOrOverdraw(bytes - r.bytes) {
		return ErrBusy
	}
	r.bytes = bytes
	return nil
}

// take sets the size, and reports true, if the pool has the room.
func (r *reservation) take(bytes int) bool {
	if !r.call.permit.Take(bytes - r.bytes) {
		return false
	}
	r.bytes = bytes
	return true
}

// force sets the size, whatever room the pool has.
func (r *reservation) force(bytes int) {
	r.call.permit.Force(bytes - r.bytes)
	r.bytes = bytes
}

func (r *reservation) release() { r.force(0) }

// takeOrOverdraw is Take, but a few permits need no room in the pool.
func (t *permit) takeOrOverdraw(bytes int) bool {
	if t.Take(bytes) {
		return true
	}
	if !t.mayOverdraw() {
		return false
	}
	t.Force(bytes)
	return true
}

// mayOverdraw makes the permit one of those that overdraw, until it leaves, unless there are too many.
func (t *permit) mayOverdraw() bool {
	a := t.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	if !t.overdraws && a.overdrawing < maxOverdrawing {
		t.overdraws = true
		a.overdrawing++
	}
	return t.overdraws
}
