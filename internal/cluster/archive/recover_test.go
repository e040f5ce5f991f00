package archive

import (
	"testing"
	"time"
)

func TestARecoveryTakesInBatchesWhoseArrivalLiesAhead(t *testing.T) {
	inWorld(t, func(w *world) {
		b := w.newBatch("ahead", 0)
		b.Arrival += int64(10 * time.Minute)
		w.save(b, w.replicas...)
		w.must(w.replicas[0].flushAll())
		for _, r := range w.replicas {
			r.stop()
			<-r.stopped
		}
		lostAt := time.Now().UnixNano()
		w.recoverBefore.Store(lostAt)
		for _, r := range w.replicas {
			r.store = w.newStore()
			r.start()
		}
		pass(time.Minute)
		for _, r := range w.replicas {
			if lines := r.store.Holdings()[0].Lines; lines != 2 || r.recoveredBefore.Load() != lostAt || r.store.Boundary().Latest() > lostAt {
				w.t.Errorf("node %d has %d lines and the boundary %v, after its recovery for %d", r.id, lines, r.store.Boundary(), r.recoveredBefore.Load())
			}
		}
		pass(time.Hour)
		if len(w.archived()) != 1 {
			w.t.Error("the batch has left the archive")
		}
	})
}
