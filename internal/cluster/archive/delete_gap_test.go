package archive

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// The uploader has only the second delete's record. A replica that knows only of the first delete must not
// be told that it can read the segment, and then find blanks there which it would show as lines.
func TestASegmentHasNoBlanksOfDeletesBeyondItsCount(t *testing.T) {
	inWorld(t, func(w *world) {
		for _, r := range w.replicas {
			r.stop()
			<-r.stopped
		}
		uploader, batch := w.replicas[0], w.newBatch("second", 0)
		w.save(batch, w.replicas...)
		w.newDelete("first")
		all, m := w.newDelete("second"), new(shardmap.Map)
		for _, r := range all {
			m.AddDeletion(r, 1)
		}
		uploader.store.Delete(m.ApplicableDeletions(func(d shardmap.Deletion) *deletion.Record {
			return map[deletion.ID]*deletion.Record{all[1].ID(): all[1]}[d.ID]
		}))
		uploader.start()
		w.must(uploader.flush(w.t.Context(), uploader.store.End()))
		uploader.stop()
		<-uploader.stopped
		deletes := w.catalog().Segments[0].Deletes
		want, err := segment.Blanked(batch, all[:deletes])
		w.must(err)
		if got := w.archived()[batch.BatchRef]; segment.IsIntact(got, nil) != segment.IsIntact(want, nil) {
			w.t.Errorf("the segment needs %d deletes, and has a blank that those do not explain", deletes)
		}
	})
}
