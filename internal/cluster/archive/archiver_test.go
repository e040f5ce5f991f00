package archive

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

var seeds = race.TrialsFlag[int]("seeds", 20, "how many random histories to run")

func pass(d time.Duration) {
	time.Sleep(d)
	synctest.Wait()
}

func inWorld(t *testing.T, test func(w *world), change ...settings.Entry) {
	t.Parallel()
	outside := make(chan func())
	defer close(outside)
	go func() {
		for work := range outside {
			work()
		}
	}()
	synctest.Test(t, func(t *testing.T) { test(newWorld(t, outside, change...)) })
}

func TestALineIsUploadedOnceAndCheckedWithin15Minutes(t *testing.T) {
	for dead := range 3 {
		t.Run(fmt.Sprint(dead, " dead"), func(t *testing.T) {
			inWorld(t, func(w *world) {
				var uploads atomic.Int32
				for i, r := range w.replicas {
					r.trouble.Store(new(func(verb, name string) objtest.Outcome {
						if verb == "create" && strings.Contains(name, "/segments/") {
							uploads.Add(1)
						}
						return objtest.Works
					}))
					if i < dead {
						r.stop()
					}
				}
				var saved []*line.Batch
				for minute := range 60 {
					saved = append(saved, w.newBatch("m", 0))
					w.save(saved[minute], w.replicas...)
					if pass(time.Minute); minute >= 14 && w.archived()[saved[minute-14].BatchRef] == nil {
						w.t.Fatalf("the batch of minute %d is late", minute-14)
					}
				}
				segments := w.catalog().Segments
				if int(uploads.Load()) != len(segments) || len(segments) > 6 || segments[0].Checked() != (dead < 2) {
					w.t.Errorf("%d uploads made %d segments, the first with the votes %v", uploads.Load(), len(segments), segments[0].Votes)
				}
			})
		})
	}
}

func TestTheCatalogKnowsSinceWhenItMayLackLines(t *testing.T) {
	short.Skip(t)
	inWorld(t, func(w *world) {
		tr := &trial{world: w, rand: rand.New(rand.NewPCG(1, 2))}
		for range 400 { // The datasets have segments of their own, so a later batch is often uploaded before an earlier one.
			tr.saved = append(tr.saved, w.newBatch("m", line.DatasetNamed([]string{"default", "second"}[tr.rand.IntN(2)])))
			w.save(tr.saved[len(tr.saved)-1], w.replicas...)
			pass(time.Duration(1 + tr.rand.Int64N(int64(40*time.Second))))
			before, archived := w.catalog().SavedBefore, w.archived()
			for _, b := range tr.saved {
				if b.Arrival < before && archived[b.BatchRef] == nil || b.Arrival > before && time.Since(time.Unix(0, b.Arrival)) > 15*time.Minute {
					w.t.Fatalf("at %v the catalog says %v, and has %+v of a batch of %v", time.Now(), time.Unix(0, before), archived[b.BatchRef], time.Unix(0, b.Arrival))
				}
			}
		}
	}, settings.Datasets.Put("second", settings.Dataset{Retention: settings.Retention(1000 * time.Hour)}))
}

func TestOneReplicasWrongCopyIsOutvoted(t *testing.T) {
	for wrong := range 3 {
		t.Run(fmt.Sprint(wrong), func(t *testing.T) {
			inWorld(t, func(w *world) {
				b := w.newBatch("right", 0)
				w.save(withMessage(b, "wrong"), w.replicas[wrong])
				w.save(b, w.replicas...)
				pass(time.Hour)
				if segments := w.catalog().Segments; len(segments) != 1 || !segments[0].Checked() || w.segmentsWith("right") != 1 || w.segmentsWith("wrong") != 0 {
					w.t.Errorf("the catalog has %+v", segments[0])
				}
			})
		})
	}
}

