package audit

import (
	"bytes"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
)

func TestOnlyStrangersAreLeftOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var out bytes.Buffer
		log := NewLog(slog.NewJSONHandler(&out, nil))
		handler := log.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			EntryOf(r.Context()).Who = r.URL.RawQuery
			w.WriteHeader(http.StatusForbidden)
		}))
		for range 2 * queueLength {
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/?ana", nil))
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil))
		}
		log.Close()
		named := strings.Count(out.String(), `"who":"ana"`)
		unnamed := strings.Count(out.String(), "\n") - named
		if named != 2*queueLength || unnamed != 20 {
			t.Errorf("%d named entries, and %d of unnamed", named, unnamed)
		}
	})
}

func TestTheLargestEntryFitsInTheJournal(t *testing.T) {
	var out bytes.Buffer
	long := strings.Repeat("\x01", 1<<20)
	log := NewLog(slog.NewJSONHandler(&out, nil))
	log.Wrap(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		*EntryOf(r.Context()) = Entry{Query: long, Request: long}
	})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
	log.Close()
	if out.Len() > 48<<10 || strings.Count(out.String(), "…") != 2 {
		t.Errorf("%d bytes: %.200s", out.Len(), &out)
	}
}

func BenchmarkEntry(b *testing.B) {
	log := NewLog(slog.NewJSONHandler(io.Discard, nil))
	defer log.Close()
	handler := log.Wrap(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		*EntryOf(r.Context()) = Entry{Who: "ana", TokenID: "abcdefgh2345", Query: "level:error 88-4123", Request: "newest=500", Verdict: "complete", Lines: 500}
	}))
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/api/v1/search", nil)
	for b.Loop() {
		handler.ServeHTTP(w, r)
	}
}

func TestAStoppingGatewaySaysWhenToRetry(t *testing.T) {
	log, w := NewLog(slog.DiscardHandler), httptest.NewRecorder()
	log.Close()
	log.Wrap(http.NotFoundHandler()).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
	if w.Code != http.StatusServiceUnavailable || w.Header().Get("Retry-After") == "" {
		t.Errorf("%d, with the headers %v", w.Code, w.Header())
	}
}
