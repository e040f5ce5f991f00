package segment

import (
	"sync"
	"sync/atomic"
	"weak"

	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// memo has what a Plan has found in each table. The lines, the histogram and the values of
// one search so share the work, as do its later rounds and others who ask the same.
type memo struct {
	mu     sync.Mutex
	tables map[table.ID]memoSlot
	// clock counts the uses of entries.
	clock uint64
	// swept is what the clock read at the last ForgetUnused.
	swept uint64
	bytes atomic.Int64
	// account, if set, also gets each change of bytes.
	account *atomic.Int64
	// twin, if it is set and still alive, is the memo of another Plan with the same matches.
	twin weak.Pointer[memo]
	// broader may be nil. It never changes once the memo is in use.
	broader *broader
}

// maxMemoBytes holds an hour or two of a busy shard if most lines match, and a day if few do.
const maxMemoBytes, memoSlotBytes, memoEntryBytes = 3 << 20, 64, 416

// A search goes through its tables once for each of its parts, so a memo that is too small for them all saves nothing.
// While the memos of an account take under roomyAccountBytes together, one may therefore have a day of any query.
const maxLongMemoBytes, roomyAccountBytes = 32 << 20, 48 << 20

// maxVariedBytes holds half an hour of a query that most lines match, counted in a dozen ways.
const maxVariedBytes = 8 << 20

func (m *memo) bound() int64 {
	if m.account != nil && m.account.Load() <= roomyAccountBytes {
		return maxLongMemoBytes
	}
	return maxMemoBytes
}

// grow notes a change in the memo's size. The caller holds mu.
func (m *memo) grow(bytes int64) {
	m.bytes.Add(bytes)
	if m.account != nil {
		m.account.Add(bytes)
	}
}

// memoSlot has no entry if none of a table's first lines match, at any time. That is the usual case in a search for an ID.
type memoSlot struct {
	entry *memoEntry
	used  uint64
	lines uint32
	// idle counts the last calls of ForgetUnused that have found the slot unused.
	idle uint32
}

func (s memoSlot) bytes() int64 {
	if s.entry == nil {
		return memoSlotBytes
	}
	return memoSlotBytes + s.entry.bytes()
}

type memoEntry struct {
	findings
	// counted is set once the table's values have been counted. values is empty until they have been again.
	counted bool
	values  valueMemories
	// scanned and firstLines are the same for a scan.
	scanned    bool
	firstLines *rememberedLines
	// unmasked is nil, or of the findings' exact matches.
	unmasked *unmaskedRows
	// divided is nil, or of matches that lie partly in diverted batches.
	divided *dividedRows
	// tallies, like values, may be of earlier matches.
	tallies storedTallies
}

// holds reports whether some rows are the very copy that the entry has of its exact matches, or of those that are counted.
func (e *memoEntry) holds(rows rowset.Frozen) bool {
	return e.exact.SameCopy(rows) || e.unmasked != nil && e.unmasked.rows.SameCopy(rows) || e.divided != nil && e.divided.own.SameCopy(rows)
}

func (e *memoEntry) bytes() int64 {
	bytes := e.firstLines.bytes() + e.unmasked.size() + e.divided.size()
	var last rowset.Frozen
	addRows := func(rows *rowset.Frozen) { // The counts that share a copy mostly follow each other.
		if !e.holds(*rows) && !rows.SameCopy(last) {
			bytes, last = bytes+rows.Bytes(), *rows
		}
	}
	for _, t := range e.tallies {
		bytes += t.bytes()
		addRows(&t.rows)
	}
	for _, v := range e.values {
		bytes += v.bytes()
		addRows(&v.rows)
	}
	return e.findings.bytes() + int64(bytes)
}

// findings are about a table's first lines. A copy may be changed, but not what it points to.
type findings struct {
	lines int
	// The matches are exact, others and trimmed together. They include all those in the span covered.
	exact   matches
	others  rowset.Frozen
	trimmed []uint32
	covered table.Span
	// hasExact says that exact has just the matches in its own span. Otherwise it has them all.
	hasExact bool
}

type matches struct {
	rowset.Frozen
	span table.Span
}

// all returns a new set of all the matches.
func (f *findings) all(sets *rowset.Arena) rowset.Set {
	rows := sets.New(f.lines)
	f.addTo(rows)
	return rows
}

func (f *findings) addTo(rows rowset.Set) {
	f.exact.AddTo(rows)
	f.others.AddTo(rows)
	for _, row := range f.trimmed {
		rows.Add(int(row))
	}
}

func (f *findings) bytes() int64 {
	return int64(memoEntryBytes + f.exact.Bytes() + f.others.Bytes() + 4*len(f.trimmed))
}

// isNothing reports whether the table's first lines have no match at any time.
func (f *findings) isNothing() bool {
	return f.covered == allTime && f.exact.Count()+f.others.Count()+len(f.trimmed) == 0
}

// use returns a table's slot, and notes the use. The caller holds mu.
func (m *memo) use(id table.ID) (s memoSlot, known bool) {
	s, known = m.tables[id]
	if known {
		m.clock++
		s.used = m.clock
		m.tables[id] = s
	}
	return s, known
}

func (m *memo) get(id table.ID) (findings, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, known := m.use(id)
	switch {
	case !known:
		return findings{}, false
	case s.entry == nil:
		return findings{lines: int(s.lines), covered: allTime}, true
	}
	return s.entry.findings, true
}

// hasNothingIn reports whether get would return findings for which isNothing.
func (m *memo) hasNothingIn(id table.ID) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	s, known := m.use(id)
	return known && s.entry == nil
}

