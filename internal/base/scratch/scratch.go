// Package scratch reuses large buffers, to spare the collector.
package scratch

import (
	"sync"
	"weak"
)

// Pool is for items that few goroutines use at a time, and keeps each within
// reach of them all. In a sync.Pool the last one put is private to its processor,
// so a lone goroutine that moves between processors makes megabytes anew each
// time. The zero value is ready to use.
type Pool[T any] struct {
	mu   sync.Mutex
	free []weak.Pointer[T]
	// keep is never read. It holds the items until they have lain unused for two
	// collections.
	keep sync.Pool
}

// Get returns the item that was put last, or a zero one.
func (p *Pool[T]) Get() *T {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.free) > 0 {
		item := p.free[len(p.free)-1].Value()
		p.free = p.free[:len(p.free)-1]
		if item != nil {
			return item
		}
	}
	return new(T)
}

// Put offers an item for reuse.
func (p *Pool[T]) Put(item *T) {
	p.keep.Put(item)
	p.mu.Lock()
	defer p.mu.Unlock()
	p.free = append(p.free, weak.Make(item))
}
