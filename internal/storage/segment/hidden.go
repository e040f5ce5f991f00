package segment

import (
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Hidden is the deleted lines, as rows of tables. No search sees those rows, whether
// they still hold their text or have been blanked. It is safe for concurrent use, and nil hides nothing.
type Hidden struct {
	set deletion.Set
	// horizon is the set's. Every row of a batch that the set Removes is hidden.
	horizon  int64
	count    int
	progress deletion.Progress

	mu     sync.Mutex
	tables map[table.ID]hiddenRows
	bytes  int
	// archived is nil until it is asked for, and is for an archive that has erased those deletes.
	archived *Hidden
	erased   []deletion.ID
}

// maxHiddenBytes holds the rows of a few million lines. Past it the tables are examined again.
const maxHiddenBytes, hiddenEntryBytes = 16 << 20, 64

// hiddenRows are the deleted rows among a table's first batches, in ascending order.
type hiddenRows struct {
	rows    []uint32
	frozen  rowset.Frozen
	batches int
	// haveFields is set until the rows have been blanked, unless they never had a field.
	haveFields bool
	// unerased is set if a rule takes one of the rows, which is not yet a tombstone.
	unerased bool
}

// Hide returns what hides a set's lines, in the tables of a log that has made that progress.
func Hide(set deletion.Set, progress deletion.Progress) *Hidden {
	if len(set) == 0 {
		return nil
	}
	return &Hidden{set: set, horizon: set.Horizon(), count: set.Count(), progress: progress, tables: map[table.ID]hiddenRows{}}
}

// Set returns the lines that are hidden.
func (h *Hidden) Set() deletion.Set {
	if h == nil {
		return nil
	}
	return h.set
}

// Count is that of the Set.
func (h *Hidden) Count() int {
	if h == nil {
		return 0
	}
	return h.count
}

// Progress returns what Hide was given.
func (h *Hidden) Progress() deletion.Progress {
	if h == nil {
		return nil
	}
	return h.progress
}

// InArchive returns what hides the same lines in the tables of an archive, which has erased only some of the deletes.
func (h *Hidden) InArchive(erased []deletion.ID) *Hidden {
	if h == nil {
		return nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.archived == nil || !slices.Equal(h.erased, erased) {
		h.archived, h.erased = Hide(h.set, deletion.Finished(erased)), erased
	}
	return h.archived
}

// Remaining returns the set, without the rules that take no line up to a position.
func (h *Hidden) Remaining(pos line.Pos) deletion.Set {
	if h == nil {
		return nil
	}
	return h.progress.Remaining(h.set, pos)
}

// Hiding returns a Plan that matches none of the hidden lines. It shares p's memory of matches.
func (p *Plan) Hiding(h *Hidden) *Plan {
	if h == p.hidden {
		return p
	}
	own := *p
	own.hidden = h
	return &own
}

// during returns those of some records that may list lines of a source.
func during(set deletion.Set, info *Info) deletion.Set {
	return slices.DeleteFunc(slices.Clone(set), func(r *deletion.Record) bool { return !lists(r, info) })
}

// rows returns a table's hidden rows in ascending order. The caller must not change them.
func (h *Hidden) rows(t table.Table, c table.Cursor, sets *rowset.Arena) []uint32 {
	return h.examine(t, c, sets).rows
}

func (h *Hidden) examine(t table.Table, c table.Cursor, sets *rowset.Arena) (known hiddenRows) {
	if h == nil {
		return known
	}
	info := t.Info()
	h.mu.Lock()
	known = h.tables[t.ID()]
	h.mu.Unlock()
	if known.batches < info.Batches() {
		// A memory table grows, and only its new batches are examined.
		set := h.concerning(c, info, known.batches)
		more, unerased := h.withRuledRows(set, h.deletedRows(set, c, sets, info, known.batches), c, sets, info, known.batches)
		known.unerased = known.unerased || unerased
		known.rows, known.batches = append(slices.Clip(known.rows), more...), info.Batches()
		known.frozen = freezeRows(known.rows, sets, int(info.Lines))
		known.haveFields = known.haveFields || anyHasField(c, sets, info, more)
		h.remember(t.ID(), known)
	}
	end, _ := slices.BinarySearch(known.rows, uint32(info.Lines))
	known.rows = known.rows[:end]
	return known
}

func anyHasField(c table.Cursor, sets *rowset.Arena, info *Info, rows []uint32) (found bool) {
	if len(rows) == 0 {
		return false
	}
	defer sets.Release(sets.Mark())
	set := sets.New(int(info.Lines))
	for _, row := range rows {
		set.Add(int(row))
	}
	fieldsOfSet(c, info, set, func(string) { found = true })
	return found
}

func (h *Hidden) remember(id table.ID, found hiddenRows) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bytes > maxHiddenBytes {
		clear(h.tables)
		h.bytes = 0
	}
	old, known := h.tables[id]
	if !known {
		h.bytes += hiddenEntryBytes
	}
	if found.batches > old.batches {
		h.tables[id] = found
		h.bytes += 4*(len(found.rows)-len(old.rows)) + found.frozen.Bytes() - old.frozen.Bytes()
	}
}

// deletedRows returns the rows to hide among a table's batches, from the one numbered first.
func (h *Hidden) deletedRows(set deletion.Set, c table.Cursor, sets *rowset.Arena, info *Info, first int) (deleted []uint32) {
	set = during(set, info)
	indexes, whole := map[uint32][]uint32{}, map[uint32]bool{} // by the batch's number
	var positions []line.Pos
	for number := uint32(first); (len(set) > 0 || h.horizon > 0) && int(number) < info.Batches(); number++ {
		if h.horizon > 0 && h.set.Removes(new(c.Batch(number))) {
			whole[number], positions = true, append(positions, c.Position(number))
			continue
		}
		own := set.Indexes(c.BatchID(number))
		if len(own) > 0 {
			indexes[number], positions = own, append(positions, c.Position(number))
		}
	}
	if len(positions) == 0 {
		return nil
	}
	defer sets.Release(sets.Mark())
	origins := make([]table.Origin, maxStepValues)
	for rows := range slices.Chunk(listRows(rowsOf(c, sets, info, positions)), len(origins)) {
		c.Origins(rows, origins[:len(rows)])
		for i, row := range rows {
			_, isDeleted := slices.BinarySearch(indexes[origins[i].Batch], origins[i].Index)
			if isDeleted || whole[origins[i].Batch] {
				deleted = append(deleted, row)
			}
		}
	}
	return deleted
}

// removeFrom takes a table's hidden rows out of live.
func (h *Hidden) removeFrom(live rowset.Set, t table.Table, c table.Cursor, sets *rowset.Arena) {
	for _, row := range h.rows(t, c, sets) {
		live[row/64] &^= 1 << (row % 64)
	}
}

// without returns those of a table's matches that are not hidden.
func (h *Hidden) without(found rowset.Frozen, t table.Table, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	if h == nil || found.Count() == 0 {
		return found
	}
	known, lines := h.examine(t, c, sets), int(t.Info().Lines)
	switch {
	case len(known.rows) <= fewHidden && !found.HasAny(known.rows): // Few queries match a tombstone.
		return found
	case known.batches == t.Info().Batches():
		return found.Without(known.frozen, sets, lines)
	}
	return found.Without(freezeRows(known.rows, sets, lines), sets, lines) // This is an earlier snapshot of a memory table.
}

// fewHidden rows are cheaper to look up than to take from a copy of the matches.
const fewHidden = 256

func freezeRows(rows []uint32, sets *rowset.Arena, lines int) rowset.Frozen {
	if len(rows) <= fewHidden {
		return rowset.FreezeList(rows)
	}
	defer sets.Release(sets.Mark())
	set := sets.New(lines)
	for _, row := range rows {
		set.Add(int(row))
	}
	return rowset.Freeze(set)
}

// HasText reports whether a source still holds the text of a hidden line, or a batch that is hidden whole. pause may be nil.
func (h *Hidden) HasText(s Source, pause query.Pause) (found bool, err error) {
	if info := s.Info(); h.Set().Horizon() > 0 && info.Lines > 0 {
		entries, err := s.Entries(nil, info.First, info.Batches())
		if err != nil || slices.ContainsFunc(entries, func(e Entry) bool { return h.set.Removes(&e.Batch) }) {
			return err == nil, err
		}
	}
	return h.hasLineText(s, pause)
}

func (h *Hidden) hasLineText(s Source, pause query.Pause) (found bool, err error) {
	if !slices.ContainsFunc(h.Set(), func(r *deletion.Record) bool { return h.mayConcern(r, s.Info()) }) {
		return false, nil
	}
	if old, ok := s.(*oldSegment); ok {
		return h.anyHasText(old.Sources, pause) // A block at a time, since each is decoded into memory.
	}
	tables, err := s.Tables()
	for i := 0; i < len(tables) && err == nil && !found; i++ {
		err = table.Use(tables[i], pause, func(c table.Cursor, sets *rowset.Arena) {
			hidden := h.examine(tables[i], c, sets)
			found = hidden.unerased || !allTombstones(c, hidden.rows, rowsPerStep(tables[i].Info()))
		})
	}
	return found, err
}

func (h *Hidden) anyHasText(sources []Source, pause query.Pause) (found bool, err error) {
	for i := 0; i < len(sources) && err == nil && !found; i++ {
		found, err = h.hasLineText(sources[i], pause)
	}
	return found, err
}

// allTombstones is false for a listed line that is merely blank, since nothing would hide that once its list is in a volume.
func allTombstones(c table.Cursor, rows []uint32, atOnce int) bool {
	var lines table.Records
	for chunk := range slices.Chunk(rows, atOnce) {
		lines.Read(c, chunk)
		for i := range chunk {
			var record line.Record
			lines.Get(i, &record)
			if !deletion.IsTombstone(&record) {
				return false
			}
		}
	}
	return true
}
