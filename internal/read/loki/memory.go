package loki

import (
	"fmt"
	"sync"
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
	for _, b := range r.buffers {
		buffers.Put(b)
	}
	r.buffers = nil
}

// bufferBytes holds Grafana's usual thousand lines. A page of lines needs maxBuffers: as it came, by entry, and by stream.
const bufferBytes, maxBuffers = 2 << 20, 3

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// buffer returns room for at least so many bytes, which is good until release. Fresh memory for each page would take a fifth of the gateway's time.
func (r *request) buffer(bytes int) []byte {
	if bytes < bufferBytes/16 || bytes > bufferBytes || len(r.buffers) == maxBuffers || r.memory.Load() > maxHeldBytes/2 {
		return make([]byte, 0, bytes)
	}
	_ = r.hold(bufferBytes) // There is room.
	b := buffers.Get().(*[bufferBytes]byte)
	r.buffers = append(r.buffers, b)
	return b[:0]
}
