package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// handover is a random history of one shard whose lines leave the replicas. Its model is the set of saved batches.
// Stores, archivers and searches are real. Replication is reduced to its promise: a cursor passes a position only with its batch, or the peer's boundary.
type handover struct {
	*trial
	disks   [3]*vfs.Mem
	cursors [3][3]line.Pos // by asker and peer
	// secretOf numbers the delete that takes a batch's first line.
	secretOf map[line.BatchID]int
	// lost has the objects that the store has lost.
	lost map[string][]byte
	// favoured are rolls for act that are common in this history, so that rare actions meet.
	favoured [3]int
	// plan is shared by all searches, so that they meet each other's remembered matches.
	plan                        *segment.Plan
	answered, answeredWithStore int
}

const testHot = 10 * time.Minute

func withHot(names ...string) (change []settings.Entry) {
	for _, name := range names {
		change = append(change, settings.Datasets.Put(name, settings.Dataset{Hot: settings.Retention(testHot)}))
	}
	return change
}

func newHandover(w *world, seed int) *handover {
	h := &handover{
		trial: &trial{world: w, rand: rand.New(rand.NewPCG(uint64(seed), 1)), flushed: map[line.BatchRef]int64{}},
		lost:  map[string][]byte{}, secretOf: map[line.BatchID]int{}, plan: segment.NewPlan(syntax.MustParse("*").Plan),
	}
	oneOfEach := []int{64, 69, 71, 74, 79, 87, 92, 95, 97, 99}
	for i := range h.favoured {
		h.favoured[i] = oneOfEach[h.rand.IntN(len(oneOfEach))]
	}
	for i := range w.replicas {
		h.wipe(i)
	}
	return h
}

// TestHandOver checks that every search either fails for the store's sake, or has each saved line once.
func TestHandOver(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				h := newHandover(w, seed)
				for _, r := range w.replicas[:seed%4] {
					h.trouble(r)
				}
				for range 150 {
					h.act(h.rand.IntN(3))
					pass(time.Duration(h.rand.Int64N(int64(time.Second) << h.rand.IntN(10))))
					h.search(h.rand.IntN(3))
				}
				h.heal()
			}, withHot("default", "second")...)
		})
	}
}

func (h *handover) act(i int) {
	r, other := h.replicas[i], h.replicas[(i+1)%3]
	roll := h.rand.IntN(100)
	if h.rand.IntN(4) == 0 {
		roll = h.favoured[h.rand.IntN(len(h.favoured))]
	}
	h.t.Logf("%v: action %d on replica %d", time.Now().Format(time.TimeOnly), roll, i)
	switch {
	case roll < 55 || len(h.saved) == 0:
		b := h.newBatch(fmt.Sprint("secret", h.secrets, " "), line.DatasetNamed([]string{"default", "default", "second", "kept"}[h.rand.IntN(4)]))
		if h.rand.IntN(8) == 0 { // Its sender's clock is ahead.
			b.MinTime = b.Arrival + int64(time.Minute)<<h.rand.IntN(16)
			b.MaxTime = b.MinTime
			b = withMessage(b, fmt.Sprint("secret", h.secrets, " "))
		}
		h.saved, h.secretOf[b.ID] = append(h.saved, b), h.secrets
		h.save(b, r, other)
	case roll < 70:
		at := h.rand.IntN(len(h.saved))
		again := new(*h.saved[at])
		again.Arrival = time.Now().UnixNano()
		if h.secretOf[again.ID] != h.secrets {
			return
		}
		if roll < 65 {
			h.saved[at] = again
			h.save(again, r, other)
			return
		}
		// Only one replica gets this copy, and uploads it before it dies.
		h.save(again, r)
		_ = r.flush(h.t.Context(), r.store.End()) // It may fail.
		h.replace(i)
	case roll < 72:
		h.loseSegment(r)
	case roll < 75:
		h.putBack()
	case roll < 80:
		h.pull(i, (i+1)%3)
	case roll < 88:
		r.stop()
		<-r.stopped
		h.must(r.store.Close())
		r.store = h.openStore(h.disks[i])
		r.start()
	case roll < 93:
		h.replace(i)
	case roll < 96:
		r.store.Delete(h.newDelete(fmt.Sprint("secret", h.secrets)))
		h.secrets++
		pass(time.Millisecond)
	case roll < 98:
		h.horizon = time.Now().Add(-6 * testHot).UnixNano()
		r.store.Expire(h.horizon)
	default:
		h.loseAll(i)
	}
}

