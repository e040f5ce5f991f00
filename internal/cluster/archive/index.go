package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/catalog"
	"github.com/shardlight/shardlight/internal/storage/idindex"
)

// Each segment is uploaded with an index of its IDs. Indexes of like size are then merged, eight at a time, so that
// 400 days of a busy shard have about thirty. A large merge takes hours, so it writes one object in each pass.

const (
	// mergedAtOnce indexes of one level make one of the next. Those of topLevel, with 4,096 segments or more, stay as they are.
	mergedAtOnce, topLevel = 8, 4
	// An index is written again once one of its segments in staleShare has been removed.
	staleShare = 5
	// A replica takes over another's merge that has gone slower than slowestMerge bytes a second.
	slowestMerge = 1 << 20
	// pagesAtOnce are read from each index of a merge.
	pagesAtOnce = 64
)

// builtIndex is an index that has yet to be uploaded.
type builtIndex struct {
	entries int64
	parts   [][]byte
}

// indexKeys returns the index of one segment.
func indexKeys(keys []uint64, pause query.Pause) (x builtIndex, err error) {
	// Sorting them all at once could not pause.
	var byTopByte [256]idindex.List
	for some := range slices.Chunk(keys, 1<<14) {
		for _, key := range some {
			byTopByte[key>>56] = append(byTopByte[key>>56], idindex.NewEntry(key, 0))
		}
		if err := pause(); err != nil {
			return x, err
		}
	}
	all := make(idindex.List, 0, len(keys))
	for _, list := range byTopByte {
		slices.Sort(list)
		all = append(all, slices.Compact(list)...)
		if err := pause(); err != nil {
			return x, err
		}
	}
	layout := idindex.NewLayout(1, int64(len(all)))
	for left := all; len(x.parts) < layout.Parts(); {
		data, _, err := layout.WritePart(len(x.parts), []idindex.Source{&left}, pause)
		if errors.Is(err, idindex.ErrUneven) {
			left, x.parts, layout.Pages = all, nil, 2*layout.Pages
			continue
		} else if err != nil {
			return x, err
		}
		x.parts = append(x.parts, data)
	}
	x.entries = int64(len(all))
	return x, nil
}

func (a *archiver) uploadIndex(ctx context.Context, s built) (*catalog.Index, error) {
	x := &catalog.Index{Name: s.Name, Segments: []string{s.Name}, Entries: s.index.entries}
	for part, data := range s.index.parts {
		if err := a.log.UploadPart(ctx, x.Name, part, data); err != nil {
			return nil, err
		}
		x.Bytes += int64(len(data))
	}
	return x, nil
}

// indexing is the state of a replica's work on indexes.
type indexing struct {
	merge *indexMerge // or nil
	// reserved is the latest reservation, which was first seen at reservedAt.
	reserved   catalog.Reservation
	reservedAt time.Time
	// listedAt is when the store was last found to have every index.
	listedAt time.Time
}

// indexMerge is an index that is being made from others.
type indexMerge struct {
	result catalog.Index
	layout idindex.Layout
	inputs []*indexReader
	// part is the number of the next object. ready is that object, if its upload has failed.
	part  int
	ready []byte
}

func (a *archiver) index(ctx context.Context) (worked bool, err error) {
	if !a.awaitsIndexes {
		return a.tendIndexes(ctx)
	}
	err = a.forErasure(func() error {
		worked, err = a.tendIndexes(ctx)
		return err
	})
	return worked, err
}

