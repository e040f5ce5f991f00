package segment

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// fataler is what testing.TB and rapid.T share.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

var allKeys = Range{line.MinKey, line.MaxKey}

func must(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%v", err)
	}
}

// newBatch scatters its IDs, so that their order is not that of arrival.
func newBatch(n int, records []line.Record) *line.Batch {
	b := &line.Batch{Lines: uint32(len(records)), Arrival: int64(1000 + n), Payload: EncodeBatch(records)}
	binary.BigEndian.PutUint64(b.ID[:], uint64(n+1)*0x9e3779b97f4a7c15)
	b.MinTime, b.MaxTime = math.MaxInt64, math.MinInt64
	for _, r := range records {
		b.MinTime, b.MaxTime = min(b.MinTime, r.Time), max(b.MaxTime, r.Time)
	}
	return b
}

func memtableOf(t fataler, first line.Pos, batches []*line.Batch) Source {
	t.Helper()
	m := NewMemtable(first)
	for i, b := range batches {
		must(t, m.Add(first+line.Pos(i), b))
	}
	return m.Snapshot()
}

// fileOf writes a segment, and warms the cache if there is one.
func fileOf(t fataler, cache *Cache, sources ...Source) []byte {
	t.Helper()
	var file bytes.Buffer
	w := NewWriter(&file, sources...)
	w.Cache = cache
	for done := false; !done; {
		var err error
		done, err = w.Step()
		must(t, err)
	}
	return file.Bytes()
}

func openOf(t fataler, cache *Cache, file []byte) *Segment {
	t.Helper()
	s, err := Open(bytes.NewReader(file), int64(len(file)), cache)
	must(t, err)
	return s
}

func segmentOf(t fataler, cache *Cache, sources ...Source) *Segment {
	t.Helper()
	return openOf(t, cache, fileOf(t, cache, sources...))
}

// tidy returns a copy of r that owns its text, with the fields in one order.
func tidy(r line.Record) line.Record {
	out := line.Record{Time: r.Time, Message: string([]byte(r.Message))}
	for _, f := range r.Fields {
		out.Fields = append(out.Fields, line.Field{Name: string([]byte(f.Name)), Value: string([]byte(f.Value))})
	}
	slices.SortFunc(out.Fields, func(a, b line.Field) int { return cmp.Compare(a.Name, b.Name) })
	return out
}

func sameRecord(a, b line.Record) bool {
	return a.Time == b.Time && a.Message == b.Message && slices.Equal(a.Fields, b.Fields)
}

// scanAll drains a scan, and checks the promises about watermarks.
func scanAll(t fataler, s Source, p *Plan, r Range, descending bool) ([]line.Line, error) {
	t.Helper()
	sign, mark := 1, line.MinKey
	if descending {
		sign, mark = -1, line.MaxKey
	}
	scan := s.Scan(p, r, descending)
	defer scan.Close()
	var lines []line.Line
	var record line.Record
	for {
		step, err := scan.Next()
		if err != nil || step == Done {
			return lines, err
		}
		if order := sign * scan.Key().Compare(mark); order < 0 || order == 0 && step == Found {
			t.Fatalf("key %v came after %v", scan.Key(), mark)
		}
		if mark = scan.Key(); step == Found {
			if err := scan.Record(&record); err != nil {
				return lines, err
			}
			lines = append(lines, line.Line{ID: mark.ID, Record: tidy(record)})
		}
	}
}

func countAll(s Source, p *Plan, from, to int64, c *Counts) error {
	count := s.Count(p, from, to, c)
	defer count.Close()
	for {
		if done, err := count.Next(); done || err != nil {
			return err
		}
	}
}

// model is the plain filter and sort that every Source must agree with.
type model struct {
	batches  []*line.Batch
	records  [][]line.Record
	lines    []line.Line
	sorted   bool
	diverted map[line.BatchID]bool
}

func (m *model) add(records []line.Record, diverted bool) {
	b := newBatch(len(m.batches), records)
	if diverted {
		if m.diverted == nil {
			m.diverted = map[line.BatchID]bool{}
		}
		b.Diverted, b.Home, m.diverted[b.ID] = true, 7, true
	}
	var kept []line.Record
	for i, r := range records {
		kept = append(kept, tidy(r))
		m.lines = append(m.lines, line.Line{ID: line.ID{Batch: b.ID, Index: uint32(i)}, Record: kept[i]})
	}
	m.batches, m.records, m.sorted = append(m.batches, b), append(m.records, kept), false
}

func (m *model) scan(q *query.Query, r Range) []line.Line {
	if !m.sorted {
		slices.SortFunc(m.lines, func(a, b line.Line) int { return a.Key().Compare(b.Key()) })
		m.sorted = true
	}
	var out []line.Line
	for i := range m.lines {
		l := &m.lines[i]
		if l.Key().Compare(r.After) > 0 && l.Key().Compare(r.Before) < 0 && q.Match(&l.Record) {
			out = append(out, *l)
		}
	}
	return out
}

