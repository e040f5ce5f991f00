package archive

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/objstore"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

const (
	// sweepEvery finds what a replica that died has left in the store, and what the store has lost.
	sweepEvery = 24 * time.Hour
	// examinedAtOnce is how many segments one pass searches for deleted lines.
	examinedAtOnce = 64
	// trimAfter is how long a segment may outlive its oldest batch before it is written again. Only a change of retention, or a restore, brings that about.
	trimAfter = 6 * time.Hour
	// lateUpload is how long a failed upload keeps a delete from counting as erased, since a store that cannot fence it may yet complete it.
	lateUpload = 2 * time.Minute
	// A store that refuses refusalsWhenFull commits in a row, and can be read, is taken to be full.
	refusalsWhenFull = 8
)

// upkeep is the work on segments that are in the store.
type upkeep struct {
	// checkAt is when each unchecked segment was first seen, or is to be tried again.
	checkAt map[string]time.Time
	// suspects has the segments that could not be read, each with its damage once that is certain.
	suspects map[string]error
	// putBack names those that the catalog calls damaged, and that this replica has since found sound.
	putBack map[string]bool
	// examinedAt is when those that are cold were last downloaded.
	examinedAt time.Time
	// clean names the segments that have no line of the deletes in cleanOf.
	clean   map[string]bool
	cleanOf deletion.Set
	// awaitsIndexes is set while only indexes have anything of those lines.
	awaitsIndexes bool
	// swept is the catalog's Erased, as of the last sweep, and sweptErasures its Erasures.
	swept         []deletion.ID
	sweptErasures int
	sweptAt       time.Time
	// sweepIn, unless 0, is the edition that decides on a segment which the last sweep had to leave.
	sweepIn uint64
	// resweepAfter, unless 0, is the wait for the next sweep. It doubles from each erasure and each failed upload on,
	// since nothing bounds how late a store completes an upload, and its sender may have died.
	resweepAfter time.Duration
	// uploadFailedAt is when one last did, by the catalog's Erasures.
	uploadFailedAt map[int]failedUpload
	// refusals counts the commits of expire that have failed in a row.
	refusals int
	// These are for paced.
	uploadSetback, trimSetback, indexSetback setback
	// erasing is set inside forErasure, and erasureFailed after one that failed. gaveUpAt is for giveUpUndecided.
	erasing, erasureFailed bool
	gaveUpAt               time.Time
	// These are for audit. flushesSeen is how many flushes have asked for one.
	rereadAt, recordedAt time.Time
	flushesSeen          int
}

// failedUpload has no text of the deletes that the catalog had erased.
type failedUpload struct {
	at     time.Time
	erased []deletion.ID
}

// uploadFailed returns its argument.
func (a *archiver) uploadFailed(err error) error {
	if _, isFinal := errors.AsType[*fs.PathError](err); !isFinal && !errors.Is(err, catalog.ErrOvertaken) {
		if a.uploadFailedAt == nil {
			a.uploadFailedAt = map[int]failedUpload{}
		}
		a.uploadFailedAt[a.log.Erasures()], a.resweepAfter = failedUpload{time.Now(), a.log.Erased}, retryPass
	}
	return err
}

func (a *archiver) erasedForSure() []deletion.ID {
	sure, earliest := a.swept, a.sweptErasures
	for erasures, failed := range a.uploadFailedAt {
		if time.Since(failed.at) >= lateUpload {
			delete(a.uploadFailedAt, erasures)
		} else if erasures < earliest {
			sure, earliest = failed.erased, erasures
		}
	}
	return sure
}

func unerased(deleted deletion.Set, erased []deletion.ID) deletion.Set {
	return slices.DeleteFunc(slices.Clone(deleted), func(r *deletion.Record) bool { return slices.Contains(erased, r.ID()) })
}

