package objstore

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAnUploadToADirectoryEndsWithItsPlaceholder(t *testing.T) {
	ctx, store := t.Context(), Directory(t.TempDir())
	err := store.CreateFenced(ctx, "a/b", []byte("hunter2"), func() error {
		names, err := ListWithUnfinished(ctx, store, "a")
		return errors.Join(err, store.Remove(ctx, "a/"+names[0]))
	})
	if left, _ := ListWithUnfinished(ctx, store, "a"); !errors.Is(err, ErrFenced) || len(left) > 0 {
		t.Errorf("got %v, and %q are left", err, left)
	}
}

func TestAStoreThatRefusesIfMatchStillTakesUploads(t *testing.T) {
	for _, refusal := range []int{http.StatusNotImplemented, http.StatusPreconditionFailed, http.StatusForbidden, http.StatusBadRequest} {
		var filled atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			w.Header().Set("ETag", `"tag"`)
			w.Header().Set("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT")
			if r.Method == http.MethodDelete {
				if strings.HasSuffix(r.URL.Path, "/a") {
					t.Error("a removal was sent for the name, which the store may carry out late")
				}
				w.WriteHeader(http.StatusNoContent)
			} else if r.ContentLength < 0 {
				w.WriteHeader(http.StatusLengthRequired)
			} else if r.Method == http.MethodPut && r.Header.Get("If-None-Match") == "" {
				w.WriteHeader(refusal)
			} else if strings.Contains(string(body), "hunter2") {
				filled.Store(true)
			}
		}))
		t.Cleanup(server.Close)
		if err := openAt(t, server.URL).CreateFenced(t.Context(), "a", []byte("hunter2"), func() error { return nil }); err != nil || !filled.Load() {
			t.Errorf("after %d: %v", refusal, err)
		}
	}
}

func TestUploadsAreFencedAgainAfterAPassingRefusal(t *testing.T) {
	var refused, fenced atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("ETag", `"tag"`)
		w.Header().Set("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT")
		switch conditional := r.Header.Get("If-Match") != ""; {
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		case conditional && !refused.Swap(true):
			w.WriteHeader(http.StatusForbidden)
		case conditional && strings.HasSuffix(r.URL.Path, "/b"):
			fenced.Store(true)
		}
	}))
	t.Cleanup(server.Close)
	store := openAt(t, server.URL)
	for _, name := range []string{"a", "b"} {
		if err := store.CreateFenced(t.Context(), name, []byte("hunter2"), func() error { return nil }); err != nil {
			t.Fatal(err)
		}
	}
	if !fenced.Load() {
		t.Error("the second upload had no If-Match")
	}
}
