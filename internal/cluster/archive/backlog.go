package archive

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	// One pass looks at windowBatches of the log, or windowLines.
	windowBatches, windowLines = 1 << 17, 4 * segment.MaxLines
	// indexedBatches bounds the entries of archived segments that a replica keeps from one pass to the next, at about 100 bytes each.
	indexedBatches = 1 << 17
)

// backlog finds the batches of a replica's log that the store lacks.
type backlog struct {
	progress progress
	// listedTo is how far findPending last looked.
	listedTo line.Pos
	// ends has where the log ended at each recent pass, oldest first.
	ends []logEnd
	// savedEnds is like ends, but up to each the log had every batch that any replica had helped to save by then.
	savedEnds []logEnd
	// indexes has the entries of the segments that the last pass needed, by name.
	indexes map[string][]segment.Entry
}

// progress says that an archive has every batch of a log, up to Pos.
type progress struct {
	Archive string
	// Version, Losses and the sum of the Nonce are those of the catalog that showed it.
	Version, Losses, Nonce uint64
	// Pos is not stored, since it counts only once the Anchor has been found in the log.
	Pos line.Pos `json:"-"`
	// Anchor is the last batch up to there. It tells the log from an old copy, or from one that was built anew.
	Anchor anchor
}

type anchor struct {
	Pos   line.Pos
	Batch line.BatchRef
	Tag   uint32
}

func anchorOf(e segment.Entry) anchor { return anchor{e.Pos, e.BatchRef, e.Tag} }

type logEnd struct {
	pos line.Pos
	at  time.Time
}

// pending is a batch that the store lacks.
type pending struct {
	segment.Entry
	// firstPos is that of its first copy in the log.
	firstPos line.Pos
	// older, unless it is empty, names a segment that has a copy which arrived earlier, at olderPos.
	older    string
	olderPos line.Pos
}

// loadProgress starts from the log's beginning if the file is of no use. That only costs reading the index of each segment.
func (a *archiver) loadProgress(archive string) {
	data, err := os.ReadFile(a.progressPath)
	if err != nil || json.Unmarshal(data, &a.progress) != nil || a.progress.Archive != archive {
		a.progress = progress{Archive: archive}
	}
}

func (a *archiver) saveProgress() {
	data, _ := json.Marshal(a.progress) // It is plain data.
	if os.MkdirAll(filepath.Dir(a.progressPath), 0o700) == nil {
		_ = vfs.ReplaceFile(vfs.OS, a.progressPath, data) // An earlier one is as true.
	}
}

// noteEnd dates the batches that have come since the last pass. Those from before the start may be old, and so are due at once.
func (a *archiver) noteEnd() {
	end := a.store.End()
	if len(a.ends) == 0 {
		a.ends = []logEnd{{end, time.Now().Add(-uploadAfter)}}
	} else if last := a.ends[len(a.ends)-1]; end != last.pos {
		a.ends = append(a.ends, logEnd{end, time.Now()})
	}
}

// noteSavedEnd adds to savedEnds, if there may be something to upload.
func (a *archiver) noteSavedEnd() {
	for len(a.savedEnds) > 1 && a.savedEnds[1].pos <= a.progress.Pos {
		a.savedEnds = a.savedEnds[1:]
	}
	if a.store.End() <= a.progress.Pos || a.place() < 0 {
		return
	}
	began := time.Now()
	end, err := a.barrier(a.shard)
	if err == nil && end > a.store.Durable() { // Only durable batches are uploaded.
		_, err = a.store.Sync()
	}
	if err == nil {
		a.savedEnds = append(a.savedEnds, logEnd{end, began})
	}
}

// savedBefore returns the catalog's SavedBefore once some of the pending batches have been uploaded, or 0.
func (a *archiver) savedBefore(all, uploaded []pending) int64 {
	through := a.listedTo
	for i, p := range all {
		if i == len(uploaded) || uploaded[i].firstPos != p.firstPos {
			through = p.firstPos - 1
			break
		}
	}
	for _, end := range slices.Backward(a.savedEnds) {
		if end.pos <= through {
			return end.at.UnixNano()
		}
	}
	return 0
}

func (a *archiver) waitingSince() time.Time {
	for len(a.ends) > 1 && a.ends[0].pos <= a.progress.Pos {
		a.ends = a.ends[1:]
	}
	if len(a.ends) == 0 || a.ends[0].pos <= a.progress.Pos {
		return time.Time{}
	}
	return a.ends[0].at
}