// cell is a bucket of a diverted batch, or with no batch, of all the others.
type cell struct {
	batch line.BatchID
	Bucket
}

func (m *model) count(q *query.Query, from, to, step int64, by string) map[cell]uint64 {
	cells := map[cell]uint64{}
	for _, l := range m.scan(q, Range{line.FirstKey(from), line.FirstKey(to)}) {
		var c cell
		if m.diverted[l.ID.Batch] {
			c.batch = l.ID.Batch
		}
		if step > 0 {
			c.Time = l.Time - (l.Time%step+step)%step
		}
		if by == query.MessageField {
			c.Value = l.Message
		} else if by != "" {
			value, ok := l.Field(by)
			c.Value, c.Absent = value, !ok
		}
		cells[c]++
	}
	return cells
}

func (m *model) checkScan(t fataler, s Source, q *query.Query, r Range, descending bool) {
	t.Helper()
	got, err := scanAll(t, s, NewPlan(q), r, descending)
	must(t, err)
	if descending {
		slices.Reverse(got)
	}
	want := m.scan(q, r)
	for i := range max(len(got), len(want)) {
		if i >= len(got) || i >= len(want) || got[i].ID != want[i].ID || !sameRecord(got[i].Record, want[i].Record) {
			t.Fatalf("%q: %d lines, want %d; line %d is\n%#v, want\n%#v", q.Source, len(got), len(want), i,
				got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

func (m *model) checkCount(t fataler, s Source, q *query.Query, from, to, step int64, by string) {
	t.Helper()
	counts := Counts{Step: step, By: by}
	must(t, countAll(s, NewPlan(q), from, to, &counts))
	got := map[cell]uint64{}
	for b, n := range counts.Buckets {
		got[cell{Bucket: b}] = n
	}
	for _, d := range counts.Diverted {
		if d.Home != 7 || len(d.Buckets) == 0 {
			t.Fatalf("diverted batch %+v", d)
		}
		for b, n := range d.Buckets {
			got[cell{d.ID, b}] += n
		}
	}
	want := m.count(q, from, to, step, by)
	for c, n := range want {
		if got[c] != n {
			t.Fatalf("%q by %q step %d: %+v has %d, want %d", q.Source, by, step, c, got[c], n)
		}
	}
	if len(got) != len(want) {
		t.Fatalf("%q by %q step %d: %d buckets, want %d", q.Source, by, step, len(got), len(want))
	}
}

// checkBatches checks the batch table of a source that starts at position 1.
func (m *model) checkBatches(t fataler, s Source) {
	t.Helper()
	entries, err := s.Entries(nil, 1, len(m.batches)+1)
	must(t, err)
	if info := s.Info(); len(entries) != len(m.batches) || info.First != 1 || int(info.Last) != len(m.batches) ||
		int(info.Lines) != len(m.lines) || info.Diverted != len(m.diverted) {
		t.Fatalf("%d entries and %+v, for %d batches of %d lines", len(entries), info, len(m.batches), len(m.lines))
	}
	var positions []line.Pos
	for i, b := range m.batches {
		pos, err := s.Find(b.BatchRef)
		must(t, err)
		if e := entries[i]; int(pos) != i+1 || e.Pos != pos || !sameHeader(&e.Batch, b) {
			t.Fatalf("batch %d is found at %d, as %+v", i+1, pos, e)
		}
		other := b.BatchRef
		other.ID[23]++
		if pos, err := s.Find(other); pos != 0 || err != nil {
			t.Fatalf("a batch never added is at %d (%v)", pos, err)
		}
		positions = append(positions, pos)
	}
	batches, err := s.Batches(positions)
	must(t, err)
	for i, b := range batches {
		records, err := DecodeBatch(b.Payload)
		must(t, err)
		if !sameHeader(b, m.batches[i]) || !slices.EqualFunc(records, m.records[i], func(a, b line.Record) bool { return sameRecord(tidy(a), b) }) {
			t.Fatalf("batch %d reads back as %#v, want %#v", i+1, records, m.records[i])
		}
	}
}

func sameHeader(a, b *line.Batch) bool {
	return a.BatchRef == b.BatchRef && a.MaxTime == b.MaxTime && a.Lines == b.Lines && a.Arrival == b.Arrival &&
		a.Diverted == b.Diverted && a.Home == b.Home
}

func (m *model) checkFields(t fataler, s Source) {
	t.Helper()
	names := map[string]int{}
	for _, l := range m.lines {
		for _, f := range l.Fields {
			names[f.Name]++
		}
	}
	must(t, s.Fields(math.MinInt64, math.MaxInt64, func(name string, lines int) bool {
		names[name] -= lines
		return true
	}))
	for name, n := range names {
		if n != 0 {
			t.Fatalf("the count of field %q is off by %d", name, -n)
		}
	}
}
