package search

import (
	"context"

	"github.com/shardlight/shardlight/internal/read/admit"
)

// Held is search memory that outlasts a call, such as a reply that is made whole before it is sent.
// It counts against its caller's part of the pool, and is for one goroutine.
type Held struct {
	admit.Lease
	admission *admission
	caller    string
}

// Hold returns a Held with no bytes yet, which must be released.
func (s *Service) Hold(ctx context.Context) *Held {
	h := &Held{admission: s.admission, caller: s.config.Caller(ctx)}
	s.admission.apply(func(admit.Time) { h.Lease = s.admission.controller.Hold(h.caller) })
	return h
}

// Release gives back all the memory.
func (h *Held) Release() {
	h.admission.apply(func(now admit.Time) { h.admission.controller.Release(now, h.caller, &h.Lease) })
}

// MemoryBytes returns the size of the pool.
func (s *Service) MemoryBytes() int { return s.config.MemoryBytes }
