package store

import (
	"runtime/debug"
	"slices"
	"sync"
	"time"
)

// defaultPileBytes suits the process's memory limit. A node of 4 GB has room for one to three bulk loads.
func defaultPileBytes() int64 {
	const share, most = 5, 600 << 20
	return min(debug.SetMemoryLimit(-1)/share, most)
}

// pileMemory is the memory that all of a process's piles share.
//
// Each load is promised room for one pile. While a pile is being sealed, the next ones may
// grow by as much as that sealing has probably got through. So senders are slowed evenly,
// and not stopped for the seconds that it takes, and the memory stays within one more pile.
type pileMemory struct {
	limit int64 // of all promises

	mu             sync.Mutex
	promised, used int64
	sealings       []*pileSealing
	// nanosPerByte is the pace of the last sealing of a pile.
	nanosPerByte float64
}

type pileSealing struct {
	began time.Time
	bytes int64
}

// firstNanosPerByte is about the pace for ordinary lines on a busy core.
const firstNanosPerByte = 7

func (m *pileMemory) promise(bytes int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.promised+bytes > m.limit {
		return false
	}
	m.promised += bytes
	return true
}

func (m *pileMemory) withdraw(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.promised -= bytes
}

// take counts one more table, unless there is no room. That happens only to batches that no sender waits for, such as pulled ones.
func (m *pileMemory) take(bytes int64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.used+bytes > m.promised+min(m.promised, maxPileBytes)+2*bytes {
		return false
	}
	m.used += bytes
	return true
}

func (m *pileMemory) release(bytes int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.used -= bytes
}

func (m *pileMemory) empty() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.used == 0
}

// crowded reports whether the piles have outgrown their promises, and what is being sealed.
func (m *pileMemory) crowded() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	var passed int64
	for _, s := range m.sealings {
		passed += min(s.bytes, int64(float64(time.Since(s.began))/m.nanosPerByte))
	}
	return m.used > m.promised+min(passed, maxPileBytes)
}

// beginSealing notes that tables of this size are being sealed, until end is called.
func (m *pileMemory) beginSealing(bytes int64) (end func()) {
	if bytes == 0 {
		return func() {}
	}
	sealing := &pileSealing{time.Now(), bytes}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.sealings = append(m.sealings, sealing)
	return func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.sealings = slices.DeleteFunc(m.sealings, func(s *pileSealing) bool { return s == sealing })
		m.nanosPerByte = max(float64(time.Since(sealing.began))/float64(bytes), 1)
	}
}
