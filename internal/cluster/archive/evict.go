package archive

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// settleTime is how long a batch stays in a log at least. Its peers have listed it by then, so that two replicas
	// which drop an old batch at different times do not go on fetching it from each other.
	settleTime = 10 * time.Second
	// maxLead is how far the boundary may pass the latest arrival. So a node whose clock is ahead makes no recent time cold.
	maxLead = time.Minute
	// evictFor is how long one pass goes on to further segments.
	evictFor = 10 * time.Second
)

var errEnough = errors.New("other work must have its turn")

// eviction is the state of dropping the batches that are past their hot periods.
type eviction struct {
	// settled is a position that the log had reached settleTime ago. It had reached settling at settlingSince.
	settled, settling line.Pos
	settlingSince     time.Time
	// coldLines and countedCold are as in Status.
	coldLines   []msg.Holding
	countedCold bool
}

// countColdLines needs every batch that has yet to be uploaded. The log's other lines are in the archive too, and the rest of those there are cold.
func (a *archiver) countColdLines(unarchived []pending) {
	boundary, lines := a.store.Boundary(), map[line.Dataset]int64{}
	if boundary == nil || a.proof == nil && a.store.HasCold() { // The catalog may be another archive's.
		return
	}
	for _, s := range a.log.Segments {
		for _, share := range s.Shares {
			lines[share.Dataset] += share.Lines - share.Masked
			if s.Cold { // The replica's own count has its erased lines.
				lines[share.Dataset] -= share.Erased
			}
		}
	}
	for _, p := range unarchived {
		if p.older == "" {
			lines[p.Dataset] += int64(p.Lines)
		}
	}
	held := a.store.Holdings()
	a.coldLines, a.countedCold = nil, true
	for _, h := range boundary.Before {
		if cold := lines[h.Dataset] - held[h.Dataset].Lines; cold > 0 && h.Arrival > a.store.HorizonOf(h.Dataset) {
			a.coldLines = append(a.coldLines, msg.Holding{Dataset: h.Dataset, Lines: uint64(cold)})
		}
	}
}

// evict drops only batches of which it has just read back a checked copy, which arrived no earlier.
func (a *archiver) evict(ctx context.Context) (worked bool, failure error) {
	m, began := a.host.Assignment(), time.Now()
	if time.Since(a.settlingSince) >= settleTime {
		a.settled, a.settling, a.settlingSince = a.settling, a.store.End(), began
	}
	if named, _ := m.Settings.Archive(); m.Settings.HasArchive() && named.MayHoldAlone() != nil { // as after a recovery from a directory
		return false, nil
	}
	if m.Settings.ShortestHot() == 0 || !a.isNamedBy(m) || a.proof == nil && a.store.HasCold() {
		return false, nil
	}
	snap, err := a.store.Snapshot()
	if err != nil {
		return false, err
	}
	limit := max(snap.LatestArrival()+int64(maxLead), a.store.Boundary().Latest())
	snap.Release()

	hot := m.Settings.HotPeriods()
	isPast := func(b *line.Batch) bool { return b.Latest() < min(limit, began.Add(-hot[b.Dataset]).UnixNano()) }
	var read map[string][]segment.Entry
	visit := func(due store.Eviction) error {
		var copies map[line.BatchRef]*line.Batch
		var unread error
		copies, read, unread = a.readBack(ctx, due.Entries, read, isPast)
		failure = cmp.Or(failure, unread)

		var before line.Horizons
		due.Entries = slices.DeleteFunc(due.Entries, func(e segment.Entry) bool {
			return copies[e.BatchRef] == nil || copies[e.BatchRef].Arrival < e.Arrival
		})
		for _, e := range due.Entries {
			before, _ = before.Raise(line.Horizon{Dataset: e.Dataset, Arrival: copies[e.BatchRef].Latest() + 1})
		}
		if before != nil {
			if err := a.markCold(ctx, func(s *catalog.Segment) bool { return read[s.Name] != nil }); err != nil {
				return err
			}
			evicted, err := a.evictFrom(ctx, due, before, hot)
			if err != nil {
				return err
			}
			worked = worked || evicted
		}
		if (worked || failure != nil) && time.Since(began) > evictFor {
			return errEnough
		}
		return ctx.Err()
	}
	err = a.store.Evictions(began.UnixNano(), hot, a.settled, visit)
	if errors.Is(err, errEnough) {
		err = nil
	}
	return worked, cmp.Or(err, failure)
}

