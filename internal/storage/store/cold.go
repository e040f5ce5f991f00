package store

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/cold"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A snapshot has the store's own batches, and the archive's cold ones that it does not hold itself:
//
//	                         boundary
//	the archive   a  b  c  d  |  e  f              e and f are passed over
//	the store           c     |  e  f  g  h        its own c is the one that counts
//
// No cold line has a timestamp from the boundary on, so a search of later times knows nothing of the archive.
// Nor does a write: a cold batch that is sent again is appended like a new one.

// UseArchive says where the cold batches are. Until then, a search that may need them fails.
func (s *Store) UseArchive(archive *cold.Shard) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.archive = archive
}

// Boundary returns the store's, which may be nil.
func (s *Store) Boundary() *line.Boundary {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.boundary
}

// RaiseBoundary makes more batches cold, and removes none. It is durable after the next Sync.
func (s *Store) RaiseBoundary(to *line.Boundary) {
	if to == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.boundary = s.boundary.Join(to)
}

// HasCold reports whether any line that has not expired may be only in the archive.
func (s *Store) HasCold() bool {
	boundary := s.Boundary()
	return boundary != nil && s.KeepsBefore(boundary.Before)
}

// KeepsBefore reports whether any batch that arrived before its dataset's time may not have expired.
func (s *Store) KeepsBefore(times line.Horizons) bool {
	return slices.ContainsFunc(times, func(h line.Horizon) bool { return s.HorizonOf(h.Dataset) < h.Arrival })
}

// maxLeftOut is how many segments a search leaves out one by one. Each makes it start over.
const maxLeftOut = 8

// coldView is a snapshot's part in the archive.
type coldView struct {
	// own is a copy of the snapshot's, since a helper may outlast that.
	own      Index
	deletes  int
	boundary *line.Boundary
	archive  *cold.Shard // or nil
	// horizon and horizons are the store's, as they were.
	horizon  int64
	horizons line.Horizons
	// used is set once a search has turned to the archive.
	used atomic.Bool
	// budget, unless 0, and unread are in bytes.
	budget, trialBytes, unread atomic.Int64

	// catalog is the version that the first such search found.
	catalog atomic.Pointer[cold.Catalog]
	leftOut atomic.Pointer[[]*cold.Error]
}

// UsesArchive reports whether any search of the snapshot has turned to the archive, and has not left it all out.
func (n *Snapshot) UsesArchive() bool {
	return n.cold != nil && n.cold.used.Load() && !n.cold.leavesOut("")
}

// LeaveOut makes later searches do without what has just failed one of them. Their answers are then partial.
func (n *Snapshot) LeaveOut(failure *cold.Error) {
	n.cold.leftOut.Store(new(append(slices.Clip(n.LeftOut()), failure)))
}

// LeftOut returns what LeaveOut was given.
func (n *Snapshot) LeftOut() []*cold.Error { return n.cold.failures() }

func (v *coldView) failures() []*cold.Error {
	if v == nil || v.leftOut.Load() == nil {
		return nil
	}
	return *v.leftOut.Load()
}

// leavesOut reports whether searches do without a segment. With no name, it reports whether they do without all.
func (v *coldView) leavesOut(name string) bool {
	failures := v.failures()
	return len(failures) > maxLeftOut || slices.ContainsFunc(failures, func(e *cold.Error) bool { return e.Segment == name })
}

// HasCold reports, without I/O, whether the snapshot's datasets may have a cold line whose time is first or later.
func (n *Snapshot) HasCold(first int64) bool {
	return n.cold != nil && n.reaches(n.cold.boundary.Before, first)
}

// reaches reports whether some dataset's time lies beyond first, and beyond what has expired.
func (n *Snapshot) reaches(times line.Horizons, first int64) bool {
	return slices.ContainsFunc(times, func(h line.Horizon) bool {
		return first < h.Arrival && n.datasets.Has(h.Dataset) && n.cold.horizonOf(h.Dataset) < h.Arrival
	})
}

func (v *coldView) horizonOf(d line.Dataset) int64 {
	if d == 0 {
		return v.horizon
	}
	return v.horizons.Of(d)
}

// isCold reports whether the boundary covers a batch that has not expired.
func (v *coldView) isCold(b *line.Batch) bool {
	return v.boundary.Covers(b) && b.Arrival >= v.horizonOf(b.Dataset)
}

