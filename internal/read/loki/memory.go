package loki

import (
	"cmp"
	"fmt"
	"sync"

	"github.com/shardlight/shardlight/internal/read/search"
)

// lease is some of the search memory that a request has outside its calls.
type lease struct {
	// what names its use, unless that is the answer.
	what  string
	held  *search.Held
	bytes int
}

func (l *lease) take(r *request, bytes int) error {
	// Its own search may have three fifths, and a request must not be busy by itself.
	if most := r.searches.MemoryBytes() / 5; l.bytes+bytes > most {
		return fmt.Errorf("%s takes over %d MiB: use a smaller limit, fewer labels or a longer step", cmp.Or(l.what, "the answer"), most>>20)
	}
	if l.held == nil {
		l.held = r.searches.Hold(r.Context())
	}
	if !l.held.Take(bytes) {
		return search.ErrBusy
	}
	l.bytes += bytes
	return nil
}

func (l *lease) release() {
	if l.held != nil {
		l.held.Release()
	}
	l.held, l.bytes = nil, 0
}

// hold takes some bytes until the request ends, since a reply is held whole after its calls have given back theirs.
func (r *request) hold(bytes int) error { return r.held.take(r, bytes) }

func (r *request) release() {
	r.held.release()
	for _, b := range r.buffers {
		buffers.Put(b)
	}
	r.buffers = nil
}

// bufferBytes holds Grafana's usual thousand lines. A page of lines needs maxBuffers: by entry, and by stream.
const bufferBytes, maxBuffers = 2 << 20, 2

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// buffer returns room for at least so many bytes, which is good until release. Fresh memory for each page would take a fifth of the gateway's time.
func (r *request) buffer(bytes int) []byte {
	if bytes < bufferBytes/16 || bytes > bufferBytes || len(r.buffers) == maxBuffers || !r.hasSpareMemory() || r.hold(bufferBytes) != nil {
		return make([]byte, 0, bytes)
	}
	b := buffers.Get().(*[bufferBytes]byte)
	r.buffers = append(r.buffers, b)
	return b[:0]
}

func (r *request) hasSpareMemory() bool {
	const leastBytes = 128 << 20
	load := r.searches.Load()
	return load.MemoryLimit-load.MemoryBytes > max(load.MemoryLimit/2, leastBytes)
}