// erase writes again each segment that has deleted lines, and then says so in the catalog.
func (a *archiver) erase(ctx context.Context) (worked bool, err error) {
	held := a.store.Deleted()
	deleted := unerased(held, a.log.Erased)
	a.awaitsIndexes = false
	if len(deleted) == 0 {
		delete(a.dueSince, "erase")
		a.clean, a.cleanOf = nil, nil
		return false, nil
	}
	if !a.hasTurn("erase", a.place()) {
		return false, nil
	}
	if !deleted.Equal(a.cleanOf) {
		a.clean, a.cleanOf = map[string]bool{}, deleted
	}
	examined, blocked := 0, false
	for _, s := range a.log.Segments {
		if a.clean[s.Name] || !mayTouch(deleted, s) {
			continue
		}
		if a.suspects[s.Name] != nil {
			blocked = true
			continue
		}
		source, err := a.log.Open(ctx, s)
		if err != nil {
			return false, a.suspect(s, err)
		}
		if found, err := segment.Hide(deleted, deletion.Finished(a.log.Erased)).HasText(source, ctx.Err); errors.Is(err, deletion.ErrUnavailable) {
			return false, err
		} else if err != nil {
			return false, a.suspect(s, err)
		} else if found {
			return true, a.forErasure(func() error { return a.rewrite(ctx, s) })
		}
		a.clean[s.Name] = true
		examined++
		if examined == examinedAtOnce {
			return true, nil
		}
	}
	a.awaitsIndexes = !a.indexesAreClean()
	if a.awaitsIndexes || blocked {
		return false, nil
	}
	var change catalog.Change
	for _, r := range deleted {
		change.Erased = append(change.Erased, r.ID())
	}
	if slices.ContainsFunc(deleted, (*deletion.Record).IsVolume) {
		// A cluster that recovers must hold whatever the catalog says is erased.
		m := a.host.Assignment()
		if err := record(ctx, a.objects, m.Map, m.Deleted, a.credentials); err != nil {
			return false, err
		}
		change.Folded, err = folded(a.log.Erased, held)
		if err != nil {
			return false, err
		}
	}
	return true, a.forErasure(func() error { return a.commit(ctx, change) })
}

// folded returns the IDs that a set has only within its volumes.
func folded(ids []deletion.ID, set deletion.Set) (within []deletion.ID, err error) {
	for _, id := range ids {
		r, err := set.Find(id)
		if err != nil {
			return nil, err
		}
		if r != nil && !slices.Contains(set, r) {
			within = append(within, id)
		}
	}
	return within, nil
}

func mayTouch(deleted deletion.Set, s *catalog.Segment) bool {
	first, last := s.Spans[0].First, s.Spans[len(s.Spans)-1].Last
	return len(deleted.During(first, last)) > 0 ||
		slices.ContainsFunc(deleted, func(r *deletion.Record) bool { return r.Scope().Overlaps(first, last) }) ||
		slices.ContainsFunc(s.Shares, func(share catalog.Share) bool { return share.MinArrival < deleted.Horizon() })
}

// rewrite replaces a segment by one with nothing that is expired or deleted.
// A masked batch stays, since searches need it until its later copy is cold.
func (a *archiver) rewrite(ctx context.Context, s *catalog.Segment) error {
	source, entries, err := a.loadEntries(ctx, s)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(e segment.Entry) bool { return !a.keeps(&e.Batch) })
	segments, _, err := a.build(ctx, onlyPart(source), deletion.Finished(a.log.Erased), entries, math.MaxInt)
	if err != nil {
		return err
	}
	for _, rewritten := range segments {
		rewritten.Votes, rewritten.Rebuilt, rewritten.Owner = s.Votes, s.Rebuilt, max(s.Owner, 1)
		rewritten.Cold, rewritten.Damaged, rewritten.Deletes = s.Cold, s.Damaged, max(s.Deletes, rewritten.Deletes)
		for i, batch := range rewritten.batches {
			if s.Masks(batch.Entry) {
				rewritten.Masked = append(rewritten.Masked, rewritten.first+line.Pos(i))
				rewritten.CountMasked(batch.size())
			}
		}
	}
	return a.commit(ctx, catalog.Change{Remove: []string{s.Name}}, segments...)
}

