// Package bounded has a cache for values that can be worked out again.
package bounded

import "sync"

// Map forgets all its entries when it is full, so it keeps no record of their use.
// It is safe for concurrent use, and its zero value is empty.
type Map[K comparable, V any] struct {
	mu      sync.Mutex
	entries map[K]V
}

// Get returns a key's value, or the zero value.
func (m *Map[K, V]) Get(key K) V {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.entries[key]
}

// Update stores and returns what change makes of a key's value, which is zero for a new key.
// A new key that finds limit entries replaces them all. The Map is locked while change runs.
func (m *Map[K, V]) Update(key K, limit int, change func(V) V) V {
	m.mu.Lock()
	defer m.mu.Unlock()
	value, known := m.entries[key]
	if m.entries == nil || !known && len(m.entries) >= limit {
		m.entries = map[K]V{}
	}
	value = change(value)
	m.entries[key] = value
	return value
}
