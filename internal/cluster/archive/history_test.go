package archive

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/catalog"
)

func (w *world) change(edit func(*shardmap.Map)) {
	next := w.layout.Load().Clone()
	edit(next)
	w.layout.Store(next)
}

func (w *world) apply(text string) {
	file, err := settings.ParseFile(text)
	w.must(err)
	w.change(func(m *shardmap.Map) { m.Settings, err = file.Apply(m.Settings, time.Now().UnixNano()) })
	w.must(err)
}

func (h *handover) saveOne(dataset string, to ...*testReplica) {
	b := h.newBatch(fmt.Sprint("secret", h.secrets, " "), line.DatasetNamed(dataset))
	h.saved, h.secretOf[b.ID] = append(h.saved, b), h.secrets
	h.save(b, to...)
	pass(time.Second)
}

func (h *handover) passHot() {
	for range 4 {
		pass(testHot)
		for _, r := range h.replicas {
			h.settle(r)
		}
	}
}

func (h *handover) holds(r *testReplica, b *line.Batch) bool {
	held, err := r.store.Lookup(b.BatchRef)
	h.must(err)
	return held.Pos != 0
}

// answers reports whether a replica gives right answers to many searches, of which half are of all time.
func (h *handover) answers(i int) bool {
	for range 20 {
		if !h.search(i) {
			return false
		}
	}
	return true
}

// TestStoresThatAreSwapped puts earlier copies, forks, nothing and new archives in the store's place.
// No answer may be wrong, and a flush may pass only if the store then has each saved batch once.
func TestStoresThatAreSwapped(t *testing.T) {
	for seed := range seeds() {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inWorld(t, func(w *world) {
				h := newHandover(w, seed)
				copies := []map[string][]byte{w.objects.All()}
				swap := func(to map[string][]byte) {
					copies = append(copies, w.objects.All())
					w.objects.Replace(to)
				}
				for range 100 {
					i, roll := h.rand.IntN(3), h.rand.IntN(100)
					w.t.Logf("action %d on replica %d", roll, i)
					switch r := w.replicas[i]; {
					case roll < 45:
						h.saveOne("default", r, w.replicas[(i+1)%3])
					case roll < 55:
						swap(w.objects.All())
					case roll < 68:
						swap(copies[max(0, len(copies)-1-h.rand.IntN(3))])
					case roll < 70:
						swap(nil)
						w.must(claim(w.t.Context(), w.objects, "ours", roll == 68))
					case roll < 80:
						r.start()
					default:
						h.pull(i, (i+1)%3)
						err := r.flushAll()
						if pass(0); err == nil && len(w.archived()) != len(h.saved) {
							w.t.Fatalf("after a flush, the archive has %d batches of %d", len(w.archived()), len(h.saved))
						}
					}
					pass(time.Duration(h.rand.Int64N(int64(time.Second) << h.rand.IntN(11))))
					w.archived()
					if h.rand.IntN(1+seed%4) == 0 { // Searches pass boundaries on, so with few the replicas fork.
						h.search(h.rand.IntN(3))
					}
				}
			}, withHot([]string{"default", "default", "second"}[seed%3])...)
		})
	}
}

func TestAnotherClustersArchiveInTheSamePlaceIsLeftAlone(t *testing.T) {
	for _, own := range [][]string{nil, {"trial"}} {
		t.Run(fmt.Sprint(own), func(t *testing.T) {
			inWorld(t, func(w *world) {
				ctx := w.t.Context()
				pass(time.Second)
				w.archiveEach(own...)
				w.objects.Replace(nil)
				w.must(claim(ctx, w.objects, "theirs", true))
				theirs := w.catalog()
				for i := range 8 {
					change := catalog.Change{Add: []*catalog.Segment{{Votes: map[string]bool{"a": true, "b": true}}}}
					change.Erased = append(change.Erased, w.newDelete(fmt.Sprint("word", i))[i].ID())
					w.must(theirs.Upload(ctx, change.Add[0], []byte("theirs")))
					w.must(theirs.Commit(ctx, change))
				}
				before := w.objects.All()
				if pass(time.Hour); !maps.EqualFunc(before, w.objects.All(), slices.Equal) {
					w.t.Errorf("of %d objects, there are now %d", len(before), len(w.objects.All()))
				}
			})
		})
	}
}

