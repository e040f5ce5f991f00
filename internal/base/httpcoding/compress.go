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
)

type encoder interface {
	io.WriteCloser
	Flush() error
	Reset(io.Writer)
}

// The constructors fail only on a bad option.
var encoders = map[string]*sync.Pool{
	Zstd: {New: func() any {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
			zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true))
		return e
	}},
	gzipName: {New: func() any {
		e, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed)
		return e
	}},
}

// Compress compresses next's successful replies for the clients that accept that.
// Each holds about 1 MiB from its first byte to its end, so while atOnce of them are open, further replies go uncompressed.
func Compress(next http.Handler, atOnce int64) http.Handler {
	slots := semaphore.NewWeighted(atOnce)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Add("Vary", "Accept-Encoding")
		if coding := choose(r); coding != identity && r.Method != http.MethodHead && r.Header.Get("Upgrade") == "" {
			compressing := &responseWriter{ResponseWriter: w, coding: coding, slots: slots}
			defer compressing.close()
			w = compressing
		}
		next.ServeHTTP(w, r)
	})
}

// responseWriter decides whether to compress once the header is known.
type responseWriter struct {
	http.ResponseWriter
	coding  string
	slots   *semaphore.Weighted
	decided bool
	encoder encoder // nil if the reply is not compressed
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
	w.encoder = encoders[w.coding].Get().(encoder)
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
	encoders[w.coding].Put(w.encoder)
	w.slots.Release(1)
}
