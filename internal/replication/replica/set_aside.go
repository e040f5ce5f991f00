package replica

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// takingBack is the state of the return of batches from sound files that the store had set aside as damaged.
type takingBack struct {
	running bool
	retryAt time.Time
}

// advanceTakingBack appends such batches as a pull would, so peers find them past their cursors.
// It waits for the record of this incarnation, which says where its part of the log begins.
func (r *Replica) advanceTakingBack() {
	t := &r.takingBack
	if t.running || r.stopped || r.damaged || !r.stored() || !r.log.HasSetAside() || !r.due(t.retryAt) {
		return
	}
	t.running = true
	end := func(err error) {
		t.running = false
		if err != nil {
			t.retryAt = r.now.Add(diskRetry)
		}
	}
	var batches []*line.Batch
	var err error
	r.run(Bulk, func() { batches, err = r.log.ReadSetAside(partBytes) }, func() {
		if len(batches) > 0 && !r.stopped {
			r.appendAll(batches, ownArrival, func(_ store.Held, _ bool, err error) { end(err) })
			return
		}
		end(err)
		if r.hole != 0 && !r.damaged && r.log.Whole(r.hole) {
			r.logger.Info("all that the replica had set aside was sound, so it has lost nothing")
			r.lost, r.hole = false, 0
			r.changed()
			r.startOver()
		}
	})
}
