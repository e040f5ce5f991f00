package archive

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestABackupGoesOnPastASegmentThatExpiresMeanwhile(t *testing.T) {
	inWorld(t, func(w *world) {
		h := newHandover(w, 0)
		h.saveOne("default", w.replicas...)
		h.passHot()
		horizon := time.Now().UnixNano()
		h.saveOne("default", w.replicas...)
		h.passHot()
		snapshot, err := w.replicas[0].store.Snapshot()
		w.must(err)
		defer snapshot.Release()
		_, _, err = snapshot.ColdBatches(snapshot.End(), time.Now().UnixNano(), 1) // This chooses the catalog's version.
		w.must(err)

		for _, r := range w.replicas {
			r.store.Expire(horizon)
		}
		h.passHot()
		var got []line.BatchID
		for after := snapshot.End(); after != 0; {
			var batches []*line.Batch
			batches, after, err = snapshot.ColdBatches(after, 0, 1<<20)
			w.must(err)
			for _, b := range batches {
				got = append(got, b.ID)
			}
		}
		if len(got) != 1 || got[0] != h.saved[1].ID {
			w.t.Errorf("the backup has the batches %x", got)
		}
	}, withHot("default")...)
}
