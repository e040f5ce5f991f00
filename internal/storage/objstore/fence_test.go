package objstore

import (
	"crypto/rand"
	"errors"
	"net/http"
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
		fake := &fakeBucket{refusal: func(r *http.Request) int {
			if r.Method == http.MethodDelete && strings.HasSuffix(r.URL.Path, "/a") {
				t.Error("a removal was sent for the name, which the store may carry out late")
			}
			if r.Method == http.MethodPut && r.Header.Get("If-None-Match") == "" {
				return refusal
			}
			return 0
		}}
		if err := upload(t, fake.start(t)); err != nil || !fake.hasSecret() {
			t.Errorf("after %d: %v", refusal, err)
		}
	}
}

func TestAnUploadIsFencedOnlyByAConditionThatTheStoreEnforces(t *testing.T) {
	for name, fake := range map[string]*fakeBucket{"strict": {}, "with versions": {versioning: "Enabled"}, "deaf": {ignoresIfMatch: true}, "lax": {matchesAbsence: true}} {
		enforces := !fake.ignoresIfMatch && !fake.matchesAbsence
		if err := upload(t, fake.start(t)); err != nil || (fake.fenced == 1) != enforces || fake.fenced+fake.unfenced != 1 {
			t.Errorf("%s: got %v; %d uploads were fenced, and %d were not", name, err, fake.fenced, fake.unfenced)
		}
	}
}

func TestNothingIsCreatedInAStoreThatIgnoresIfNoneMatch(t *testing.T) {
	fake := &fakeBucket{ignoresIfNoneMatch: true}
	store := fake.start(t)
	for _, err := range []error{store.Create(t.Context(), "b", []byte(secret)), upload(t, store)} {
		if !errors.Is(err, ErrOverwrites) || fake.hasSecret() {
			t.Errorf("got %v, and the bucket has %v", err, fake.versions)
		}
	}
}

func TestAStoreThatIgnoresRangeGivesNoWrongBytes(t *testing.T) {
	store := new(fakeBucket).start(t)
	if err := upload(t, store); err != nil {
		t.Fatal(err)
	}
	if data, err := store.Read(t.Context(), "a", 2, 3); err == nil || errors.Is(err, ErrShort) {
		t.Errorf("got %q, %v", data, err)
	}
}

// refusingStore answers a write with the status that refusal gives, unless that is 0.
type refusingStore struct {
	Store
	*fakeBucket
}

func newRefusingStore(t *testing.T, refusal func(hasIfMatch bool) int) refusingStore {
	fake := &fakeBucket{refusal: func(r *http.Request) int {
		if r.Method != http.MethodPut {
			return 0
		}
		return refusal(r.Header.Get("If-Match") != "")
	}}
	return refusingStore{fake.start(t), fake}
}

// upload uses a new name each time.
func (s refusingStore) upload(t *testing.T) error {
	return s.CreateFenced(t.Context(), rand.Text(), []byte(secret), func() error { return nil })
}

func upload(t *testing.T, s Store) error {
	return s.CreateFenced(t.Context(), "a", []byte(secret), func() error { return nil })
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
		if err := store.upload(t); (err != nil) != forbids || store.unfenced > 0 {
			t.Fatalf("upload %d: got %v, and %d were not fenced", i, err, store.unfenced)
		}
	}
}

func TestNoRunOfRefusedWritesEndsFencing(t *testing.T) {
	for _, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusMethodNotAllowed} {
		for first := range int32(9) {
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
				if fenced, unfenced := store.fenced, store.unfenced; fenced == 0 || unfenced > 0 {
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
	if store.fenced != 1 {
		t.Error("the last upload had no If-Match")
	}
}
