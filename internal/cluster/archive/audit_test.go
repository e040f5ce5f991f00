package archive

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
)

func (w *world) deleteEverywhere(word string) {
	w.newDelete(word)
	for _, r := range w.replicas {
		r.store.Delete(w.deleted)
	}
}

func (w *world) troubleAll(trouble func(verb, name string) objtest.Outcome) {
	for _, r := range w.replicas {
		r.trouble.Store(&trouble)
	}
}

func TestAFlushPassesOnlyWhatARecoveryCanRead(t *testing.T) {
	for how := range harms {
		for _, object := range []string{"a delete", "a commit"} {
			t.Run(object+" "+how, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.archiveEach("hunter2", "other")
					w.deleteEverywhere("hunter2")
					w.listed.Store(&w.deleted)
					w.change(func(m *shardmap.Map) { m.Deletions = []shardmap.Deletion{{ID: w.deleted[0].ID(), Bytes: 1}} })
					w.archiveEach("later")
					w.must(w.replicas[0].flushAll())
					name := objstore.RecordName("shards/0/commits", 1)
					if object == "a delete" {
						name = deletionName(w.deleted[0].ID())
					}
					w.harm(name, how)
					if err := w.replicas[0].flushAll(); (err == nil) != (object == "a delete") {
						w.t.Fatalf("a flush gives %v", err)
					}
					inheritance, err := inspect(w.t.Context(), w.objects)
					w.must(err)
					if err := inheritance.CheckCatalogs(w.t.Context()); (err == nil) != (object == "a delete") {
						w.t.Errorf("a recovery's check gives %v", err)
					}
				})
			})
		}
	}
}

func TestAFlushAfterAMoveFindsADamagedCopy(t *testing.T) {
	for how := range harms {
		t.Run(how, func(t *testing.T) {
			inWorld(t, func(w *world) {
				if how != "truncated" { // That one's catalog has no place, like an earlier release's.
					w.url = "s3://old"
				}
				h := newHandover(w, 0)
				for range 2 {
					h.saveOne("default", w.replicas...)
					h.passHot()
				}
				name := w.firstSegment()
				sound := w.objects.All()[name]
				w.harm(name, how)
				w.url = "s3://new"
				for _, r := range w.replicas {
					r.start()
				}
				for _, r := range slices.Backward(w.replicas) {
					if r.flushAll() == nil {
						w.t.Fatalf("replica %d passes a flush", r.id)
					}
					pass(time.Hour)
				}
				w.harm(name, "removed")
				w.must(w.objects.Create(w.t.Context(), name, sound))
				pass(time.Minute)
				w.must(w.replicas[0].flushAll())
			}, withHot("default")...)
		})
	}
}

func TestAColdSegmentIsReplacedOnlyByASoundOne(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		h.passHot()
		var spoiled atomic.Bool
		w.troubleAll(func(verb, name string) objtest.Outcome {
			if verb == "create" && strings.Contains(name, "/segments/") && !spoiled.Swap(true) {
				_ = w.objects.Create(w.t.Context(), name, []byte("cut short"))
			}
			return objtest.Works
		})
		w.deleteEverywhere("secret0")
		h.secrets++
		if pass(time.Hour); !spoiled.Load() || !h.answers(0) {
			w.t.Error(w.replicas[0].current().Err)
		}
	}, withHot("default")...)
}

func TestACopyInAStoreThatOverwritesIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("one")
		ctx, store := w.t.Context(), overwriting{w.objects}
		inheritance, err := inspect(ctx, store)
		w.must(err)
		for _, err := range []error{claim(ctx, store, "ours", true), inheritance.Take(ctx, "new")} {
			if err == nil || !strings.Contains(err.Error(), "If-None-Match") {
				w.t.Errorf("got %v", err)
			}
		}
	})
}

func TestARemovedDatasetLeavesTheStoreThoughItIsAddedAgain(t *testing.T) {
	for _, retention := range []string{"off", "400d"} {
		t.Run(retention, func(t *testing.T) {
			inWorld(t, func(w *world) {
				w.apply("datasets: {default: {retention: " + retention + "}, second: {retention: " + retention + "}}")
				w.save(w.newBatch("hunter2", line.DatasetNamed("second")), w.replicas...)
				w.archiveEach("kept")
				removal := line.Horizon{Dataset: line.DatasetNamed("second"), Arrival: time.Now().UnixNano()}
				w.change(func(m *shardmap.Map) {
					m.MovePresent(removal.Arrival)
					m.RaiseHorizon(removal.Dataset, removal.Arrival)
				})
				for _, r := range w.replicas {
					r.store.Expire(0, removal)
				}
				if pass(time.Hour); w.segmentsWith("hunter2") != 0 || w.segmentsWith("kept") != 1 {
					w.t.Errorf("the catalog has %+v", w.catalog().Segments[0])
				}
			})
		})
	}
}

