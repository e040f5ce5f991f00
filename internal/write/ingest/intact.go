package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/survey"
)

// A request with no key takes other IDs after each delete, or lines that are sent again would stay deleted. It may keep
// its earlier IDs only if a replica shows its batches, untouched. Any doubt counts as no, which can only repeat lines.

// ErrDeleteSpreads means "send it again later".
var ErrDeleteSpreads = errors.New("the request may have been stored, and its replicas have yet to learn whether a delete has taken its lines")

// IsIntact reports whether each batch of a request with a Digest is stored, and untouched by so many deletes.
// Once a replica has shown a batch and lacked a delete, it waits, and returns ErrDeleteSpreads if ctx ends. In any other doubt it soon says no.
func (w *Writer) IsIntact(ctx context.Context, req Request, deletes int) (intact bool, _ error) {
	for b := range req.cut(line.BatchID{}) {
		intact = w.showsIntact(ctx, b.BatchRef, deletes, w.usualShardsOf(b.BatchRef)) ||
			w.showsIntact(ctx, b.BatchRef, deletes, w.farStandInsOf(ctx, b.BatchRef, deletes))
		if !intact && ctx.Err() != nil {
			return false, ErrDeleteSpreads
		} else if !intact {
			break
		}
	}
	return intact, nil
}

// usualShardsOf returns a batch's home and its first stand-in.
func (w *Writer) usualShardsOf(ref line.BatchRef) []line.ShardID {
	layout := w.layout.Load()
	home, _ := layout.HomeOf(ref)
	return slices.Compact([]line.ShardID{home, firstStandIn(ref.ID, home, layout.Written()) % line.ShardID(layout.Written())})
}

// farStandInsOf returns the other shards that have stood in for batches of a time, as far as they have said since the last delete.
func (w *Writer) farStandInsOf(ctx context.Context, ref line.BatchRef, deletes int) []line.ShardID {
	p := w.surveyAfterDelete(deletes)
	for len(p.awaited) > 0 && time.Since(p.began) < divertAfter && sleep.For(ctx, TickEvery) {
		p = w.surveyAfterDelete(deletes)
	}
	usual := w.usualShardsOf(ref)
	return slices.Compact(slices.DeleteFunc(p.StandIns(ref.MinTime), func(shard line.ShardID) bool { return slices.Contains(usual, shard) }))
}

// deleteSurvey is the survey that follows a delete. It is guarded by Writer.mu.
type deleteSurvey struct {
	deletes int
	latest  *progress
	stop    context.CancelFunc
}

// surveyAfterDelete returns the survey that follows so many deletes. The first call for them starts it.
func (w *Writer) surveyAfterDelete(deletes int) *progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := &w.afterDelete; last.latest == nil || last.deletes < deletes {
		if last.stop != nil {
			last.stop()
		}
		ctx, stop := context.WithCancel(w.ctx)
		p := newProgress(survey.Survey{}, w.layout.Load())
		*last = deleteSurvey{deletes, new(p), stop}
		if ctx.Err() == nil {
			w.tasks.Go(func() { w.runSurvey(ctx, p, func(p progress) { last.latest = &p }) })
		}
	}
	return w.afterDelete.latest
}

// showsIntact asks those of some shards that are in reach, all at once. It gives them divertAfter to show the batch.
func (w *Writer) showsIntact(ctx context.Context, ref line.BatchRef, deletes int, shards []line.ShardID) bool {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := time.AfterFunc(divertAfter, func() { cancel(nil) })
	defer patience.Stop()
	sight := w.sightOf(settings.Revision{}, 0)
	var asking sync.WaitGroup
	for _, shard := range slices.DeleteFunc(shards, func(shard line.ShardID) bool { return !sight.reaches(shard) }) {
		asking.Go(func() {
			question := &inquiry{AskHeld: msg.AskHeld{Shard: shard, Refs: []line.BatchRef{ref}, Intact: deletes}, patience: patience}
			if w.askShard(ctx, question).latest() != nil {
				cancel(errShown)
			}
		})
	}
	asking.Wait()
	return errors.Is(context.Cause(ctx), errShown)
}

var errShown = errors.New("a replica has shown the batch")
