package archive

import (
	"context"
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// uploadAfter is how long a batch waits for others to fill its segment.
	uploadAfter = 10 * time.Minute
	// maxUploadBytes bounds a segment of long lines, which is held in memory about three times.
	maxUploadBytes = 64 << 20
	// farAhead is how far past its arrival a batch is dated, if its sender's clock is wrong.
	farAhead = 24 * time.Hour
)

// class is what the batches of one segment have in common. So a small dataset that is kept long keeps no
// other's bytes, and one wrong clock does not make every old segment overlap the present.
type class struct {
	retention, hot time.Duration
	farAhead       bool
}

func (a *archiver) upload(ctx context.Context) (worked bool, err error) {
	a.noteSavedEnd()
	snap, err := a.store.Snapshot()
	if err != nil {
		return false, err
	}
	defer snap.Release()
	all, more, err := a.findPending(ctx, snap)
	if err != nil {
		return false, err
	}
	if !more {
		a.countColdLines(all)
	}
	list, full := a.firstSegment(all)
	if len(list) == 0 || !full && !more && !a.flushing(a.progress.Pos+1) && time.Since(a.waitingSince()) < a.hurried(uploadAfter) {
		delete(a.dueSince, "upload")
		return more, nil
	}
	if !a.hasTurn("upload", a.place()) {
		return false, nil
	}
	return a.paced(&a.uploadSetback, func() error { return a.uploadSegment(ctx, snap, all, list) })
}

// uploadSegment takes as many of a list as fit. all has every batch that waits.
func (a *archiver) uploadSegment(ctx context.Context, snap *store.Snapshot, all, list []pending) error {
	entries := make([]segment.Entry, len(list))
	for i, p := range list {
		entries[i] = p.Entry
	}
	segments, taken, err := a.build(ctx, snap.PartAt, snap.Applied(), entries, maxUploadBytes)
	if err != nil {
		return err
	}
	change := maskOlder(list[:taken], segments)
	change.SavedBefore = a.savedBefore(all, list[:taken])
	return a.commit(ctx, change, segments...)
}

// maskOlder returns the change that masks the older copies of some batches, which are now in the segments.
func maskOlder(uploaded []pending, segments []built) catalog.Change {
	change, older := catalog.Change{Mask: map[string][]line.Pos{}, MaskSizes: map[string][]catalog.BatchSize{}}, map[line.BatchRef]string{}
	for _, p := range uploaded {
		if p.older != "" {
			change.Mask[p.older], older[p.BatchRef] = append(change.Mask[p.older], p.olderPos), p.older
		}
	}
	for _, s := range segments {
		for _, batch := range s.batches {
			if name := older[batch.BatchRef]; name != "" {
				change.MaskSizes[name] = append(change.MaskSizes[name], batch.size())
			}
		}
	}
	return change
}

// firstSegment returns the first of the batches, and those of its class that fit in a segment with it.
func (a *archiver) firstSegment(list []pending) (chosen []pending, full bool) {
	m, lines := a.host.Assignment(), 0
	hot := m.Settings.HotPeriods()
	classOf := func(p pending) class {
		return class{m.RetentionOf(p.Dataset), hot[p.Dataset], p.MaxTime > p.Arrival+int64(farAhead)}
	}
	for _, p := range list {
		if classOf(p) != classOf(list[0]) {
			continue
		}
		lines += int(p.Lines)
		if lines > segment.MaxLines {
			return chosen, true
		}
		chosen = append(chosen, p)
	}
	return chosen, false
}

// build is builder.build, with every delete applied, and with this replica's vote.
func (a *archiver) build(ctx context.Context, partAt partFinder, applied deletion.Progress, entries []segment.Entry, maxBytes int) (segments []built, taken int, err error) {
	deleted := a.store.Deleted()
	for _, id := range a.log.Erased {
		if r, err := deleted.Find(id); err != nil {
			return nil, 0, err
		} else if r == nil {
			return nil, 0, errors.New("this node lacks the record of a delete that the archive has had")
		}
	}
	err = a.host.InBackground(ctx, func(pause query.Pause) (err error) {
		b := builder{deleted: deleted, applied: applied, pause: pause, format: a.store.Format()}
		segments, taken, err = b.build(partAt, entries, maxBytes)
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	for _, s := range segments {
		s.Votes, s.Deletes = map[string]bool{a.self(): true}, deleted.Count()
	}
	return segments, taken, nil
}
