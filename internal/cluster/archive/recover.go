package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A shard that has lost its lines takes the archive's for cold ones, and copies almost nothing. The exception
// is the batches that are dated ahead: no boundary may cover those, so each replica saves them again.

// warmPeriod is how much of the newest lines a replica downloads unasked, once it has recovered.
const warmPeriod = time.Hour

// recoverer is a replica's state machine, as host.Replica documents it.
type recoverer interface {
	Recovery() replica.Recovery
	Recovered(replica.Recovery)
	Write(w *msg.Write, reply func(msg.Message))
}

func (a *archiver) recover(ctx context.Context) (worked bool, err error) {
	recovery := a.replica.Recovery()
	if recovery.Before == 0 {
		return false, nil
	}
	if _, err := a.followAndProve(ctx); err != nil { // The pass may have read the catalog before the loss.
		return false, err
	}
	if err := a.log.BeginRecovery(ctx, recovery.Before); err != nil {
		return false, err
	}
	isOld := func(share catalog.Share) bool { return share.MinArrival < recovery.Before }
	isRecovered := func(s *catalog.Segment) bool { return a.log.Inherited(s) || slices.ContainsFunc(s.Shares, isOld) }
	var before line.Horizons
	var recovered []*catalog.Segment
	for _, s := range a.log.Segments {
		for _, share := range s.Shares {
			if isOld(share) {
				before, _ = before.Raise(line.Horizon{Dataset: share.Dataset, Arrival: min(max(share.MaxArrival, s.MaxTime()), recovery.Before-1) + 1})
			}
		}
		if isRecovered(s) {
			recovered = append(recovered, s)
		}
	}
	if err := a.markCold(ctx, isRecovered); err != nil {
		return false, err
	}
	if before != nil {
		boundary, err := a.boundaryFor(ctx, before)
		if err != nil {
			return false, err
		}
		a.store.RaiseBoundary(boundary)
	}
	for _, s := range a.log.Segments { // An arrival can lie ahead too, so it cannot show that a segment came after the loss.
		if err := a.saveUncovered(ctx, s); err != nil {
			return false, err
		}
	}
	a.mu.Lock()
	a.status.Gap = a.log.Gap // So control hears of both at once.
	a.mu.Unlock()
	a.replica.Recovered(recovery)
	if time.Since(time.Unix(0, recovery.Before)) < warmPeriod {
		go a.reader.Warm(newest(recovered))
	}
	return true, nil
}

// saveUncovered gives the replica those of a segment's batches that are not cold.
func (a *archiver) saveUncovered(ctx context.Context, s *catalog.Segment) error {
	boundary := a.store.Boundary()
	if s.IsCoveredBy(boundary) {
		return nil
	}
	if s.Deletes > a.store.Deleted().Count() {
		return errors.New("this node is still fetching the records of deletes")
	}
	source, entries, err := a.loadEntries(ctx, s)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e segment.Entry) bool { return boundary.Covers(&e.Batch) || !a.keeps(&e.Batch) })
	for len(entries) > 0 {
		const linesAtOnce = 1024
		batches, err := source.Batches(positionsOf(entries, linesAtOnce))
		if err != nil {
			return err
		}
		if err := a.save(ctx, batches); err != nil {
			return err
		}
		entries = entries[len(batches):]
	}
	return nil
}

// save returns once the replica has the batches on its disk.
func (a *archiver) save(ctx context.Context, batches []*line.Batch) error {
	replies := make(chan msg.Message, len(batches))
	for _, b := range batches {
		a.replica.Write(&msg.Write{Shard: a.shard, Batch: *b, Since: b.Arrival}, func(reply msg.Message) { replies <- reply })
	}
	for range batches {
		select {
		case reply := <-replies:
			if refusal, refused := reply.(*msg.Refuse); refused {
				return fmt.Errorf("the replica cannot take the archive's lines yet: %v", refusal.Reason)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// newest returns the segments of the last warmPeriod in which lines arrived, the latest first.
func newest(segments []*catalog.Segment) []*catalog.Segment {
	arrival := func(s *catalog.Segment) int64 { return s.Shares[0].MaxArrival }
	slices.SortFunc(segments, func(a, b *catalog.Segment) int { return cmp.Compare(arrival(b), arrival(a)) })
	for i, s := range segments {
		if arrival(s) < arrival(segments[0])-int64(warmPeriod) {
			return segments[:i]
		}
	}
	return segments
}
