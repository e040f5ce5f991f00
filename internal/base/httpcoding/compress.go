package httpcoding

import (
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/semaphore"
)

const (
	// minBytes is about one packet, which compression could not make cheaper.
	minBytes = 1024
	// windowBytes keeps a zstd encoder under 1 MiB, like a gzip one. Four times as much would save under a tenth of the bytes.
	windowBytes = 256 << 10
	// So many bulk replies at once are each compressed on bulkCores, with about 16 MiB. Further ones get one core.
	bulkAtOnce, bulkCores = 2, 4
)

type encoder interface {
	io.WriteCloser
	Flush() error
	Reset(io.Writer)
}

// The constructors fail only on a bad option.
var encoders = map[string]*sync.Pool{
	Zstd: {New: func() any { return newZstd(1) }},
	gzipName: {New: func() any {
		e, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
		return e
	}},
}

func newZstd(cores int) *zstd.Encoder {
	e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(cores),
		zstd.WithConcurrentBlocks(cores > 1), zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true))
	return e
}

// ExpectBulk says, before a reply's first write, that it may be long enough to be worth compressing on several cores.
// Several MiB of it can then be held back until the next flush.
func ExpectBulk(w http.ResponseWriter) {
	if compressing := find(w); compressing != nil {
		compressing.bulk = true
	}
}

// Accepted reports whether the client of a reply has asked for it to be compressed.
func Accepted(w http.ResponseWriter) bool { return find(w) != nil }

func find(w http.ResponseWriter) *responseWriter {
	switch w := w.(type) {
	case *responseWriter:
		return w
	case interface{ Unwrap() http.ResponseWriter }:
		return find(w.Unwrap())
	}
	return nil
}

// Compress compresses next's successful replies for the clients that accept that.
// Each holds about 1 MiB from its first byte to its end, so while atOnce of them are open, further replies go uncompressed.
func Compress(next http.Handler, atOnce int64) http.Handler {
	slots, bulkSlots := semaphore.NewWeighted(atOnce), semaphore.NewWeighted(bulkAtOnce)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Add("Vary", "Accept-Encoding")
		if coding := choose(r); coding != identity && r.Method != http.MethodHead && r.Header.Get("Upgrade") == "" {
			compressing := &responseWriter{ResponseWriter: w, coding: coding, slots: slots, bulkSlots: bulkSlots}
			defer compressing.close()
			w = compressing
		}
		next.ServeHTTP(w, r)
	})
}

// responseWriter decides whether to compress once the header is known.
type responseWriter struct {
	http.ResponseWriter
	coding           string
	slots, bulkSlots *semaphore.Weighted
	bulk             bool
	decided          bool
	encoder          encoder    // nil if the reply is not compressed
	pool             *sync.Pool // nil for a bulk encoder, which is too large to keep
}

func (w *responseWriter) decide(status int) {
	if w.decided {
		return
	}
	w.decided = true
	header := w.Header()
	if size, err := strconv.Atoi(header.Get("Content-Length")); err == nil && size < minBytes {
		return
	}
	if status != http.StatusOK || header.Get("Content-Type") == "" || header.Get("Content-Encoding") != "" || !w.slots.TryAcquire(1) {
		return
	}
	header.Del("Content-Length")
	header.Set("Content-Encoding", w.coding)
	if w.bulk && w.coding == Zstd && w.bulkSlots.TryAcquire(1) {
		w.encoder = newZstd(bulkCores)
	} else {
		w.pool = encoders[w.coding]
		w.encoder = w.pool.Get().(encoder)
	}
	w.encoder.Reset(w.ResponseWriter)
}

func (w *responseWriter) WriteHeader(status int) {
	w.decide(status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *responseWriter) Write(p []byte) (int, error) {
	w.decide(http.StatusOK)
	if w.encoder == nil {
		return w.ResponseWriter.Write(p)
	}
	return w.encoder.Write(p)
}

// FlushError is for an http.ResponseController.
func (w *responseWriter) FlushError() error {
	w.decide(http.StatusOK)
	if w.encoder != nil {
		if err := w.encoder.Flush(); err != nil {
			return err
		}
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// Unwrap lets an http.ResponseController set deadlines.
func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *responseWriter) close() {
	if w.encoder == nil {
		return
	}
	_ = w.encoder.Close() // The client may be gone.
	w.encoder.Reset(io.Discard)
	if w.pool != nil {
		w.pool.Put(w.encoder)
	} else {
		w.bulkSlots.Release(1)
	}
	w.slots.Release(1)
}