func TestLinesGoColdInASecondArchive(t *testing.T) {
	for _, isOldCopy := range []bool{false, true} {
		t.Run(fmt.Sprint(isOldCopy), func(t *testing.T) {
			inWorld(t, func(w *world) {
				h, old := newHandover(w, 0), w.objects.All()
				h.saveOne("second", w.replicas...)
				h.saveOne("default", w.replicas...)
				h.passHot()
				h.horizon = time.Now().UnixNano()
				for _, r := range w.replicas {
					r.store.Expire(h.horizon)
				}
				if !isOldCopy {
					old = nil
				}
				w.objects.Replace(old)
				w.must(claim(w.t.Context(), w.objects, "ours", true))
				w.change(func(m *shardmap.Map) { m.Settings = m.Settings.With(2, withHot("second")...) })
				h.passHot()
				for i, r := range w.replicas {
					if !h.answers(i) || h.holds(r, h.saved[0]) {
						w.t.Errorf("replica %d has %+v, and says %v", i, r.store.Boundary(), r.current().Err)
					}
				}
			}, withHot("default")...)
		})
	}
}

func TestNoLineGoesToAnArchiveThatTheSettingsHaveLeft(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		w.apply("archive: {url: 's3://other'}\ndatasets: {default: {hot: 10m}}")
		if h.passHot(); !h.holds(w.replicas[0], h.saved[0]) {
			w.t.Error("the batch has left its replica")
		}
	})
}

func TestColdLinesAreGivenUpOnlyWhenAnOperatorSaysSo(t *testing.T) {
	for _, anew := range []bool{false, true} {
		t.Run(fmt.Sprint(anew), func(t *testing.T) {
			inWorld(t, func(w *world) {
				h := newHandover(w, 0)
				h.saveOne("default", w.replicas...)
				h.passHot()
				earlier, kept := w.objects.All(), slices.Clone(h.saved)
				h.saveOne("default", w.replicas...)
				h.passHot()
				if anew {
					earlier, kept = nil, nil
				}
				w.objects.Replace(earlier)
				w.must(claim(w.t.Context(), w.objects, "ours", true))
				h.saveOne("default", w.replicas...)
				h.passHot()
				for i, r := range w.replicas {
					if err := r.flushAll(); h.answers(i) || !errors.Is(err, errLost) || !h.holds(r, h.saved[2]) {
						w.t.Fatalf("replica %d has %+v, and says %v", i, r.store.Boundary(), err)
					}
				}
				w.change(func(m *shardmap.Map) {
					m.Shards[0] = m.Shards[0].Question(shardmap.Doubt{Until: 1, Kind: shardmap.DoubtLostHistory})
				})
				h.saved = append(kept, h.saved[2])
				h.passHot()
				for i, r := range w.replicas {
					if err := r.flushAll(); !h.answers(i) || err != nil || h.holds(r, h.saved[len(kept)]) {
						w.t.Errorf("replica %d then has %+v, and says %v", i, r.store.Boundary(), err)
					}
				}
				w.objects.Replace(earlier)
				w.must(claim(w.t.Context(), w.objects, "ours", true))
				if pass(time.Hour); h.answers(0) {
					w.t.Error("a second loss has been given up too")
				}
			}, withHot("default")...)
		})
	}
}

