package archive

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore"
)

// harms each give what becomes of an object. nil removes it.
var harms = map[string]func([]byte) []byte{
	"removed":   func([]byte) []byte { return nil },
	"truncated": func(data []byte) []byte { return data[:len(data)/2] },
	"zeroed":    func(data []byte) []byte { return make([]byte, len(data)) },
	"flipped": func(data []byte) []byte {
		data = slices.Clone(data)
		data[len(data)/2] ^= 1
		return data
	},
}

func (w *world) harm(name, how string) {
	data := harms[how](w.objects.All()[name])
	w.must(w.objects.Remove(w.t.Context(), name))
	if data != nil {
		w.must(w.objects.Create(w.t.Context(), name, data))
	}
}

func (w *world) firstSegment() string { return "shards/0/segments/" + w.catalog().Segments[0].Name }

func (r *testReplica) flushAll() error { return r.flush(r.w.t.Context(), r.store.End()) }

// archiveEach makes a checked segment for each message.
func (w *world) archiveEach(messages ...string) {
	for _, message := range messages {
		w.save(w.newBatch(message, 0), w.replicas...)
		pass(time.Hour)
	}
}

func TestADamagedSegmentIsReplaced(t *testing.T) {
	readers := map[string]func(w *world){
		"a delete": func(w *world) {
			w.newDelete("hunter2")
			for _, r := range w.replicas {
				r.store.Delete(w.deleted)
			}
		},
		"a new replica": func(w *world) {
			w.replicas[1].dir = w.t.TempDir()
			w.replicas[1].start()
		},
	}
	for how := range harms {
		for reader, read := range readers {
			t.Run(how+" before "+reader, func(t *testing.T) {
				inWorld(t, func(w *world) {
					w.archiveEach("hunter2", "other")
					w.harm(w.firstSegment(), how)
					read(w)
					pass(time.Hour)
					for _, r := range w.replicas {
						if status := r.current(); status.Err != nil || len(status.Erased) != len(w.deleted) {
							w.t.Fatalf("a replica says %+v", status)
						}
					}
					if len(w.archived()) != 2 || w.segmentsWith("hunter2") != 1-len(w.deleted) {
						w.t.Errorf("the archive has %d batches, and the secret in %d segments", len(w.archived()), w.segmentsWith("hunter2"))
					}
				})
			})
		}
	}
}

func TestAFlushReplacesAMissingSegment(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("one", "two")
		w.harm(w.firstSegment(), "removed")
		w.must(w.replicas[0].flushAll())
		if pass(0); len(w.archived()) != 2 {
			w.t.Error("a batch is missing")
		}
	})
}

func TestADamagedSegmentStaysIfItIsTheOnlyCopy(t *testing.T) {
	inWorld(t, func(w *world) {
		var long strings.Builder // It puts the list of batches on another page than the first.
		for i := range 20000 {
			fmt.Fprint(&long, i*i, " ")
		}
		w.archiveEach(long.String())
		name := w.firstSegment()
		w.harm(name, "flipped")
		w.newDelete("144")
		for _, r := range w.replicas {
			r.store = w.newStore()
			r.start()
		}
		pass(5 * time.Minute)
		if err := w.replicas[0].flushAll(); err == nil || !strings.Contains(err.Error(), name) || w.objects.All()[name] == nil {
			w.t.Fatalf("a flush gives %v", err)
		}
		w.harm(name, "removed")
		pass(time.Minute)
		w.must(w.replicas[0].flushAll())
	})
}

func TestAMissingCommitIsReported(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("one", "two")
		w.harm(objstore.RecordName("shards/0/commits", 1), "removed")
		for range 2 {
			if err := w.replicas[0].flushAll(); err == nil || !strings.Contains(err.Error(), "commits/000000000001") {
				w.t.Errorf("a flush gives %v", err)
			}
			w.replicas[0].start()
		}
	})
}

func TestAShardsEmptiedFolderIsFilledAgain(t *testing.T) {
	inWorld(t, func(w *world) {
		w.archiveEach("one", "two")
		for name := range w.objects.All() {
			if strings.HasPrefix(name, "shards/") {
				w.harm(name, "removed")
			}
		}
		if w.replicas[0].flushAll() == nil {
			w.t.Error("a flush succeeds")
		}
		for _, r := range w.replicas {
			r.start()
		}
		w.must(w.replicas[0].flushAll())
		if pass(0); len(w.archived()) != 2 {
			w.t.Error("a batch is missing")
		}
	})
}