// findPending returns the first batches that the store lacks, and moves the progress up to them. more says that it did not reach the log's end.
func (a *archiver) findPending(ctx context.Context, snap *store.Snapshot) (list []pending, more bool, err error) {
	if a.progress.Losses != a.log.Losses || a.progress.Version > a.log.Version {
		a.progress, a.ends = progress{Archive: a.progress.Archive, Losses: a.log.Losses}, nil
		a.noteEnd()
		a.saveProgress()
	}
	entries, upTo, err := a.window(snap)
	if err != nil {
		return nil, false, err
	}
	a.listedTo = upTo
	wanted := map[line.BatchRef]*pending{}
	for _, e := range entries {
		if e.Masked { // The copy that replaced it stands in its place, so that a flush up to here waits for that.
			e, err = snap.Lookup(e.BatchRef)
			if err != nil {
				return nil, false, err
			}
		}
		if e.Pos != 0 && a.keeps(&e.Batch) {
			wanted[e.BatchRef] = &pending{Entry: e}
		}
	}
	if err := a.strikeArchived(ctx, wanted); err != nil {
		return nil, false, err
	}
	before := a.progress
	for _, e := range entries {
		if p := wanted[e.BatchRef]; p != nil {
			p.firstPos = e.Pos
			list = append(list, *p)
			delete(wanted, e.BatchRef)
		} else if len(list) == 0 {
			a.progress.Pos, a.progress.Anchor = e.Pos, anchorOf(e)
		}
	}
	if len(list) == 0 {
		a.progress.Pos = upTo
	}
	if a.progress != before {
		a.progress.Version, a.progress.Nonce = a.log.Version, catalog.Sum(a.log.Nonce)
		a.saveProgress()
	}
	return list, upTo < min(snap.End(), a.store.Durable()) && len(entries) > 0, nil
}

// window lists the durable batches just past the progress.
func (a *archiver) window(snap *store.Snapshot) (entries []segment.Entry, upTo line.Pos, err error) {
	if a.progress.Anchor.Pos > 0 {
		at, err := snap.At(a.progress.Anchor.Pos)
		if err != nil {
			return nil, 0, err
		}
		if anchorOf(at) != a.progress.Anchor {
			a.progress.Anchor = anchor{}
		}
	}
	const atOnce = 1024
	end := min(snap.End(), a.store.Durable())
	upTo, a.progress.Pos = a.progress.Anchor.Pos, a.progress.Anchor.Pos
	for lines := 0; upTo < end && len(entries) < windowBatches && lines < windowLines; {
		var next []segment.Entry
		next, upTo, err = snap.Refs(upTo, atOnce)
		if err != nil {
			return nil, 0, err
		}
		for _, e := range next {
			if e.Pos <= end {
				entries, lines = append(entries, e), lines+int(e.Lines)
			}
		}
	}
	return entries, min(upTo, end), nil
}

// keeps reports whether a batch has neither expired nor been deleted whole.
func (a *archiver) keeps(b *line.Batch) bool {
	return b.Arrival >= a.store.HorizonOf(b.Dataset) && !a.store.Deleted().Removes(b)
}

// strikeArchived removes the batches of which the store has a copy that arrived no earlier, and notes any other copy.
func (a *archiver) strikeArchived(ctx context.Context, wanted map[line.BatchRef]*pending) error {
	var times []int64
	for ref := range maps.Keys(wanted) {
		times = append(times, ref.MinTime)
	}
	slices.Sort(times)
	hasATime := func(span table.Span) bool {
		i, _ := slices.BinarySearch(times, span.First)
		return i < len(times) && times[i] <= span.Last
	}
	kept, room := map[string][]segment.Entry{}, indexedBatches
	for _, s := range slices.Backward(a.log.Segments) {
		if len(wanted) == 0 || s.Damaged || !slices.ContainsFunc(s.Spans, hasATime) {
			continue
		}
		entries, err := a.indexOf(ctx, s)
		if err != nil {
			return err
		}
		room -= len(entries)
		if room >= 0 {
			kept[s.Name] = entries
		}
		for _, e := range entries {
			if p := wanted[e.BatchRef]; p == nil || s.Masks(e) {
				continue
			} else if e.Arrival >= p.Arrival {
				delete(wanted, e.BatchRef)
			} else {
				p.older, p.olderPos = s.Name, e.Pos
			}
		}
	}
	a.indexes = kept
	return nil
}

func (a *archiver) indexOf(ctx context.Context, s *catalog.Segment) ([]segment.Entry, error) {
	if entries, ok := a.indexes[s.Name]; ok {
		return entries, nil
	}
	source, err := a.log.Open(ctx, s)
	if err != nil {
		return nil, a.suspect(s, err)
	}
	entries, err := s.Entries(source)
	return entries, a.suspect(s, err)
}