// loseSegment removes a cold one from the store, and has a replica notice that.
func (h *handover) loseSegment(r *testReplica) {
	for _, s := range h.catalog().Segments {
		if name := "shards/0/segments/" + s.Name; s.Cold && h.rand.IntN(3) == 0 && h.lost[name] == nil {
			h.lost[name] = h.objects.All()[name]
			h.must(h.objects.Remove(h.t.Context(), name))
			_ = r.flush(h.t.Context(), 0) // It fails.
			return
		}
	}
}

func (h *handover) putBack() {
	for name, data := range h.lost {
		h.must(h.objects.Create(h.t.Context(), name, data))
	}
	clear(h.lost)
}

func (h *handover) wipe(i int) {
	r := h.replicas[i]
	r.stop()
	<-r.stopped
	h.disks[i], h.cursors[i] = vfs.NewMem(), [3]line.Pos{}
	for peer := range h.cursors {
		h.cursors[peer][i] = 0
	}
	r.store = h.openStore(h.disks[i])
	r.recoveredBefore.Store(0)
	r.start()
}

func (h *handover) replace(i int) {
	h.wipe(i)
	h.pull(i, (i+1)%3)
	h.pull(i, (i+2)%3)
}

func (h *handover) loseAll(i int) {
	h.pull(i, (i+1)%3)
	if r := h.replicas[i]; r.flush(h.t.Context(), r.store.End()) != nil {
		return
	}
	for i := range h.replicas {
		h.wipe(i)
	}
	h.recoverBefore.Store(time.Now().UnixNano() + 1)
	pass(time.Millisecond)
}

func (h *handover) pull(i, peer int) {
	r := h.replicas[i]
	r.store.Delete(h.deleted)
	r.store.Expire(h.horizon)
	snap, err := h.replicas[peer].store.Snapshot()
	h.must(err)
	defer snap.Release()
	entries, upTo, err := snap.Refs(h.cursors[i][peer], math.MaxInt32)
	h.must(err)
	r.store.RaiseBoundary(snap.Store().Boundary())
	for _, e := range entries {
		batches, err := snap.Batches([]line.Pos{e.Pos})
		h.must(err)
		h.save(batches[0], r)
	}
	h.cursors[i][peer] = upTo
	r.store.SaveState([]byte("the cursors"))
}

// search reports whether it got an answer.
func (h *handover) search(i int) bool {
	r := h.replicas[i]
	if r.Recovery().Before != 0 {
		return false
	}
	h.pull(i, (i+1+h.rand.IntN(2))%3)
	snap, err := r.store.Snapshot()
	h.must(err)
	defer snap.Release()

	from := line.MinKey.Time
	if h.rand.IntN(2) == 0 {
		from = time.Now().UnixNano() - h.rand.Int64N(int64(time.Minute)<<h.rand.IntN(10))
	}
	found, counted, shown, err := h.read(snap, from)
	if isRecent := from > max(time.Now().Add(-testHot).UnixNano(), h.recoverBefore.Load()); isRecent && snap.UsesArchive() {
		h.t.Fatal("a search of recent times has used the archive")
	}
	if _, unread := errors.AsType[*cold.Error](err); unread {
		h.t.Log(err)
		return false
	}
	h.must(err)
	for _, b := range h.saved {
		want := 2
		if b.MinTime < from {
			want = 0
		} else if h.secretOf[b.ID] < h.secrets {
			want = 1
		}
		got := found[b.ID]
		if got != want && (got != 0 || !h.expired(b.Dataset, b.Arrival)) || shown[b.ID] != (got > 0) {
			h.logCopies(b)
			h.t.Fatalf("replica %d has %d lines of %d, and shows (%v) %+v, with %+v", i, got, want, shown[b.ID], b, r.store.Boundary())
		}
		counted -= got
	}
	if counted != 0 {
		h.t.Fatalf("the count is %d more than the scan", counted)
	}
	h.answered++
	if snap.UsesArchive() {
		h.answeredWithStore++
	}
	return true
}

