package archive

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

func TestAFullStoreErasesADelete(t *testing.T) {
	known.Bug(t, "bug-full-store-cannot-erase.md", func(t *testing.T) {
		inWorld(t, func(w *world) {
			w.archiveEach("hunter2")
			filling := w.firstSegment()
			w.troubleAll(func(verb, _ string) objtest.Outcome {
				if verb == "create" && w.objects.All()[filling] != nil {
					return objtest.Fails
				}
				return objtest.Works
			})
			w.deleteEverywhere("hunter2")
			if pass(10 * time.Minute); w.objects.All()[filling] != nil {
				w.t.Errorf("the text is still in the store, and a replica says %+v", w.replicas[0].current())
			}
		})
	})
}

func TestNoUploadLandsAfterItsLinesAreCalledErased(t *testing.T) {
	known.Bug(t, "bug-very-late-upload-follows-erasure.md", func(t *testing.T) {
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
			pass(time.Hour)
			if len(r.current().Erased) > 0 && w.objects.Create(w.t.Context(), *late.Load(), []byte("hunter2")) == nil {
				w.t.Error("the delete is called erased, and the store has its text")
			}
		})
	})
}