func (a *archiver) tendIndexes(ctx context.Context) (worked bool, err error) {
	if a.reserved != a.log.Reserved {
		a.reserved, a.reservedAt = a.log.Reserved, time.Now()
	}
	if a.merge != nil && a.merge.result.Name == a.reserved.Name {
		return a.paced(&a.indexSetback, func() error { return a.continueMerge(ctx) })
	}
	a.merge = nil
	if time.Since(a.listedAt) > sweepEvery && a.place() >= 0 {
		if missing, err := a.log.MissingIndexes(ctx); err != nil {
			return false, err
		} else if missing != nil {
			return true, a.commit(ctx, catalog.Change{RemoveIndexes: missing})
		}
		a.listedAt = time.Now()
	}
	inputs, unindexed := a.dueIndexes(), a.firstUnindexed()
	switch {
	case inputs == nil && unindexed == nil && a.reserved.Name == "":
		delete(a.dueSince, "index")
		return false, nil
	case !a.hasTurn("index", a.place()) || a.isReservedByAnother(inputs):
		return false, nil
	case inputs != nil:
		return true, a.beginMerge(ctx, inputs, 0)
	case a.reserved.Name != "":
		return true, a.commit(ctx, catalog.Change{RemoveIndexes: []string{a.reserved.Name}})
	}
	return a.paced(&a.indexSetback, func() error { return a.rewrite(ctx, unindexed) })
}

func (a *archiver) isReservedByAnother(inputs []*catalog.Index) bool {
	var bytes int64
	for _, x := range inputs {
		bytes += x.Bytes
	}
	patience := urgentTurn + time.Duration(bytes/slowestMerge)*time.Second
	return a.reserved.Node != a.self() && slices.Contains(a.members(), a.reserved.Node) && time.Since(a.reservedAt) < patience
}

func (a *archiver) firstUnindexed() *catalog.Segment {
	for _, s := range a.log.Segments {
		if s.Index() == nil && s.Checked() {
			return s
		}
	}
	return nil
}

// liveSegments counts, for each index, those that are still in the catalog.
func (a *archiver) liveSegments() map[*catalog.Index]int {
	live := map[*catalog.Index]int{}
	for _, s := range a.log.Segments {
		live[s.Index()]++
	}
	return live
}

// indexesAreClean reports whether no index has the IDs of a segment that has been removed, which may have had deleted lines.
func (a *archiver) indexesAreClean() bool {
	live := a.liveSegments()
	return a.log.Reserved.Name == "" && !slices.ContainsFunc(a.log.Indexes, func(x *catalog.Index) bool { return live[x] < len(x.Segments) })
}

// dueIndexes returns those to make one of next, or nil.
func (a *archiver) dueIndexes() []*catalog.Index {
	live := a.liveSegments()
	var byLevel [topLevel][]*catalog.Index
	for _, x := range a.log.Indexes {
		if gone := len(x.Segments) - live[x]; gone*staleShare >= len(x.Segments) || gone > 0 && a.awaitsIndexes {
			return []*catalog.Index{x}
		}
		level := 0
		for size := len(x.Segments); size >= mergedAtOnce; size /= mergedAtOnce {
			level++
		}
		if level < topLevel {
			byLevel[level] = append(byLevel[level], x)
		}
	}
	for _, alike := range byLevel {
		if len(alike) >= mergedAtOnce {
			return alike[:mergedAtOnce]
		}
	}
	return nil
}

// beginMerge gives the result at least so many pages.
func (a *archiver) beginMerge(ctx context.Context, inputs []*catalog.Index, pages int) error {
	m, entries := &indexMerge{result: catalog.Index{Name: a.log.NewName()}}, int64(0)
	for _, x := range inputs {
		input := &indexReader{files: a.log.Files, index: x, numbers: map[int]int{idindex.AnySegment: idindex.AnySegment}}
		for number, name := range x.Segments {
			if a.log.Find(name) != nil {
				input.numbers[number], m.result.Segments = len(m.result.Segments), append(m.result.Segments, name)
			}
		}
		m.inputs, entries = append(m.inputs, input), entries+x.Entries
	}
	if m.result.Segments == nil {
		return a.commit(ctx, catalog.Change{RemoveIndexes: m.inputNames()})
	}
	m.layout = idindex.NewLayout(len(m.result.Segments), entries)
	m.layout.Pages = max(m.layout.Pages, pages)
	a.merge = m
	return a.commit(ctx, catalog.Change{Reserve: catalog.Reservation{Name: m.result.Name, Node: a.self()}})
}

func (m *indexMerge) inputNames() (names []string) {
	for _, input := range m.inputs {
		names = append(names, input.index.Name)
	}
	return names
}

