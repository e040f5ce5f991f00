package audit

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/throttle"
)

const (
	// queueLength lets the log stall for 10 s at 100 requests a second without
	// delaying a reply. After that, requests wait, so that no entry is dropped.
	queueLength    = 1024
	maxActionBytes = 200
)

// Log writes the entries of one gateway.
type Log struct {
	queue   chan slog.Record
	drained chan struct{}
	// running is held for reading by each request, and for good by Close.
	running sync.RWMutex
	// unnamed limits the entries of clients that were denied and have no name, so that they cannot fill a disk.
	unnamed *throttle.Limiter
}

// NewLog returns a log that writes to handler, whatever the handler's level. The caller must Close it.
func NewLog(handler slog.Handler) *Log {
	l := &Log{queue: make(chan slog.Record, queueLength), drained: make(chan struct{}), unnamed: throttle.New(2, 20)}
	go func() {
		defer close(l.drained)
		for record := range l.queue {
			_ = handler.Handle(context.Background(), record) // A failure has nowhere to be reported.
		}
	}()
	return l
}

// Close waits for the running requests to end, and writes what is left.
func (l *Log) Close() {
	l.running.Lock()
	close(l.queue)
	<-l.drained
}

// Wrap writes one entry for each request to next.
func (l *Log) Wrap(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !l.running.TryRLock() {
			w.Header().Set("Retry-After", "1")
			http.Error(w, "the gateway is stopping", http.StatusServiceUnavailable)
			return
		}
		defer l.running.RUnlock()
		entry, reply, started := new(Entry), &statusWriter{ResponseWriter: w}, time.Now()
		defer func() { l.write(r, entry, reply.status, started) }()
		next.ServeHTTP(reply, r.WithContext(context.WithValue(r.Context(), entryKey{}, entry)))
	})
}

func (l *Log) write(r *http.Request, entry *Entry, status int, started time.Time) {
	entry.Verdict = cmp.Or(entry.Verdict, entry.verdictOf(status))
	if entry.OnlyIfDenied && entry.Verdict != "denied" {
		return
	}
	if entry.Who == "" && entry.Verdict == "denied" && !l.unnamed.Allow() {
		return
	}
	now := time.Now()
	record := slog.NewRecord(now, slog.LevelInfo, "audit", 0)
	action := clip(strings.TrimPrefix(r.URL.Path, "/api/v1/"), maxActionBytes)
	record.AddAttrs(slog.String("action", action), slog.String("address", r.RemoteAddr))
	entry.addTo(&record)
	record.AddAttrs(slog.Int("status", status), slog.Int64("took_ms", now.Sub(started).Milliseconds()))
	l.queue <- record
}

// statusWriter notes a reply's status, which stays 0 if nothing is sent.
type statusWriter struct {
	http.ResponseWriter
	status int
}

func (w *statusWriter) WriteHeader(status int) {
	w.status = cmp.Or(w.status, status)
	w.ResponseWriter.WriteHeader(status)
}

func (w *statusWriter) Write(p []byte) (int, error) {
	w.status = cmp.Or(w.status, http.StatusOK)
	return w.ResponseWriter.Write(p)
}

// Unwrap lets an http.ResponseController flush, and set deadlines.
func (w *statusWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