// logCopies says where a batch is. A seed does not repeat the order of requests that are made at one instant, so a failure must explain itself.
func (h *handover) logCopies(b *line.Batch) {
	log := h.catalog()
	for version := range log.Version {
		var commit json.RawMessage
		h.must(objstore.ReadRecord(h.t.Context(), h.objects, "shards/0/commits", version+1, &commit))
		h.t.Logf("commit %d: %s", version+1, commit)
	}
	for _, s := range log.Segments {
		if source, err := log.Load(h.t.Context(), s); err != nil {
			h.t.Logf("%+v: %v", s, err)
		} else if pos, _ := source.Find(b.BatchRef, source.Info().Last); pos != 0 {
			h.t.Logf("it is at %d in %+v", pos, s)
		}
	}
	for i, r := range h.replicas {
		own, err := r.store.Lookup(b.BatchRef)
		h.t.Logf("replica %d has %+v (%v), and says %v", i, own, err, r.current().Err)
	}
	h.t.Logf("version %d, recovered before %d, horizon %d", log.Version, h.recoverBefore.Load(), h.horizon)
}

func (h *handover) read(snap *store.Snapshot, from int64) (found map[line.BatchID]int, counted int, shown map[line.BatchID]bool, err error) {
	found, shown = map[line.BatchID]int{}, map[line.BatchID]bool{}
	scan := snap.Scan(h.plan, segment.Range{After: line.FirstKey(from), Before: line.MaxKey}, h.rand.IntN(2) == 0)
	defer scan.Close()
	for step := segment.Advanced; step != segment.Done && err == nil; {
		if step, err = scan.Next(); step == segment.Found {
			found[scan.Key().ID.Batch]++
			err = scan.Record(new(line.Record))
		}
	}
	counts := new(segment.Counts)
	counter := snap.Count(h.plan, from, line.MaxKey.Time, counts)
	defer counter.Close()
	for done := false; !done && err == nil; {
		done, err = counter.Next()
	}
	for _, lines := range counts.Buckets {
		counted += int(lines)
	}
	var refs []line.BatchRef
	for _, b := range h.saved {
		if b.MinTime >= from {
			refs = append(refs, b.BatchRef)
		}
	}
	var candidates []int
	if err == nil {
		candidates, err = watched(store.NewWatch(refs), snap)
	}
	for _, i := range candidates {
		if err == nil {
			shown[refs[i].ID], err = snap.Shows(refs[i], from)
		}
	}
	return found, counted, shown, err
}

// watched returns the candidates that a count would look up.
func watched(watch *store.Watch, snap *store.Snapshot) ([]int, error) {
	for {
		if candidates, done, err := watch.Step(snap); err != nil {
			return nil, err
		} else if done {
			return watch.WithCold(snap, candidates)
		}
	}
}

// heal requires that every replica answers, and has dropped all that it should.
func (h *handover) heal() {
	h.putBack()
	for range 2 {
		for i, r := range h.replicas {
			r.trouble.Store(nil)
			h.pull(i, (i+1)%3)
			h.pull(i, (i+2)%3)
		}
	}
	for _, name := range []string{"default", "second"} { // A segment with a copy that no replica has is checked only once the boundary has passed that.
		last := h.newBatch("last", line.DatasetNamed(name))
		h.saved, h.secretOf[last.ID] = append(h.saved, last), h.secrets
		h.save(last, h.replicas...)
	}
	for range 12 {
		pass(testHot)
		for _, r := range h.replicas {
			h.settle(r)
		}
	}
	for i, r := range h.replicas {
		entries, _, err := r.store.Refs(0, math.MaxInt32)
		h.must(err)
		for _, e := range entries {
			if e.Dataset != line.DatasetNamed("kept") && e.MaxTime <= e.Arrival && !h.expired(e.Dataset, e.Arrival) {
				h.logCopies(&e.Batch)
				h.t.Fatalf("replica %d still has %+v, and says %+v", i, e, r.current())
			}
		}
		for range 10 {
			if !h.search(i) {
				h.t.Errorf("replica %d does not answer, and says %v", i, r.current().Err)
			}
		}
		if r.cache.Bytes() > 80<<10 {
			h.t.Errorf("its cache has %d bytes", r.cache.Bytes())
		}
	}
	if h.answeredWithStore == 0 {
		h.t.Errorf("none of %d searches used the archive", h.answered)
	}
}

