package sum

import "github.com/shardlight/shardlight/internal/read/admit"

// reservation is the memory that a call has from the pool for one thing that grows. It ends with the call at the latest.
type reservation struct {
	call  *Call
	bytes int
}

// reserveAtOnce is the step by which a reservation grows. What a call was admitted with covers the first.
const reserveAtOnce = 1 << 20

// Reserve takes memory until the call ends, or fails with admit.ErrBusy.
func (c *Call) Reserve(bytes int) error { return (&reservation{call: c}).grow(bytes) }

// grow covers at least so many bytes, or fails with admit.ErrBusy.
func (r *reservation) grow(bytes int) error {
	if bytes <= max(r.bytes, reserveAtOnce) {
		return nil
	}
	bytes += reserveAtOnce
	if !r.call.Overdraw(bytes - r.bytes) {
		return admit.ErrBusy
	}
	r.bytes = bytes
	return nil
}

// take sets the size, and reports true, if the pool has the room.
func (r *reservation) take(bytes int) bool {
	if !r.call.Take(bytes - r.bytes) {
		return false
	}
	r.bytes = bytes
	return true
}

// force sets the size, whatever room the pool has.
func (r *reservation) force(bytes int) {
	r.call.Force(bytes - r.bytes)
	r.bytes = bytes
}

func (r *reservation) release() { r.force(0) }