func TestThreeCopiesThatDifferAreReported(t *testing.T) {
	inWorld(t, func(w *world) {
		b := w.newBatch("", 0)
		for _, r := range w.replicas {
			w.save(withMessage(b, fmt.Sprint(r.id)), r)
		}
		pass(3 * time.Hour)
		if log := w.catalog(); log.Edition != 2 || w.replicas[0].current().Disputed != 1 {
			w.t.Errorf("the catalog is %+v", log.State)
		}
	})
}

func TestAnArchiveHasOneOwner(t *testing.T) {
	inWorld(t, func(w *world) {
		ctx := w.t.Context()
		if err := claim(ctx, w.objects, "theirs", true); err == nil || !strings.Contains(err.Error(), "belongs to the cluster ours") {
			w.t.Errorf("a second claim gives %v", err)
		}
		// The first replica has read the charter, and pauses before its commit.
		w.replicas[0].trouble.Store(new(func(verb, name string) objtest.Outcome {
			if verb == "create" && strings.Contains(name, "/commits/") {
				time.Sleep(5 * time.Second)
			}
			return objtest.Works
		}))
		w.save(w.newBatch("m", 0), w.replicas...)
		time.AfterFunc(time.Second, func() { _ = catalog.NewLog(w.objects, 0, 2).Commit(ctx, catalog.Change{}) })
		err := w.replicas[0].flush(ctx, 1)
		pass(time.Hour)
		if commits, _ := objstore.RecordNumbers(ctx, w.objects, "shards/0/commits", 0); !errors.Is(err, catalog.ErrTaken) || len(commits) != 1 {
			w.t.Errorf("a flush gives %v, and the commits are %v", err, commits)
		}
	})
}

type overwriting struct{ objstore.Store }

func (overwriting) Create(context.Context, string, []byte) error { return nil }

func TestAStoreThatOverwritesIsRefused(t *testing.T) {
	if err := claim(t.Context(), overwriting{objtest.Store{Objects: new(objtest.Objects)}}, "ours", true); err == nil || !strings.Contains(err.Error(), "If-None-Match") {
		t.Errorf("got %v", err)
	}
}

// trial is a random history, and what it has been promised.
type trial struct {
	*world
	rand *rand.Rand
	// saved has each batch's latest copy, and flushed the arrival that it had at the last flush.
	saved   []*line.Batch
	flushed map[line.BatchRef]int64
	horizon int64 // of the default dataset
	secrets int   // the number of the one that is in use
}

// TestRandomFaults pauses, fails and kills replicas at any request, among resends, deletes, retention and flushes.
func TestRandomFaults(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				tr := &trial{world: w, rand: rand.New(rand.NewPCG(uint64(seed), 0)), flushed: map[line.BatchRef]int64{}}
				for _, r := range w.replicas {
					tr.trouble(r)
				}
				for range 150 {
					tr.act(w.replicas[tr.rand.IntN(3)])
					pass(time.Duration(tr.rand.Int64N(int64(time.Second) << tr.rand.IntN(9))))
					tr.checkFlushed()
				}
				tr.heal()
			})
		})
	}
}

// trouble delays and fails some of a replica's requests. Each kind of request has its
// own series of faults, so that a seed repeats them however the goroutines are scheduled.
func (tr *trial) trouble(r *testReplica) {
	var mu sync.Mutex
	seed, series := tr.rand.Uint64(), map[string]*rand.Rand{}
	r.trouble.Store(new(func(verb, name string) objtest.Outcome {
		kind := verb + path.Dir(name)
		mu.Lock()
		if series[kind] == nil {
			series[kind] = rand.New(rand.NewPCG(seed, xxh3.HashString(kind)))
		}
		dice := series[kind]
		isLate, delay, outcome := dice.IntN(8) == 0, dice.Int64N(int64(time.Second)<<dice.IntN(10)), objtest.Outcome(dice.IntN(40))
		mu.Unlock()
		if isLate {
			sleep.For(tr.t.Context(), time.Duration(delay))
		}
		if outcome > objtest.Garbles {
			return objtest.Works
		}
		return outcome
	}))
}