// The new log has the same batch at the same position as the lost one, behind a batch that is not in the store.
func TestProgressDoesNotOutliveItsLog(t *testing.T) {
	inWorld(t, func(w *world) {
		r, recovered, fresh := w.replicas[0], w.newBatch("recovered", 0), w.newBatch("fresh", 0)
		for _, first := range []*line.Batch{w.newBatch("old", 0), fresh} {
			r.stop()
			r.store = w.newStore()
			w.save(first, r)
			w.save(recovered, r)
			r.start()
			w.must(r.flush(w.t.Context(), r.store.End()))
		}
		if w.archived()[fresh.BatchRef] == nil {
			w.t.Error("a flush has passed over a batch")
		}
	})
}

// withColdBatch returns a snapshot that has one, and another batch of its time that the shard lacks.
func (w *world) withColdBatch() (snap *store.Snapshot, held *line.Batch, away line.BatchRef) {
	r, held := w.replicas[0], w.newBatch("held", 0)
	w.save(held, w.replicas...)
	for range 4 {
		pass(testHot)
		w.settle(r)
	}
	snap, err := r.store.Snapshot()
	w.must(err)
	return snap, held, line.BatchRef{ID: w.newBatch("away", 0).ID, MinTime: held.MinTime}
}

// Every count asks about each batch that was diverted from the shard.
func TestBatchesThatTheArchiveLacksAreNotLookedUpAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		snap, held, away := w.withColdBatch()
		defer snap.Release()
		if candidates, err := watched(store.NewWatch([]line.BatchRef{away, held.BatchRef}), snap); !slices.Equal(candidates, []int{1}) || !snap.UsesArchive() {
			w.t.Errorf("got %v, %v", candidates, err)
		}
	}, withHot("default")...)
}

func TestACountOfHotLinesLooksForNoBatchInTheArchive(t *testing.T) {
	inWorld(t, func(w *world) {
		snap, held, away := w.withColdBatch()
		defer snap.Release()
		if shown, err := snap.Shows(away, time.Now().UnixNano()); shown || err != nil || snap.UsesArchive() {
			w.t.Errorf("a hot count got %t, %v, or used the archive", shown, err)
		}
		if shown, err := snap.Shows(held.BatchRef, held.MinTime); !shown || !snap.UsesArchive() {
			w.t.Errorf("a cold count got %t, %v", shown, err)
		}
	}, withHot("default")...)
}

// No boundary covers the unsaved batch for hours, since it is dated ahead.
func TestABatchThatDiedWithItsUploaderKeepsNoOtherOnTheNodes(t *testing.T) {
	inWorld(t, func(w *world) {
		uploader, saved := w.replicas[0], w.newBatch("saved", 0)
		uploader.stop()
		w.save(saved, w.replicas...)
		ahead := w.newBatch("", 0)
		ahead.MinTime = ahead.Arrival + int64(4*time.Hour)
		ahead.MaxTime = ahead.MinTime
		w.save(withMessage(ahead, "unsaved"), uploader)
		uploader.start()
		w.must(uploader.flush(w.t.Context(), uploader.store.End()))
		uploader.stop()
		for _, r := range w.replicas[1:] {
			for range 4 {
				pass(testHot)
				w.settle(r)
			}
			if held, err := r.store.Lookup(saved.BatchRef); held.Pos != 0 || err != nil {
				w.t.Errorf("replica %d still has %+v: %v", r.id, held, err)
			}
		}
	}, withHot("default")...)
}

func TestAReplicaThatLacksADeleteDisputesNoSegment(t *testing.T) {
	inWorld(t, func(w *world) {
		uploader := w.replicas[0]
		for _, r := range w.replicas {
			r.stop()
			<-r.stopped
		}
		w.save(w.newBatch("secret", 0), w.replicas...)
		uploader.store.Delete(w.newDelete("secret"))
		uploader.start()
		w.must(uploader.flush(w.t.Context(), uploader.store.End()))
		checker := w.replicas[1]
		checker.start()
		pass(2 * recheckAfter)
		checker.store.Delete(w.deleted)
		pass(4 * recheckAfter)
		if s := w.catalog().Segments[0]; !s.Checked() {
			w.t.Errorf("the votes are %v", s.Votes)
		}
	})
}
