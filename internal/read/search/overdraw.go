package search

// maxOverdrawing calls at a time may reserve more than the pool has, which is enough for the two ranges of a comparison.
// So a question within the stated limits never fails by itself.
const maxOverdrawing = 2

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
