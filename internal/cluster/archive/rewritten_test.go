package archive

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// countAll counts a replica's lines, in a new snapshot.
func (r *testReplica) countAll() (lines int, err error) {
	snap, err := r.store.Snapshot()
	if err != nil {
		return 0, err
	}
	defer snap.Release()
	scan := snap.Scan(segment.NewPlan(syntax.MustParse("*").Plan), segment.Range{After: line.MinKey, Before: line.MaxKey}, true)
	defer scan.Close()
	for step := segment.Advanced; step != segment.Done && err == nil; {
		if step, err = scan.Next(); step == segment.Found {
			lines++
		}
	}
	return lines, err
}

// TestASearchThatMeetsARewriteOfTheArchiveIsRetried in package search has the gateway's part.
func TestASearchWhoseSegmentIsRewrittenIsToldToTryAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		r := w.replicas[2]
		w.archiveEach("hunter2", "other")
		for range 4 {
			pass(testHot)
			w.settle(r)
		}
		r.start() // That empties its cache.
		pass(time.Minute)

		var held atomic.Bool
		release, outcome := make(chan struct{}), make(chan error)
		r.trouble.Store(new(func(verb, name string) objtest.Outcome {
			if verb == "read" && strings.Contains(name, "/segments/") {
				held.Store(true)
				<-release
			}
			return objtest.Works
		}))
		go func() {
			_, err := r.countAll()
			outcome <- err
		}()
		pass(0)
		wasHeld := held.Load()
		w.deleteEverywhere("hunter2")
		for w.segmentsWith("hunter2") > 0 {
			pass(time.Second)
		}
		close(release)

		err := <-outcome
		if failure, _ := errors.AsType[*cold.Error](err); !wasHeld || failure == nil || !errors.Is(failure.Err, cold.ErrOutOfDate) || failure.Segment != "" {
			w.t.Errorf("a download was held: %v. The search gives %v", wasHeld, err)
		}
		if lines, err := r.countAll(); lines != 3 || err != nil {
			w.t.Errorf("the next try finds %d lines of 3: %v", lines, err)
		}
	}, withHot("default")...)
}
