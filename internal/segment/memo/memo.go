// Package memo remembers what searches found in blocks. In an outage many
// people ask the same thing, again and again, and a block never changes.
package memo

import (
	"sync"

	"github.com/zeebo/xxh3"
)

// Key is a hash of the whole question, or else a small number in Lo alone.
type Key = xxh3.Uint128

const (
	// entryBytes is about what an entry costs beside its value.
	entryBytes = 96
	// maxBytes keeps a count with many values from pushing out all the others.
	maxBytes = 64<<10 + 1024
)

// Memo holds answers of up to Limit bytes in all. It keeps two generations: an
// answer that is not asked for while one fills goes with the one before. A nil
// Memo holds nothing.
type Memo struct {
	Limit int
	// OnGrow, if set, hears of each rise in the most that the Memo has held.
	OnGrow func(bytes int)

	mu                              sync.Mutex
	young, old                      map[Key]entry
	youngBytes, oldBytes, mostBytes int
}

type entry struct {
	value any
	bytes int
}

// Get returns an answer, which the caller must not change, or nil.
func (m *Memo) Get(key Key) any {
	if m == nil {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	e, ok := m.young[key]
	if !ok {
		if e, ok = m.old[key]; ok {
			m.add(key, e)
		}
	}
	return e.value
}

// Takes reports whether Put would keep an answer of this size.
func (m *Memo) Takes(bytes int) bool { return m != nil && bytes <= min(m.Limit/4, maxBytes) }

// Put keeps an answer, unless it is too large.
func (m *Memo) Put(key Key, value any, bytes int) {
	if m.Takes(bytes) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.add(key, entry{value, bytes + entryBytes})
	}
}

func (m *Memo) add(key Key, e entry) {
	if m.young == nil || m.youngBytes+e.bytes > m.Limit/2 {
		m.young, m.old, m.youngBytes, m.oldBytes = map[Key]entry{}, m.young, 0, m.youngBytes
	}
	m.young[key] = e
	m.youngBytes += e.bytes
	if grown := m.youngBytes + m.oldBytes - m.mostBytes; grown > 0 && m.OnGrow != nil {
		m.mostBytes += grown
		m.OnGrow(grown)
	}
}