// isNamedBy reports whether the archiver's store is the one in a map's settings.
func (a *archiver) isNamedBy(m *host.Assignment) bool {
	_, revision := m.Settings.Archive()
	return revision == a.revision
}

// evictFrom does nothing if the node's settings have come to name another archive or other hot periods.
func (a *archiver) evictFrom(ctx context.Context, due store.Eviction, before line.Horizons, hot map[line.Dataset]time.Duration) (evicted bool, err error) {
	boundary, err := a.boundaryFor(ctx, before)
	if err != nil {
		return false, err
	}
	err = a.host.InBackground(ctx, func(query.Pause) (err error) {
		a.evicting.Add(1)
		defer a.evicting.Add(-1)
		if m := a.host.Assignment(); a.isNamedBy(m) && maps.Equal(m.Settings.HotPeriods(), hot) {
			evicted, err = a.store.Evict(due, boundary)
		}
		return err
	})
	if evicted {
		a.proof = a.proof.Join(boundary)
		a.adopt()
	}
	return evicted, err
}

// readBack downloads each checked segment that has one of the batches, and returns the latest of their copies that are past.
// read has the entries of the segments that it found sound, and spares the next call those. It goes on after a failure.
func (a *archiver) readBack(ctx context.Context, batches []segment.Entry, readBefore map[string][]segment.Entry, isPast func(*line.Batch) bool) (
	copies map[line.BatchRef]*line.Batch, read map[string][]segment.Entry, failure error,
) {
	copies, read = map[line.BatchRef]*line.Batch{}, map[string][]segment.Entry{}
	var all segment.Info
	earliest := int64(math.MaxInt64)
	for _, e := range batches {
		copies[e.BatchRef], earliest = nil, min(earliest, e.Arrival)
		all.Cover(segment.Span{First: e.MinTime, Last: e.MinTime})
	}
	wanted := func(e segment.Entry) bool {
		known, isDue := copies[e.BatchRef]
		return isDue && isPast(&e.Batch) && (known == nil || known.Arrival < e.Arrival)
	}
	mayHave := func(share catalog.Share) bool {
		return share.MaxArrival >= earliest && isPast(&line.Batch{Dataset: share.Dataset, Arrival: share.MinArrival})
	}
	overlaps := func(span segment.Span) bool { return all.Spans.Overlaps(span.First, span.Last) }
	for _, s := range a.log.Segments {
		if !s.Checked() || !slices.ContainsFunc(s.Shares, mayHave) || !slices.ContainsFunc(s.Spans, overlaps) {
			continue
		}
		entries, sound := readBefore[s.Name]
		if !sound {
			var err error
			entries, err = a.indexOf(ctx, s)
			if err == nil && slices.ContainsFunc(entries, wanted) {
				_, err = a.log.Load(ctx, s)
				sound = a.suspect(s, err) == nil
			}
			failure = cmp.Or(failure, err)
		}
		for i := 0; i < len(entries) && sound; i++ {
			read[s.Name] = entries
			if wanted(entries[i]) {
				copies[entries[i].BatchRef] = &entries[i].Batch
			}
		}
	}
	return copies, read, failure
}

// hurried returns a wait that is short beside every hot period.
func (a *archiver) hurried(wait time.Duration) time.Duration {
	if hot := a.host.Assignment().Settings.ShortestHot(); hot > 0 {
		return min(wait, max(hot/4, time.Second))
	}
	return wait
}