// coldSegments returns those that may have cold lines with first <= time <= last.
func (n *Snapshot) coldSegments(first, last int64) (segments []*catalog.Segment, err error) {
	v := n.cold
	if !n.HasCold(first) || v.leavesOut("") {
		return nil, nil
	}
	v.used.Store(true)
	const orphans = "of an earlier archive"
	if n.reaches(v.boundary.Orphaned, first) && !v.leavesOut(orphans) {
		return nil, &cold.Error{Segment: orphans, Err: errors.New("the cluster no longer has that archive")}
	}
	if err := v.chooseCatalog(n.scheduler); err != nil {
		return nil, err
	}
	for s := range v.catalog.Load().During(first, last) {
		mayHave := func(share catalog.Share) bool {
			before := v.boundary.Of(share.Dataset)
			return max(first, share.MinArrival) < before && share.MaxArrival >= v.horizonOf(share.Dataset) &&
				n.datasets.Has(share.Dataset) && s.Overlaps(first, min(last, before-1))
		}
		if s.Cold && slices.ContainsFunc(s.Shares, mayHave) && !v.leavesOut(s.Name) {
			segments = append(segments, s)
		}
	}
	return segments, nil
}

func (v *coldView) chooseCatalog(w segment.Worker) error {
	if v.archive == nil {
		return &cold.Error{Err: cold.ErrOutOfDate}
	}
	if v.catalog.Load() != nil {
		return nil
	}
	return segment.Awaiting(w, func() error {
		latest, err := v.archive.Catalog(v.boundary)
		v.catalog.CompareAndSwap(nil, latest)
		return err
	})
}

// ErrOverBudget is in the cold.Error of a search that would download more than LimitDownloads allows.
var ErrOverBudget = errors.New("there is too much of it")

// LimitDownloads makes later counts fail at once if their segments have more than so many bytes that are not in the cache.
// A scan may end at any line, so it fails only once it has opened segments of trialBytes.
func (n *Snapshot) LimitDownloads(bytes, trialBytes int64) {
	if n.cold != nil {
		n.cold.trialBytes.Store(trialBytes)
		n.cold.budget.Store(bytes)
	}
}

// Unread returns that number of bytes, as the latest search found it.
func (n *Snapshot) Unread() int64 { return n.cold.unread.Load() }

// ArchiveSilentSince is cold.Shard.SilentSince.
func (n *Snapshot) ArchiveSilentSince(since time.Time) bool {
	return n.cold != nil && n.cold.archive != nil && n.cold.archive.SilentSince(since)
}

// coldUse is what a search wants of the archive.
type coldUse struct {
	// plan is nil for a list of fields, which reads about namesBytes of each segment.
	plan *segment.Plan
	// readsAll is false if the search may stop early.
	readsAll bool
	// descending is a scan's direction.
	descending bool
}

const namesBytes = 1 << 20

