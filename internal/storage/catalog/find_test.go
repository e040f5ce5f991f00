package catalog

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

func randomChange(r *rand.Rand, l *Log) (c Change) {
	switch kind := r.IntN(10); {
	case kind == 0 && len(l.Segments) > 0:
		c.Remove = []string{l.Segments[r.IntN(len(l.Segments))].Name}
	case kind <= 2 && len(l.Indexes) > 3:
		merged := &Index{Name: l.NewName()}
		for _, x := range l.Indexes[r.IntN(len(l.Indexes)-3):][:3] {
			c.RemoveIndexes, merged.Segments = append(c.RemoveIndexes, x.Name), slices.Concat(merged.Segments, x.Segments)
		}
		c.AddIndexes = []*Index{merged}[:r.IntN(2)]
	default:
		for range 1 + r.IntN(2) {
			at := int64(l.Version) * int64(time.Hour)
			s := &Segment{Name: l.NewName(), Spans: []table.Span{{First: at, Last: at + r.Int64N(int64(2*time.Hour))}}}
			if ahead := at + int64(time.Hour)*(3+r.Int64N(900)); r.IntN(10) == 0 {
				s.Spans = append(s.Spans, table.Span{First: ahead, Last: ahead})
			}
			c.Add, c.AddIndexes = append(c.Add, s), append(c.AddIndexes, &Index{Name: s.Name, Segments: []string{s.Name}})
		}
	}
	return c
}

func commitAtRandom(t *testing.T, r *rand.Rand, l *Log, commits int) {
	for range commits {
		if err := l.Commit(t.Context(), randomChange(r, l)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestLookUpsAgreeWithAWalk(t *testing.T) {
	r, store := rand.New(rand.NewPCG(1, 2)), objtest.Store{Objects: new(objtest.Objects)}
	writer := NewLog(store, 0, 1)
	var states []*State
	for range 9 {
		commitAtRandom(t, r, writer, 100)
		reader := NewLog(store, 0, 1)
		if err := reader.Follow(t.Context()); err != nil || reader.Version != writer.Version || len(reader.Segments) != len(writer.Segments) {
			t.Fatalf("a reader got to version %d of %d: %v", reader.Version, writer.Version, err)
		}
		states = append(states, writer.State, reader.State)
	}
	for _, state := range states {
		indexOf := map[string]*Index{}
		for _, x := range state.Indexes {
			for _, name := range x.Segments {
				indexOf[name] = x
			}
		}
		for _, s := range state.Segments {
			if state.Find(s.Name) != s || state.Find(s.Name+"x") != nil || s.Index() != indexOf[s.Name] {
				t.Fatalf("version %d is wrong about %s", state.Version, s.Name)
			}
		}
		for range 200 {
			first := r.Int64N(int64(1800 * time.Hour))
			last := first + r.Int64N(int64(5*time.Hour))
			want := slices.DeleteFunc(slices.Clone(state.Segments), func(s *Segment) bool { return !s.Overlaps(first, last) })
			if got := slices.Collect(state.During(first, last)); !slices.Equal(got, want) {
				t.Fatalf("version %d gives %d segments of %d", state.Version, len(got), len(want))
			}
		}
	}
}

func TestANewReaderNeedsFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commits = 3*snapshotEvery - 1
		store := objtest.Store{Objects: new(objtest.Objects)}
		commitAtRandom(t, rand.New(rand.NewPCG(3, 4)), NewLog(store, 0, 1), commits)
		for _, mishap := range []objtest.Outcome{objtest.Works, objtest.Fails, objtest.Garbles} {
			var happened atomic.Bool
			store.Before = func(verb, name string) objtest.Outcome {
				sleep.For(t.Context(), time.Second)
				if verb == "read" && strings.Contains(name, "snapshots") && !happened.Swap(true) {
					return mishap
				}
				return objtest.Works
			}
			began, reader := time.Now(), NewLog(store, 0, 1)
			err := reader.Follow(t.Context())
			if err != nil {
				err = reader.Follow(t.Context())
			}
			if trips := int(time.Since(began) / time.Second); err != nil || reader.Version != commits || trips > 20 {
				t.Errorf("with outcome %d for the snapshot, version %d took %d round trips: %v", mishap, reader.Version, trips, err)
			}
		}
	})
}