func (tr *trial) act(r *testReplica) {
	other := tr.replicas[int(r.id)%3]
	switch roll := tr.rand.IntN(100); {
	case roll < 45 || len(tr.saved) == 0:
		tr.saved = append(tr.saved, tr.newBatch(fmt.Sprint("secret", tr.secrets, " "), line.Dataset(tr.rand.IntN(2))))
		tr.save(tr.saved[len(tr.saved)-1], r, other)
	case roll < 55:
		i := tr.rand.IntN(len(tr.saved))
		if b := tr.saved[i]; strings.Contains(string(b.Payload), fmt.Sprint("secret", tr.secrets, " ")) {
			tr.saved[i] = new(*b)
			tr.saved[i].Arrival = time.Now().UnixNano()
			tr.save(tr.saved[i], r, other)
		}
	case roll < 70:
		tr.catchUp(r)
	case roll < 80:
		tr.flush(r)
	case roll < 88:
		r.start()
	case roll < 91:
		r.store = tr.newStore()
		tr.catchUp(r)
		r.start()
	case roll < 96:
		r.store.Delete(tr.newDelete(fmt.Sprint("secret", tr.secrets)))
		tr.secrets++
		pass(time.Millisecond)
	default:
		tr.horizon = time.Now().Add(-20 * time.Minute).UnixNano()
		r.store.Expire(tr.horizon)
	}
}

func (tr *trial) catchUp(r *testReplica) {
	r.store.Delete(tr.deleted)
	r.store.Expire(tr.horizon)
	for _, i := range tr.rand.Perm(len(tr.saved)) {
		if b := tr.saved[i]; !tr.expired(b.Dataset, b.Arrival) {
			tr.save(b, r)
		}
	}
}

func (tr *trial) expired(dataset line.Dataset, arrival int64) bool {
	return dataset == 0 && arrival < tr.horizon
}

func (tr *trial) flush(r *testReplica) bool {
	tr.catchUp(r)
	if r.flush(tr.t.Context(), r.store.End()) != nil {
		return false
	}
	for _, b := range tr.saved {
		tr.flushed[b.BatchRef] = b.Arrival
	}
	return true
}

func (tr *trial) checkFlushed() {
	archived := tr.archived()
	for _, b := range tr.saved {
		arrival, owed := tr.flushed[b.BatchRef]
		if found := archived[b.BatchRef]; owed && !tr.expired(b.Dataset, arrival) && (found == nil || found.Arrival < arrival) {
			tr.t.Fatalf("batch %x was flushed, and the archive has %+v", b.ID, found)
		}
	}
}

func (tr *trial) heal() {
	for _, r := range tr.replicas {
		r.trouble.Store(nil)
		tr.catchUp(r)
	}
	pass(time.Hour)
	tr.saved = append(tr.saved, tr.newBatch("last", 0)) // Its commit decides on any segment that was left.
	tr.save(tr.saved[len(tr.saved)-1], tr.replicas...)
	if !tr.flush(tr.replicas[0]) {
		tr.t.Fatalf("a flush fails: %v", tr.replicas[0].current().Err)
	}
	pass(time.Hour)
	tr.checkFlushed()
	for secret := range tr.secrets {
		if tr.segmentsWith(fmt.Sprint("secret", secret, " ")) > 0 {
			tr.t.Errorf("secret %d is in the store", secret)
		}
	}
	segments := tr.catalog().Segments
	for _, s := range segments {
		if !s.Checked() {
			tr.t.Errorf("%+v is not checked", s)
		}
	}
	if status := tr.replicas[2].current(); len(segments) != tr.segmentsWith("ordinary") || len(status.Erased) != tr.secrets || status.Err != nil || !status.WaitingSince.IsZero() {
		tr.t.Errorf("the catalog has %d segments of %d, and a replica says %+v", len(segments), tr.segmentsWith("ordinary"), status)
	}
}