// expire removes the segments that are wholly behind their datasets' horizons.
func (a *archiver) expire(ctx context.Context) (worked bool, err error) {
	var change catalog.Change
	var toTrim *catalog.Segment
	for _, s := range a.log.Segments {
		isOverdue := func(share catalog.Share) bool {
			horizon, slack := a.store.HorizonOf(share.Dataset), a.host.Assignment().PreludeOf(share.Dataset).FoldDuration(trimAfter)
			return share.MinArrival < horizon &&
				(share.MinArrival < horizon-slack || a.horizonStands(share.Dataset) || share.MaxArrival < horizon && a.outlives(s, share))
		}
		if a.hasExpired(s) {
			change.Remove = append(change.Remove, s.Name)
		} else if slices.ContainsFunc(s.Shares, isOverdue) && a.suspects[s.Name] == nil {
			toTrim = s
		}
	}
	switch {
	case change.Remove == nil && toTrim == nil:
		delete(a.dueSince, "expire")
		a.refusals = 0
		return false, nil
	case !a.hasTurn("expire", a.place()):
		return false, nil
	case change.Remove == nil:
		return a.paced(&a.trimSetback, func() error { return a.rewrite(ctx, toTrim) })
	}
	if a.refusals >= refusalsWhenFull && a.checkCharter(ctx) == nil {
		if err := a.log.RemoveEarly(ctx, change.Remove); err != nil {
			return false, err
		}
	}
	a.refusals++
	if err = a.commit(ctx, change); err == nil || errors.Is(err, catalog.ErrOvertaken) {
		a.refusals = 0
	}
	return true, err
}

// hasExpired reports whether all of a segment's batches have. The store may then lack it.
func (a *archiver) hasExpired(s *catalog.Segment) bool {
	return !slices.ContainsFunc(s.Shares, func(share catalog.Share) bool { return share.MaxArrival >= a.store.HorizonOf(share.Dataset) })
}

// horizonStands reports whether a dataset's is not moving with the clock, as after a removal or a longer retention.
func (a *archiver) horizonStands(d line.Dataset) bool {
	m := a.host.Assignment()
	retention := m.RetentionOf(d)
	return retention == 0 || m.HorizonOf(d) > m.PreludeOf(d).Fold(shardmap.HorizonAt(m.Present, retention))
}

// outlives reports whether a segment has a dataset that is now kept otherwise than one of its shares.
func (a *archiver) outlives(s *catalog.Segment, share catalog.Share) bool {
	m := a.host.Assignment()
	return slices.ContainsFunc(s.Shares, func(other catalog.Share) bool { return m.RetentionOf(other.Dataset) != m.RetentionOf(share.Dataset) })
}

// sweep removes garbage, which may have deleted lines, and notes the segments that are missing.
func (a *archiver) sweep(ctx context.Context) (worked bool, err error) {
	if time.Since(a.sweptAt) < cmp.Or(a.resweepAfter, sweepEvery) && a.sweptErasures == a.log.Erasures() && (a.sweepIn == 0 || a.log.Edition < a.sweepIn) {
		return false, nil
	}
	missing, undecided, err := a.log.Sweep(ctx)
	for _, s := range missing {
		_ = a.suspect(s, objstore.ErrAbsent) // It is for repair to report.
	}
	if err != nil {
		return false, err
	}
	a.resweepAfter = min(2*a.resweepAfter, sweepEvery)
	if a.sweptErasures != a.log.Erasures() {
		a.resweepAfter = calmPass / 2
	}
	a.swept, a.sweptErasures, a.sweptAt, a.sweepIn = a.log.Erased, a.log.Erasures(), time.Now(), 0
	if undecided {
		a.sweepIn = a.log.Edition + 1
	}
	return false, nil
}

// loadEntries fetches a segment, and lists all of its batches.
func (a *archiver) loadEntries(ctx context.Context, s *catalog.Segment) (segment.Segment, []segment.Entry, error) {
	source, err := a.log.Load(ctx, s)
	if err != nil {
		return nil, nil, a.suspect(s, err)
	}
	entries, err := source.Entries(nil, source.Info().First, source.Info().Batches())
	return source, entries, err
}
