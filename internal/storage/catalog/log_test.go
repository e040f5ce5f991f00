package catalog

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
)

// A replica that has seen a segment as hot would replace it by a hot one, which no search reads.
func TestASegmentThatHasJustBecomeColdIsNotRemoved(t *testing.T) {
	others := []Change{{}, {Cold: []string{"other"}}, {Vote: &Vote{Segment: "other", Node: "n1"}}}
	for _, before := range others {
		for _, after := range others {
			store := objtest.Store{Objects: new(objtest.Objects)}
			evicting, rewriting := NewLog(store, 0, 1), NewLog(store, 0, 1)
			commit := func(changes ...Change) {
				for _, change := range changes {
					if err := evicting.Commit(t.Context(), change); err != nil {
						t.Fatal(err)
					}
				}
			}
			commit(Change{Add: []*Segment{{Name: "old"}, {Name: "other"}}}, before)
			if err := rewriting.Follow(t.Context()); err != nil {
				t.Fatal(err)
			}
			commit(Change{Cold: []string{"old"}}, after)

			err := rewriting.Commit(t.Context(), Change{Remove: []string{"old"}, Add: []*Segment{{Name: "new"}}})
			if !errors.Is(err, ErrOvertaken) || !slices.ContainsFunc(rewriting.Segments, func(s *Segment) bool { return s.Name == "old" }) {
				t.Errorf("between %+v and %+v, the removal gives %v", before, after, err)
			}
		}
	}
}

type unsynced struct{ objtest.Store }

func (unsynced) Settle(context.Context, string) error { return errors.New("the sync failed") }

func TestACommitCountsOnlyOnceItIsDurable(t *testing.T) {
	store := objtest.Store{Objects: new(objtest.Objects)}
	if err := NewLog(store, 0, 1).Commit(t.Context(), Change{}); err != nil {
		t.Fatal(err)
	}
	if log := NewLog(unsynced{store}, 0, 1); log.Follow(t.Context()) == nil || log.Version != 0 {
		t.Errorf("a reader has come to version %d", log.Version)
	}
}
