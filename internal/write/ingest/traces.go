package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// Traces is what the cluster has of a request's batches.
type Traces struct {
	// Any says that one of them is stored, even if it has expired, or is listed by a delete.
	Any bool
	// Deleted says that a delete has taken one of their lines.
	Deleted bool
	// Vias has each pushed.ViaField that their lines show.
	Vias []string
}

// AreNewerThan reports whether a survey has shown that no batch from before a change has any of the records as its earliest.
func (w *Writer) AreNewerThan(change settings.Revision, records []line.Record) bool {
	if w.layout.Load() == nil {
		return false
	}
	isNewer := w.newerThan(change)
	for i := range records {
		if !isNewer(records[i].Time) {
			return false
		}
	}
	return true
}

// Trace looks for the batches that a request with a Digest would have made before a change.
// Its no is as final as Recall's. If ctx ends before each batch is settled, it returns ErrUnsure.
func (w *Writer) Trace(ctx context.Context, req Request, change settings.Revision) (traces Traces, failure error) {
	if w.layout.Load() == nil {
		return traces, ErrUnavailable
	}
	var asking sync.WaitGroup
	var mu sync.Mutex
	for b := range req.cut(line.BatchID{}) {
		asking.Go(func() {
			found, err := w.find(ctx, inquiry{AskHeld: msg.AskHeld{Refs: []line.BatchRef{b.BatchRef}, Rules: change, WantPayload: true}, wantsAnyTrace: true})
			mu.Lock()
			defer mu.Unlock()
			if found != nil {
				err = traces.add(found.Payload)
			}
			failure = cmp.Or(failure, err)
		})
	}
	asking.Wait()
	return traces, failure
}

// IsDeletedInAnyParts reports whether a delete lists a batch that has a request's Digest and Stream, however its lines were parted.
// The request has one part. It is false if the sender named the Stream, since other requests may then share all that the parts do.
func (w *Writer) IsDeletedInAnyParts(ctx context.Context, req Request, change settings.Revision) (bool, error) {
	if layout := w.layout.Load(); layout == nil {
		return false, ErrUnavailable
	} else if layout.DeleteCount() == 0 || req.Stream != "" && !req.StreamIsHash {
		return false, nil
	}
	var whole *line.Batch
	for b := range req.cut(line.BatchID{}) {
		whole = cmp.Or(whole, b)
		whole.MinTime, whole.MaxTime = min(whole.MinTime, b.MinTime), max(whole.MaxTime, b.MaxTime)
	}
	found, err := w.find(ctx, inquiry{AskHeld: msg.AskHeld{Refs: []line.BatchRef{whole.BatchRef}, Rules: change, Prefix: whole.ID[:sharedIDBytes], Until: whole.MaxTime}})
	return found != nil, err
}

// add takes a batch's payload, which is empty if only a delete's list is left of it.
func (t *Traces) add(payload string) error {
	t.Any = true
	if payload == "" {
		t.Deleted = true
		return nil
	}
	records, err := segment.DecodeBatch([]byte(payload))
	for i := range records {
		t.Deleted = t.Deleted || deletion.IsBlank(&records[i])
		if via, has := records[i].Field(pushed.ViaField); has && !slices.Contains(t.Vias, via) {
			t.Vias = append(t.Vias, via)
		}
	}
	return err
}
