package serve

// cellAccount is one running job's part of a cellMemory.
type cellAccount struct {
	memory *cellMemory
	// bytes is what the memory counts for a job that is among its sharers.
	bytes             int
	sharer, oversized cellPermit
}

// cellPermit is a job's hold on a semaphore. Once wanted, it stays so, even if the job starts over.
type cellPermit struct{ wanted, held bool }

func (p *cellPermit) take(from *semaphore, limit int32) bool {
	p.held = p.held || p.wanted && from.tryAcquire(limit)
	return p.held == p.wanted
}

func (p *cellPermit) giveBack(to *semaphore) {
	if p.held {
		p.held = false
		to.release()
	}
}

// mayRun takes the permits that the job needs, and reports whether it has them all. If not, it has none.
func (a *cellAccount) mayRun() bool {
	if a.sharer.take(&a.memory.sharers, maxSharers) && a.oversized.take(&a.memory.oversized, maxOversized) {
		return true
	}
	a.release()
	return false
}

// charge notes the job's memory, and is then mayRun.
func (a *cellAccount) charge(bytes int) bool {
	a.sharer.wanted = a.sharer.wanted || bytes > leastCellBytes
	if a.sharer.wanted {
		a.memory.shared.Add(int64(bytes - a.bytes))
		a.bytes = bytes
	}
	return a.mayRun()
}

// share is how much the job may use now. The others give up their excess
// only in their own turns, so meanwhile all may have half as much again as they should.
func (a *cellAccount) share() int {
	m := a.memory
	even := m.bytes / max(int(m.sharers.holders.Load()), 1)
	left := m.bytes + m.bytes/2 - (int(m.shared.Load()) - a.bytes)
	return min(max(min(even, left), leastCellBytes), m.bytes/2)
}

func (a *cellAccount) release() {
	a.memory.shared.Add(int64(-a.bytes))
	a.bytes = 0
	a.sharer.giveBack(&a.memory.sharers)
	a.oversized.giveBack(&a.memory.oversized)
}
