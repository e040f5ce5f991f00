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

// refusingStore answers a write with the status that refusal gives, unless that is 0. It counts the uploads that it takes.
type refusingStore struct {
	Store
	fenced, unfenced atomic.Int32
}

func newRefusingStore(t *testing.T, refusal func(hasIfMatch bool) int) *refusingStore {
	t.Helper()
	s := new(refusingStore)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		w.Header().Set("ETag", `"tag"`)
		w.Header().Set("Last-Modified", "Sat, 09 Jan 2027 00:00:00 GMT")
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusNoContent)
		}
		if r.Method != http.MethodPut {
			return
		}
		hasIfMatch, hasText := r.Header.Get("If-Match") != "", strings.Contains(string(body), "hunter2")
		switch status := refusal(hasIfMatch); {
		case status != 0:
			w.WriteHeader(status)
		case hasText && hasIfMatch:
			s.fenced.Add(1)
		case hasText:
			s.unfenced.Add(1)
		}
	}))
	t.Cleanup(server.Close)
	s.Store = openAt(t, server.URL)
	return s
}

func (s *refusingStore) upload(t *testing.T) error {
	t.Helper()
	return s.CreateFenced(t.Context(), "a", []byte("hunter2"), func() error { return nil })
}

func TestUploadsWaitWhileIfMatchIsForbidden(t *testing.T) {
	var forbidden atomic.Bool
	store := newRefusingStore(t, func(hasIfMatch bool) int {
		if hasIfMatch && forbidden.Load() {
			return http.StatusForbidden
		}
		return 0
	})
	for i, forbids := range []bool{true, true, true, true, false, true, true, true, true, false} {
		forbidden.Store(forbids)
		if err := store.upload(t); (err != nil) != forbids || store.unfenced.Load() > 0 {
			t.Fatalf("upload %d: got %v, and %d were not fenced", i, err, store.unfenced.Load())
		}
	}
}

func TestNoRunOfRefusedWritesEndsFencing(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed} {
		for first := range int32(5) {
			for length := range int32(5) {
				var writes atomic.Int32
				store := newRefusingStore(t, func(bool) int {
					if n := writes.Add(1) - 1; n >= first && n <= first+length {
						return status
					}
					return 0
				})
				for range length + 2 {
					_ = store.upload(t)
				}
				if fenced, unfenced := store.fenced.Load(), store.unfenced.Load(); fenced == 0 || unfenced > 0 {
					t.Errorf("%d for writes %d to %d: %d uploads were fenced, and %d were not", status, first, first+length, fenced, unfenced)
				}
			}
		}
	}
}

func TestUploadsAreFencedAsSoonAsTheStoreCan(t *testing.T) {
	var able atomic.Bool
	store := newRefusingStore(t, func(hasIfMatch bool) int {
		if hasIfMatch && !able.Load() {
			return http.StatusNotImplemented
		}
		return 0
	})
	for i := range 21 {
		able.Store(i == 20)
		if err := store.upload(t); err != nil {
			t.Fatal(err)
		}
	}
	if store.fenced.Load() != 1 {
		t.Error("the last upload had no If-Match")
	}
}
