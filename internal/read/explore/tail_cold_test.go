package explore

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// evict removes a replica's batches that are older than hot.
func (w *world) evict(r *fakeReplica, hot time.Duration) {
	boundary := &line.Boundary{Before: line.Horizons{{Arrival: w.now.Add(-hot).UnixNano()}}}
	for range 2 { // The first pass seals them.
		w.check(r.Evictions(w.now.UnixNano(), map[line.Dataset]time.Duration{0: hot}, r.End(), func(e store.Eviction) error {
			_, err := r.Evict(e, boundary)
			return err
		}))
		_, err := r.Step()
		w.check(err)
	}
}

// Replicas drop a cold batch at different times, so a repair can bring it back to the end of a log.
func TestTailDoesNotShowColdLinesThatARepairBringsBack(t *testing.T) {
	for name, hotBatches := range map[string]int{"a busy shard": 3, "a shard with only cold lines": 0} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			read, late, refilled := w.shards[0][0], w.shards[0][1], w.shards[0][2]
			old := w.write(w.batch("error", 0), read, late)
			w.pullAll(read, late)
			w.now = w.now.Add(2 * time.Hour)
			w.evict(read, time.Hour)
			for range hotBatches {
				w.write(w.batch("fine", 0), read, late)
			}
			w.drain(0, read)

			w.now = w.now.Add(time.Second)
			w.pull(refilled, late)
			w.pull(read, refilled)
			if again, _ := read.Lookup(old.BatchRef); again.Pos != read.End() || again.Pos == 1 {
				t.Fatalf("the cold batch is at %d of %d", again.Pos, read.End())
			}
			backfilled := w.write(w.batch("error", 3*time.Hour), read)
			w.drain(0, read)
			if w.shown[old.ID] || !w.shown[backfilled.ID] {
				t.Errorf("shown: the batch from before the tail %v, the one that has just arrived %v", w.shown[old.ID], w.shown[backfilled.ID])
			}
			if len(w.gaps) == 0 {
				t.Error("the tail left a batch out, and announced no gap")
			}
		})
	}
}

// A sender in the wrong zone leaves the tail a span of forgotten timestamps, through which the present then passes.
// Its batches may have expired by then, but they cannot be cold.
func TestAClockThatIsAheadByMoreThanHotAffectsNoOthers(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	w.drain(1, w.shards[1][0])
	first := w.write(w.batch("error", -3*time.Hour), a)
	w.write(w.batch("error", -4*time.Hour), a)
	w.drain(0, a)
	w.forgetAll()
	w.now = w.now.Add(2 * time.Hour)
	w.write(w.batch("fine", 0), a)
	w.pullAll(w.shards[0][:]...)
	w.now = w.now.Add(time.Hour)
	w.drain(0, a)
	for _, r := range w.shards[0] {
		w.evict(r, time.Hour/2)
	}

	w.write(w.batch("error", 0), a)
	w.drain(0, a)
	w.divert(w.batch("error", 0))
	w.expect(4)

	w.now = w.now.Add(2 * time.Hour)
	w.drain(0, a)
	w.evict(a, time.Hour/2)
	w.retry(first, a)
	w.drain(0, a)
	w.expect(4, gapResent)
}

func TestAnotherDatasetsExpiryMakesATailSkipNothing(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	for range 2 {
		w.now = w.now.Add(time.Minute)
		w.write(w.batch("error", 0), a)
		w.drain(0, a)
	}
	shownUntil := w.now
	w.forgetAll()
	w.now = w.now.Add(time.Minute)
	w.drain(0, a)
	a.Expire(0, line.Horizon{Dataset: line.DatasetNamed("debug"), Arrival: shownUntil.UnixNano()})
	w.write(w.batch("error", w.now.Sub(shownUntil)+30*time.Second), a)
	w.drain(0, a)
	w.expect(3)
}

func TestABusyTailShowsALineThatIsLaterThanHot(t *testing.T) { showsALineThatIsLaterThanHot(t, true) }

func TestAResumedBusyTailShowsALineThatIsLaterThanHot(t *testing.T) {
	known.Bug(t, "bug-busy-tail-skips-late-lines.md", func(t *testing.T) { showsALineThatIsLaterThanHot(t, false) })
}

func showsALineThatIsLaterThanHot(t *testing.T, connected bool) {
	w := newWorld(t)
	w.connected = connected
	a := w.shards[0][0]
	w.drain(0, a)
	for range 2 {
		w.now = w.now.Add(time.Minute)
		w.write(w.batch("error", 0), w.shards[0][:]...)
		w.drain(0, a)
	}
	w.forgetAll()
	w.now = w.now.Add(time.Minute)
	w.drain(0, a)
	for _, r := range w.shards[0] {
		w.evict(r, 12*time.Second)
	}
	w.write(w.batch("error", 90*time.Second), w.shards[0][:]...)
	w.drain(0, a)
	w.expect(3)
}

// The horizon of a dataset that has just been removed lies ahead.
func TestTheRemovalOfADatasetIsAGapOnlyForATailThatIsBehind(t *testing.T) {
	for behind, gaps := range map[time.Duration][]string{500 * time.Millisecond: nil, time.Minute: {gapAway}} {
		w := newWorld(t)
		a := w.shards[0][0]
		w.drain(0, a)
		w.now = w.now.Add(behind)
		a.Expire(0, line.Horizon{Dataset: line.DatasetNamed("debug"), Arrival: w.now.Add(10 * time.Second).UnixNano()})
		removal := w.now.Add(10 * time.Second).UnixMilli()
		for range 40 {
			w.write(w.batch("error", 0), a)
			w.drain(0, a)
			w.now, w.removals = w.now.Add(500*time.Millisecond), []int64{removal} // The gateway hears of it after the node.
		}
		w.expect(40, gaps...)
	}
}

// A line may have come just after the tail's last poll, whatever horizon that poll had.
func TestAHorizonJustPastTheLastPollIsAGap(t *testing.T) {
	const polled = int64(1.8e12) + 300
	for _, before := range []int64{0, polled + 10_000} {
		s := shardProgress{caughtUp: polled/1000 - 1}
		first := s.catchUp(&msg.Tailed{Horizon: msg.LogHorizon{Arrival: before}}, polled, nil)
		if next := s.catchUp(&msg.Tailed{Horizon: msg.LogHorizon{Arrival: polled + 100}}, polled+3000, nil); first != "" || next != gapAway {
			t.Errorf("after the horizon %d, the gaps are %q and %q", before, first, next)
		}
	}
}