func (a *archiver) continueMerge(ctx context.Context) error {
	m := a.merge
	if m.part == m.layout.Parts() {
		return a.commit(ctx, catalog.Change{AddIndexes: []*catalog.Index{&m.result}, RemoveIndexes: m.inputNames()})
	}
	if m.ready == nil {
		if err := m.writePart(ctx); err != nil {
			return a.mergeFailed(ctx, err)
		}
	}
	a.sweepIn = a.log.Edition + 1 // If another has taken the work over, the object is garbage.
	err := a.makeRoom(ctx)
	if !a.erasing {
		err = a.holdRoom(ctx, 0)
	}
	if err == nil {
		err = a.log.UploadPart(ctx, m.result.Name, m.part, m.ready)
	}
	if err != nil {
		return err
	}
	m.result.Bytes += int64(len(m.ready))
	m.part, m.ready = m.part+1, nil
	return nil
}

// writePart sets ready, or else leaves the merge as it was. It waits for the store, and so must not hold up the store's merges as InBackground would.
func (m *indexMerge) writePart(ctx context.Context) error {
	var sources []idindex.Source
	var inputs []*indexReader
	for _, input := range m.inputs {
		input = new(*input)
		input.ctx = ctx
		sources, inputs = append(sources, input), append(inputs, input)
	}
	data, entries, err := m.layout.WritePart(m.part, sources, func() error {
		gosched.GiveWay()
		return ctx.Err()
	})
	if err == nil {
		m.inputs, m.ready, m.result.Entries = inputs, data, m.result.Entries+entries
	}
	return err
}

func (a *archiver) mergeFailed(ctx context.Context, err error) error {
	m := a.merge
	if broken, ok := errors.AsType[brokenIndex](err); ok { // Its segments are then written again, each with a new one.
		return cmp.Or(a.commit(ctx, catalog.Change{RemoveIndexes: []string{broken.name, m.result.Name}}), err)
	}
	if errors.Is(err, idindex.ErrUneven) {
		inputs := slices.DeleteFunc(slices.Clone(a.log.Indexes), func(x *catalog.Index) bool { return !slices.Contains(m.inputNames(), x.Name) })
		return a.beginMerge(ctx, inputs, 2*m.layout.Pages)
	}
	return err
}

// ownIndexes returns the names of those that cover only one of some segments.
func (a *archiver) ownIndexes(segments []string) (names []string) {
	for _, name := range segments {
		if s := a.log.Find(name); s != nil && s.Index() != nil && len(s.Index().Segments) == 1 {
			names = append(names, s.Index().Name)
		}
	}
	return names
}

// brokenIndex is the error of one that is damaged or missing.
type brokenIndex struct {
	error
	name string
}

// indexReader is an idindex.Source.
type indexReader struct {
	ctx   context.Context
	files catalog.Files
	index *catalog.Index
	// numbers has the new one of each segment that is kept.
	numbers map[int]int
	// page is the first that has not been read.
	page    int
	entries []idindex.Entry
}

func (r *indexReader) Skip(entries int) { r.entries = r.entries[entries:] }

func (r *indexReader) Peek() ([]idindex.Entry, error) {
	const tries = 3
	for failures := 0; len(r.entries) == 0 && r.page < r.index.Layout().Pages; {
		err := r.read()
		if err == nil {
			continue
		} else if !catalog.IsDamage(err) && !errors.Is(err, idindex.ErrDamaged) {
			return nil, err
		}
		failures++
		if failures == tries {
			return nil, brokenIndex{fmt.Errorf("index %s: %w", r.index.Name, err), r.index.Name}
		}
	}
	return r.entries, nil
}

func (r *indexReader) read() error {
	data, err := r.files.ReadPages(r.ctx, r.index, r.page, pagesAtOnce)
	var entries []idindex.Entry
	page := r.page
	for ; len(data) > 0 && err == nil; page++ {
		entries, err = r.index.Layout().Decode(entries, page, data)
		data = data[min(len(data), idindex.PageBytes):]
	}
	if err != nil {
		return err
	}
	r.page, r.entries = page, entries[:0]
	for _, e := range entries {
		if number, kept := r.numbers[e.Segment()]; kept {
			r.entries = append(r.entries, idindex.NewEntry(uint64(e), number))
		}
	}
	return nil
}
