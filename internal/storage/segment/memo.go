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
	tables map[table.ID]*memoEntry
	// clock counts the uses of entries.
	clock uint64
	// swept is what the clock read at the last ForgetUnused.
	swept uint64
	bytes atomic.Int64
	// account, if set, also gets each change of bytes.
	account *atomic.Int64
	// twin, if it is set and still alive, is the memo of another Plan with the same matches.
	twin weak.Pointer[memo]
}

// maxMemoBytes holds an hour or two of a busy shard if most lines match, and a day if few do.
const maxMemoBytes, memoEntryBytes = 3 << 20, 320

// A search goes through its tables once for each of its parts, so a memo that is too small for them all saves nothing.
// While the memos of an account take under roomyAccountBytes together, one may therefore have a day of any query.
const maxLongMemoBytes, roomyAccountBytes = 32 << 20, 48 << 20

func (m *memo) isOverfull() bool {
	if m.account != nil && m.account.Load() <= roomyAccountBytes {
		return m.bytes.Load() > maxLongMemoBytes
	}
	return m.bytes.Load() > maxMemoBytes
}

// grow notes a change in the memo's size. The caller holds mu.
func (m *memo) grow(bytes int64) {
	m.bytes.Add(bytes)
	if m.account != nil {
		m.account.Add(bytes)
	}
}

type memoEntry struct {
	findings
	used uint64
	// idle counts the last calls of ForgetUnused that have found the entry unused.
	idle int
	// counted is set once the table's values have been counted. values is nil until they have been again.
	counted bool
	values  *rememberedValues
	// scanned and firstLines are the same for a scan.
	scanned    bool
	firstLines *rememberedLines
}

func (e *memoEntry) bytes() int64 {
	return e.findings.bytes() + int64(e.values.bytes()+e.firstLines.bytes())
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
	// tallies and streams are of all the rows in exact.
	tallies []storedTally
	streams []table.StreamCount
}

type matches struct {
	rowset.Frozen
	span table.Span
}

// all returns a new set of all the matches.
func (f *findings) all(sets *rowset.Arena) rowset.Set {
	rows := sets.New(f.lines)
	f.exact.AddTo(rows)
	f.others.AddTo(rows)
	for _, row := range f.trimmed {
		rows.Add(int(row))
	}
	return rows
}

func (f *findings) bytes() int64 {
	bytes := memoEntryBytes + f.exact.Bytes() + f.others.Bytes() + 4*len(f.trimmed) + 8*len(f.streams)
	for _, t := range f.tallies {
		bytes += cellBytes * (4 + len(t.cells))
	}
	return int64(bytes)
}

func (m *memo) get(id table.ID) (findings, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id]
	if e == nil {
		return findings{}, false
	}
	m.clock++
	e.used = m.clock
	return e.findings, true
}

func (m *memo) put(id table.ID, found findings) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.change(id, func(e *memoEntry) { e.findings = found })
}

// takeUpValues begins a count of a table's values. It returns what is remembered of those, and whether this count is not the first.
func (m *memo) takeUpValues(id table.ID) (earlier *rememberedValues, repeated bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id]
	if e == nil {
		return nil, false
	}
	repeated, e.counted = e.counted, true
	return e.values, repeated
}

func (m *memo) putValues(id table.ID, values *rememberedValues) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tables[id] != nil {
		m.change(id, func(e *memoEntry) { e.values = values })
	}
}

// takeUpLines is takeUpValues for a scan.
func (m *memo) takeUpLines(id table.ID) (earlier *rememberedLines, repeated bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	e := m.tables[id]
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
	if e := m.tables[id]; e != nil && m.bytes.Load()+int64(lines.bytes()-e.firstLines.bytes()) <= maxMemoBytes*3/4 {
		m.change(id, func(e *memoEntry) { e.firstLines = lines })
	}
}

// change edits a table's entry, which may be new, and keeps the memo within its bound. The caller holds mu.
func (m *memo) change(id table.ID, edit func(*memoEntry)) {
	var before int64
	if m.tables == nil {
		m.tables = map[table.ID]*memoEntry{}
	}
	e := m.tables[id]
	if e == nil {
		e = new(memoEntry)
		m.tables[id] = e
	} else {
		before = e.bytes()
	}
	edit(e)
	m.clock++
	e.used = m.clock
	m.grow(e.bytes() - before)
	for m.isOverfull() && len(m.tables) > 1 {
		m.dropOlderHalf()
	}
}

// dropOlderHalf drops the entries whose last use was in the earlier half of the time since the oldest.
func (m *memo) dropOlderHalf() {
	oldest := m.clock
	for _, e := range m.tables {
		oldest = min(oldest, e.used)
	}
	m.drop(func(e *memoEntry) bool { return e.used <= oldest+(m.clock-oldest)/2 })
}

func (m *memo) drop(unwanted func(*memoEntry) bool) {
	for id, e := range m.tables {
		if unwanted(e) {
			m.grow(-e.bytes())
			delete(m.tables, id)
		}
	}
}

// ForgetUnused drops what the Plan has found in the tables that it has not searched since the last call.
// A large table is seldom gone, and is dear to search again, so it is kept for some more calls.
func (p *Plan) ForgetUnused() {
	const linesPerCall = 100_000
	m := p.memo
	m.mu.Lock()
	defer m.mu.Unlock()
	m.drop(func(e *memoEntry) bool {
		e.idle++
		if e.used > m.swept {
			e.idle = 0
		}
		return e.idle > e.lines/linesPerCall
	})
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
