package archive

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
)

func TestNoUploadLandsAfterItsLinesAreCalledErased(t *testing.T) {
	for _, folder := range []string{"/segments/", "/indexes/"} {
		t.Run(strings.Trim(folder, "/"), func(t *testing.T) { landAfterErasure(t, folder) })
	}
}

func landAfterErasure(t *testing.T, folder string) {
	inWorld(t, func(w *world) {
		var late atomic.Pointer[string]
		w.troubleAll(func(verb, name string) objtest.Outcome {
			if verb == "create" && strings.Contains(name, folder) && late.CompareAndSwap(nil, &name) {
				return objtest.Lingers
			}
			return objtest.Works
		})
		r := w.replicas[0]
		w.save(w.newBatch("hunter2 88-4123", 0), w.replicas...)
		for r.flushAll() != nil {
			pass(time.Second)
		}
		w.deleteEverywhere("hunter2")
		pass(10 * time.Minute)
		w.objects.Land()
		if erased, landed := len(r.current().Erased), len(w.objects.All()[*late.Load()]); erased != 1 || landed > 0 {
			w.t.Errorf("%d deletes are called erased, and %s has %d bytes", erased, *late.Load(), landed)
		}
	})
}

func TestAReplicaThatWakesAfterAnErasureUploadsNoText(t *testing.T) {
	inWorld(t, func(w *world) {
		var sent atomic.Bool
		w.replicas[0].trouble.Store(new(func(verb, name string) objtest.Outcome {
			if verb == "begin" {
				time.Sleep(time.Hour)
			} else if verb == "create" && strings.Contains(name, "/segments/") {
				sent.Store(true)
			}
			return objtest.Works
		}))
		w.save(w.newBatch("hunter2", 0), w.replicas...)
		pass(20 * time.Minute)
		w.deleteEverywhere("hunter2")
		if pass(2 * time.Hour); sent.Load() || len(w.replicas[0].current().Erased) != 1 {
			w.t.Errorf("sent: %v, and the replica says %+v", sent.Load(), w.replicas[0].current())
		}
	})
}