func TestAnUploadThatLandsLateIsRemoved(t *testing.T) {
	for _, delay := range []time.Duration{time.Minute, time.Hour} {
		t.Run(delay.String(), func(t *testing.T) {
			inWorld(t, func(w *world) {
				var late atomic.Pointer[string]
				w.troubleAll(func(verb, name string) objtest.Outcome {
					if verb == "create" && strings.Contains(name, "/segments/") && late.CompareAndSwap(nil, &name) {
						return objtest.Fails
					}
					return objtest.Works
				})
				r := w.replicas[0]
				w.save(w.newBatch("hunter2", 0), w.replicas...)
				for r.flushAll() != nil {
					pass(time.Second)
				}
				w.deleteEverywhere("hunter2")
				if pass(delay); (len(r.current().Erased) == 0) != (delay < lateUpload) {
					w.t.Errorf("the uploader says %+v", r.current())
				}
				w.must(w.objects.Create(w.t.Context(), *late.Load(), []byte("hunter2")))
				if pass(2 * delay); w.objects.All()[*late.Load()] != nil || len(r.current().Erased) != 1 {
					w.t.Errorf("the object is left, or the delete is not erased: %+v", r.current())
				}
			})
		})
	}
}

func TestAFullStoreIsFreedByExpiry(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("expired")
		expired, horizon := w.firstSegment(), time.Now().UnixNano()
		w.archiveEach("kept")
		w.troubleAll(func(verb, _ string) objtest.Outcome {
			if verb == "create" && w.objects.All()[expired] != nil {
				return objtest.Fails
			}
			return objtest.Works
		})
		for _, r := range w.replicas {
			r.store.Expire(horizon)
		}
		w.archiveEach("new")
		if err := w.replicas[0].flushAll(); err != nil || len(w.archived()) != 2 || w.catalog().Losses != 0 {
			w.t.Errorf("a flush gives %v, and the catalog is %+v", err, w.catalog().State)
		}
	})
}

func TestARecoveryTakesOverTheTimeThatRetentionHadReached(t *testing.T) {
	inWorld(t, func(w *world) {
		w.apply("datasets: {default: {retention: 1h}}")
		n := &Node{objects: &w.objects}
		for minute := range 300 {
			w.change(func(m *shardmap.Map) { m.MovePresent(time.Now().UnixNano()) })
			n.mu.Lock()
			n.followed = w.replicas[0].Assignment()
			n.mu.Unlock()
			if minute == 0 {
				go n.keepCharter(w.t.Context())
			}
			pass(time.Minute)
		}
		inheritance, err := inspect(w.t.Context(), w.objects)
		w.must(err)
		clocks, err := w.objects.List(w.t.Context(), clocksFolder, "")
		if lag := time.Duration(w.layout.Load().Horizon - inheritance.Map.Horizon); lag < 0 || lag > 3*time.Minute || len(clocks) != 1 {
			w.t.Errorf("the horizon lags by %v, with the records %q (%v)", lag, clocks, err)
		}
	})
}

func TestNoLineGoesToARecoveredDirectoryThatIsNotDurable(t *testing.T) {
	inWorld(t, func(w *world) {
		w.apply("archive: {url: 's3://logs'}\ndatasets: {default: {hot: 10m}}")
		w.change(func(m *shardmap.Map) { m.Settings = m.Settings.Inherit(m.Settings, "file:///copy", 1) })
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		if h.passHot(); !h.holds(w.replicas[0], h.saved[0]) {
			w.t.Error("the batch has left its replica")
		}
	})
}

func TestAGarbledDownloadFailsNoSearch(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		h.passHot()
		var garbled atomic.Bool
		w.troubleAll(func(verb, name string) objtest.Outcome {
			if verb == "read" && strings.Contains(name, "/segments/") && !garbled.Swap(true) {
				return objtest.Garbles
			}
			return objtest.Works
		})
		if !h.answers(0) || !garbled.Load() {
			w.t.Errorf("a search failed, or nothing was garbled (%v)", garbled.Load())
		}
	}, withHot("default")...)
}