func TestARewriteWhoseCommitIsLostIsNotSweptAway(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		h.passHot()
		before := w.objects.All()
		w.newDelete("secret0")
		h.secrets++
		for _, r := range w.replicas {
			r.store.Delete(w.deleted)
		}
		pass(time.Hour)
		for name, data := range w.objects.All() {
			if before[name] == nil && strings.Contains(name, "/commits/") {
				h.lost[name] = data
				w.harm(name, "removed")
			}
		}
		h.saveOne("default", w.replicas...)
		h.passHot()
		h.putBack()
		if pass(time.Minute); !h.answers(0) {
			w.t.Error(w.replicas[0].current().Err)
		}
	}, withHot("default")...)
}

// One replica has dropped a batch by the original, while the others went on in a copy, and further.
func TestALongerForkDoesNotHideAnothersColdLines(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		pass(time.Hour)
		copied, stale, others := w.objects.All(), w.replicas[2], w.replicas[:2]
		for _, r := range others {
			r.stop()
		}
		w.apply("datasets: {default: {}, second: {}}")
		w.change(func(m *shardmap.Map) { m.Settings = m.Settings.With(2, withHot("default")...) })
		h.passHot()
		stale.stop()
		w.apply("datasets: {default: {}, second: {}}")
		w.change(func(m *shardmap.Map) { m.Settings = m.Settings.With(3, withHot("second")...) })
		w.objects.Replace(copied)
		for _, r := range others {
			r.start()
		}
		h.saveOne("second", others...)
		h.passHot()
		stale.start()
		if h.holds(stale, h.saved[0]) || h.holds(others[0], h.saved[1]) || h.answers(2) {
			w.t.Errorf("the boundary is %+v", stale.store.Boundary())
		}
	})
}

func TestASnapshotSparesTheCommitsThatColdLinesRestOn(t *testing.T) {
	inWorld(t, func(w *world) {
		h, other := newHandover(w, 0), w.catalog()
		h.saveOne("default", w.replicas...)
		h.passHot()
		h.pull(0, 1)
		h.pull(0, 2)
		w.must(other.Follow(w.t.Context()))
		early := w.objects.All()
		for other.Version < 255 {
			w.must(other.Commit(w.t.Context(), catalog.Change{}))
		}
		h.saveOne("kept", w.replicas...)
		pass(time.Hour)
		for name := range early {
			if strings.Contains(name, "/commits/") {
				w.harm(name, "truncated")
			}
		}
		if w.replicas[0].start(); !h.answers(0) {
			w.t.Error(w.replicas[0].current().Err)
		}
	}, withHot("default")...)
}

// The store goes back to when it had the segment, and no commit had yet made that cold.
func TestWhatAnArchiveStillHasIsFoundAfterItsHistoryIsGivenUp(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		w.must(w.replicas[0].flushAll())
		earlier := w.objects.All()
		h.passHot()
		w.objects.Replace(earlier)
		h.giveUpHistory()
		h.expectAnswers()
	}, withHot("default")...)
}

// The store loses the segment too, but one replica was away, and so still has the batch.
func TestWhatOneReplicaUploadsAgainIsFoundByTheOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		h, earlier, away := newHandover(w, 0), w.objects.All(), w.replicas[2]
		h.saveOne("default", w.replicas...)
		pass(testHot / 2)
		away.stop()
		h.passHot()
		w.apply("datasets: {default: {}}")
		w.objects.Replace(earlier)
		h.giveUpHistory()
		away.start()
		h.pull(2, 0)
		pass(time.Hour)
		if h.holds(w.replicas[0], h.saved[0]) || len(w.archived()) != 1 {
			w.t.Fatal("the batch has not left one replica and been uploaded by another")
		}
		h.expectAnswers()
	}, withHot("default")...)
}

func (h *handover) giveUpHistory() {
	h.change(func(m *shardmap.Map) {
		m.Shards[0] = m.Shards[0].Question(shardmap.Doubt{Until: 1, Kind: shardmap.DoubtLostHistory})
	})
	h.passHot()
}

func (h *handover) expectAnswers() {
	for i, r := range h.replicas {
		if !h.answers(i) {
			h.t.Errorf("replica %d says %v", i, r.current().Err)
		}
	}
}
