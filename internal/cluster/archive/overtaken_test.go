package archive

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/objstore/objtest"
)

func TestASegmentThatAPeerReplacesFailsNoFlush(t *testing.T) {
	inWorld(t, func(w *world) {
		slow := w.replicas[2]
		var held atomic.Bool
		slow.trouble.Store(new(func(verb, name string) objtest.Outcome {
			if verb == "read" && strings.Contains(name, "/segments/") && !held.Swap(true) {
				time.Sleep(time.Hour)
			}
			return objtest.Works
		}))
		w.archiveEach("hunter2")
		pass(time.Minute)
		w.deleteEverywhere("hunter2")
		if err := slow.flushAll(); err != nil || !held.Load() {
			w.t.Errorf("a read was held: %v. The flush gives %v", held.Load(), err)
		}
	})
}
