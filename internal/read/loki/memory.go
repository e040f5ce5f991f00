package loki

import (
	"fmt"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/read/search"
)

// A reply is held whole, after its calls have given back their memory. One request may hold maxRequestBytes, and all of a gateway's maxHeldBytes.
const maxRequestBytes, maxHeldBytes = 64 << 20, 128 << 20

var errTooLarge = fmt.Errorf("the answer takes over %d MiB: use a smaller limit, fewer labels or a longer step", maxRequestBytes>>20)

// memory counts the bytes that requests hold.
type memory = atomic.Int64

// hold counts some bytes until the request ends. It fails if they are too many.
func (r *request) hold(bytes int) error {
	r.held += int64(bytes)
	switch all := r.memory.Add(int64(bytes)); {
	case r.held > maxRequestBytes:
		return errTooLarge
	case all > maxHeldBytes:
		return search.ErrBusy
	}
	return nil
}

func (r *request) release() {
	r.memory.Add(-r.held)
	r.held = 0
}