// segmentsFor is coldSegments, without those that lack the IDs which a search needs.
func (n *Snapshot) segmentsFor(use coldUse, first, last int64) ([]*catalog.Segment, error) {
	const few = 2 // Their own filters cost as few requests.
	v := n.cold
	segments, err := n.coldSegments(first, last)
	if len(segments) == 0 {
		return nil, err
	}
	var needed [][]uint64
	if use.plan != nil {
		needed = use.plan.NeededIDs()
	} else {
		segments = n.withOwnNames(segments, first, last)
	}
	for ; len(needed) > 0 && len(segments) > few && v.archive.Unread(segments) > 0; needed = needed[1:] {
		all := segments
		err := segment.Awaiting(n.scheduler, func() (err error) {
			segments, err = v.archive.Narrow(v.catalog.Load(), all, needed[0])
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	unread := v.archive.Unread(segments)
	if use.plan == nil {
		unread = min(unread, int64(len(segments))*namesBytes)
	}
	v.unread.Store(unread)
	if use.readsAll && v.isOverBudget(unread) {
		return nil, &cold.Error{Err: ErrOverBudget}
	}
	return segments, nil
}

func (v *coldView) isOverBudget(unread int64) bool {
	budget := v.budget.Load()
	return budget != 0 && unread > budget
}

// trial is for a scan that is over the budget. It returns the segments that the scan reaches first, until trialBytes
// of them are not in the cache. beyond has the times of all the others, if there are any.
func (v *coldView) trial(segments []*catalog.Segment, times segment.Span, descending bool) (allowed []*catalog.Segment, beyond segment.Span) {
	type reached struct {
		segment *catalog.Segment
		at      int64
	}
	order := make([]reached, len(segments))
	for i, s := range segments {
		for _, span := range s.Spans {
			if part, overlaps := span.Clip(times); overlaps && descending {
				order[i] = reached{s, part.Last}
			} else if overlaps {
				order[i] = reached{s, part.First}
				break
			}
		}
	}
	slices.SortFunc(order, func(a, b reached) int { return cmp.Compare(a.at, b.at) })
	if descending {
		slices.Reverse(order)
	}
	left := v.trialBytes.Load()
	for _, next := range order {
		unread := v.archive.Unread([]*catalog.Segment{next.segment})
		switch {
		case unread == 0 || left > 0:
			allowed, left = append(allowed, next.segment), left-unread
		case descending:
			return allowed, segment.Span{First: times.First, Last: next.at}
		default:
			return allowed, segment.Span{First: next.at, Last: times.Last}
		}
	}
	return allowed, beyond
}

// withOwnNames drops each segment whose fields have the names of an earlier one's, if the snapshot shows every line of that in the range.
func (n *Snapshot) withOwnNames(segments []*catalog.Segment, first, last int64) []*catalog.Segment {
	v, seen := n.cold, map[uint64]bool{}
	erased := v.catalog.Load().Erased
	if slices.ContainsFunc(n.Deleted(), func(r *deletion.Record) bool { return !slices.Contains(erased, r.ID()) }) {
		return segments
	}
	isHidden := func(share catalog.Share) bool {
		return !n.datasets.Has(share.Dataset) || share.MinArrival < v.horizonOf(share.Dataset)
	}
	return slices.DeleteFunc(segments, func(s *catalog.Segment) bool {
		if seen[s.Names] {
			return true
		}
		inRange := first <= s.Spans[0].First && s.MaxTime() < last
		seen[s.Names] = s.Names != 0 && inRange && s.IsCoveredBy(v.boundary) && !slices.ContainsFunc(s.Shares, isHidden)
		return false
	})
}

// addCold adds the archive's segments to a union of the store's own parts.
func (n *Snapshot) addCold(u *segment.Union, first, last int64, use coldUse) {
	v, own, ownFailed := n.cold, len(u.Sources), u.Failed
	segments, err := n.segmentsFor(use, first, last)
	unreadable := segment.Span{First: first, Last: v.boundary.Latest() - 1}
	slices.Reverse(segments)
	if all := len(segments); all > 0 && !use.readsAll && v.isOverBudget(v.unread.Load()) {
		segments, unreadable = v.trial(segments, segment.Span{First: first, Last: last}, use.descending)
		if len(segments) < all {
			err = &cold.Error{Err: ErrOverBudget}
		}
	}
	for _, s := range segments {
		remote := &segment.Remote{Open: func(w segment.Worker) (segment.Segment, *segment.Mask, error) { return v.openMasked(s, w) }}
		for _, span := range s.Spans {
			remote.Summary.Cover(span)
		}
		remote.Summary.Lines, remote.Erased = s.Lines(), v.catalog.Load().Erased
		u.Sources = append(u.Sources, remote)
	}
	if err != nil { // A scan that ends before those times never meets it.
		failing := &segment.Remote{Open: func(segment.Worker) (segment.Segment, *segment.Mask, error) { return nil, nil, err }}
		failing.Summary.Lines = 1
		failing.Summary.Cover(unreadable)
		u.Sources = append(u.Sources, failing)
	}
	u.Failed = func(source int, err error) error {
		switch {
		case source < own:
			return ownFailed(source, err)
		case source-own == len(segments):
			return err
		}
		return v.failed(segments[source-own], err)
	}
}

func (v *coldView) failed(s *catalog.Segment, err error) error {
	if errors.Is(err, ErrDamaged) { // One of the store's own files was read for the mask.
		return err
	}
	return v.archive.Failed(s, err)
}

// read calls use with a segment, and again after each download that it has had to wait for.
func (v *coldView) read(s *catalog.Segment, w segment.Worker, use func(segment.Segment) error) error {
	if s.Deletes > v.deletes { // It may have blanks that the snapshot would not hide.
		return &cold.Error{Err: cold.ErrOutOfDate}
	}
	return v.failed(s, segment.Awaiting(w, func() error {
		source, err := v.archive.Open(s)
		if err != nil {
			return err
		}
		return use(source)
	}))
}
