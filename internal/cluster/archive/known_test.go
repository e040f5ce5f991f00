package archive

import (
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