func (m *memo) put(id table.ID, found findings) {
	const usualTables = 14
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tables == nil {
		m.tables = make(map[table.ID]memoSlot, usualTables)
	}
	var before int64
	s, known := m.tables[id]
	if known {
		before = s.bytes()
	}
	switch {
	case found.isNothing():
		s.entry = nil
	case s.entry == nil:
		s.entry = &memoEntry{findings: found}
	case s.entry.exact.SameCopy(found.exact.Frozen):
		s.entry.findings = found
	default:
		s.entry.findings, s.entry.unmasked, s.entry.divided = found, nil, nil
	}
	m.clock++
	s.lines, s.used = uint32(found.lines), m.clock
	m.tables[id] = s
	m.growWithinBound(s.bytes() - before)
}

// takeUpValues begins a count of a table's values. It returns what is remembered of those, and whether this count is not the first.
func (m *memo) takeUpValues(id table.ID) (earlier valueMemories, repeated bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id].entry
	if e == nil {
		return nil, false
	}
	repeated, e.counted = e.counted, true
	return e.values, repeated
}

// change edits a table's entry, if it has one, and keeps the account of its bytes.
func (m *memo) change(id table.ID, edit func(*memoEntry)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.tables[id].entry; e != nil {
		before := e.bytes()
		edit(e)
		m.growWithinBound(e.bytes() - before)
	}
}

// mayKeep reports whether a count of some rows may stay beside a new one. Other rows than
// the new one's must not displace matches, which may have cost far more. The caller holds mu.
func (m *memo) mayKeep(rows, latest rowset.Frozen) bool {
	return rows.SameCopy(latest) || m.bytes.Load() <= min(m.bound()*3/4, maxVariedBytes)
}

// takeUpLines is takeUpValues for a scan.
func (m *memo) takeUpLines(id table.ID) (earlier *rememberedLines, repeated bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id].entry
	if e == nil {
		return nil, false
	}
	repeated, e.scanned = e.scanned, true
	return e.firstLines, repeated
}

// putLines keeps the lines only if they displace no matches, which may have cost far more.
func (m *memo) putLines(id table.ID, lines *rememberedLines) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id].entry
	if e == nil {
		return
	}
	if more := int64(lines.bytes() - e.firstLines.bytes()); m.bytes.Load()+more <= maxMemoBytes*3/4 {
		e.firstLines = lines
		m.grow(more)
	}
}

// growWithinBound is grow, and then drops what does not fit.
func (m *memo) growWithinBound(bytes int64) {
	m.grow(bytes)
	for m.bytes.Load() > m.bound() && len(m.tables) > 1 {
		m.dropOlderHalf()
	}
}

// dropOlderHalf drops the slots whose last use was in the earlier half of the time since the oldest.
func (m *memo) dropOlderHalf() {
	oldest := m.clock
	for _, s := range m.tables {
		oldest = min(oldest, s.used)
	}
	for id, s := range m.tables {
		if s.used <= oldest+(m.clock-oldest)/2 {
			m.drop(id)
		}
	}
}

func (m *memo) drop(id table.ID) {
	m.grow(-m.tables[id].bytes())
	delete(m.tables, id)
}

// ForgetUnused drops what the Plan has found in the tables that it has not searched since the last call.
// A large table is seldom gone, and is dear to search again, so it is kept for some more calls.
func (p *Plan) ForgetUnused() {
	const linesPerCall = 100_000
	m := p.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	for id, s := range m.tables {
		s.idle++
		if s.used > m.swept {
			s.idle = 0
		}
		m.tables[id] = s
		if s.idle > s.lines/linesPerCall {
			m.drop(id)
		}
	}
	m.swept = m.clock
}

// Bytes returns the memory of the Plan and of what it remembers.
func (p *Plan) Bytes() int64 { return int64(p.query.Bytes()) + p.memo.bytes.Load() }

// ChargeTo keeps the Plan's Bytes in a sum from now on, and takes them out of the earlier one. Either may be nil.
func (p *Plan) ChargeTo(account *atomic.Int64) {
	m := p.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.account != nil {
		m.account.Add(-p.Bytes())
	}
	if account != nil {
		account.Add(p.Bytes())
	}
	m.account = account
}
