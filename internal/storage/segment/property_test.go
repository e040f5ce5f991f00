package segment

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/nameset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/testing/race"
)

var (
	seeds     = race.TrialsFlag[int]("seeds", 24, "how many random sources to test")
	firstSeed = flag.Uint64("first", 0, "the first seed")
)

// world draws lines that land in every kind of storage: groups with each kind of slot, text, streams and rare fields.
type world struct {
	querytest.Random
	statements []func() string
	drawn      []string
	time       func() int64
	lines      int
}

func newWorld(seed uint64) *world {
	w := &world{Random: querytest.NewRandom(seed)}
	w.lines = []int{3, 100, 1500, 4000}[w.IntN(4)]
	for range 2 + w.IntN(12) {
		w.statements = append(w.statements, w.statement())
	}
	unit := []int64{1, 1e3, 1e6, 1e9}[w.IntN(4)]
	spread := []int64{1, 20, 1e6}[w.IntN(3)]
	strays := []int64{math.MinInt64 + 1, -1e18, 0, 18e17, math.MaxInt64 - 1}
	w.time = func() int64 {
		if seed%3 == 0 && w.IntN(200) == 0 {
			return strays[w.IntN(len(strays))]
		}
		return 17e17 + unit*w.Int64N(spread)
	}
	return w
}

func (w *world) slot() func() string {
	size := 1 + w.IntN(40)
	limit := []uint64{1, 3, 50, 5000, 1 << 40, math.MaxUint64}[w.IntN(6)]
	slots := []func() string{
		func() string { return fmt.Sprint(w.Uint64N(limit)) },
		func() string { return fmt.Sprint(w.Uint64N(limit)) },
		func() string { return fmt.Sprintf("%0*d", size, w.Uint64N(limit)) },
		func() string { return w.Letters("0123456789abcdef", 2*size) },
		func() string { return w.Letters("01ab", 3+size/4) },
		func() string { return w.Letters("0123456789ABCDEF", size) },
		func() string { return fmt.Sprintf("%016x", w.Uint64N(limit)) },
		func() string { return fmt.Sprint(w.Uint64N(limit), "ms") },
		func() string { return w.Letters("1aAzZ", 1+w.IntN(size)) },
		func() string {
			return w.Letters("0123456789abcdefxyz", []int{size, 4 * size, 14 * size}[max(0, w.IntN(40)-37)])
		},
		func() string { return fmt.Sprintf("10.%d.%d.%d", w.IntN(2), w.IntN(3), w.IntN(256)) },
	}
	return slots[w.IntN(len(slots))]
}

func (w *world) statement() func() string {
	if w.IntN(4) == 0 {
		value := w.Value()
		return func() string { return w.Vary(value) }
	}
	words := []string{"order", "Failed", "for", "at", "face", "e", "ORDER"}
	gaps := []string{" ", " ", "-", "-", ".", ": ", "/", "_", "=", "%", "\n"}
	var parts []func() string
	for i := range []int{1, 1, 2, 3, 7}[w.IntN(5)] {
		if gap := gaps[w.IntN(len(gaps))]; i > 0 || w.IntN(8) == 0 {
			parts = append(parts, func() string { return gap })
		}
		if word := words[w.IntN(len(words))]; w.IntN(3) == 0 {
			parts = append(parts, func() string { return word })
		} else {
			parts = append(parts, w.slot())
		}
	}
	return func() string {
		var b strings.Builder
		for _, part := range parts {
			b.WriteString(part())
		}
		return b.String()
	}
}

// value draws from a statement that is likely to be the given one.
func (w *world) value(usual int) string {
	if w.IntN(5) == 0 {
		usual = w.Int()
	}
	v := w.statements[usual%len(w.statements)]()
	if w.IntN(30) == 0 {
		v = w.Value()
	}
	w.drawn = append(w.drawn, v)
	return v
}

func (w *world) batch() []line.Record {
	records := make([]line.Record, w.IntN([]int{3, 40, 400}[w.IntN(3)]))
	host, sparse := w.IntN(6), w.IntN(6) == 0
	for i := range records {
		r := &records[i]
		r.Time, r.Message = w.time(), w.value(w.IntN(3))
		add := func(oneIn int, name string, value func() string) {
			if w.IntN(oneIn) == 0 {
				r.Fields = append(r.Fields, line.Field{Name: name, Value: value()})
			}
		}
		if w.IntN(9) > 0 {
			add(1, "level", func() string { return []string{"error", "info", "info", fmt.Sprint(w.IntN(30))}[w.IntN(4)] })
		}
		if host > 0 {
			add(1, "host", func() string { return fmt.Sprint("web-", host) })
			add(1, "zone", func() string { return []string{"", "order", "10.0.1.7"}[host%3] })
		}
		add(1+i%2, "a", func() string { return w.value(3) })
		add(150, "a.b", func() string { return w.value(4) })
		if sparse {
			add(2, "é", func() string { return w.value(5) })
		}
		add(10, fmt.Sprint("id", w.IntN(1000)), func() string { return w.value(6) })
	}
	w.drawn = append(w.drawn, fmt.Sprint("web-", host), "error")
	return records
}

// sources returns the same batches as a memory table, a sealed segment, a merged one and a dense one.
func (w *world) sources(t *testing.T) (*model, map[string]Source) {
	m := new(model)
	for len(m.lines) < w.lines {
		records := w.batch()
		b := newBatch(uint64(len(m.batches)), records)
		b.Diverted, b.Home = w.IntN(20) == 0, line.ShardID(w.IntN(600))
		m.add(b, records)
	}
	m.sort()
	const first = 7
	memory := memtableOf(t, first, m.batches)
	snapshot := memory.Snapshot()
	// A snapshot must not see what is added later.
	if err := memory.Add(first+line.Pos(len(m.batches)), newBatch(1<<40, w.batch())); err != nil {
		t.Fatal(err)
	}
	var parts []Source
	for from := 0; from < len(m.batches); {
		to := from + 1 + w.IntN(len(m.batches)-from)
		part := memtableOf(t, first+line.Pos(from), m.batches[from:to]).Snapshot()
		if w.IntN(4) > 0 {
			part = segmentOf(t, part)
		}
		parts, from = append(parts, part), to
	}
	return m, map[string]Source{"memtable": snapshot, "sealed": segmentOf(t, snapshot), "merged": segmentOf(t, parts...), "dense": openBytes(t, denseFileOf(t, snapshot))}
}

func (w *world) keys(m *model) Range {
	pick := func(usual line.Key) line.Key {
		key := m.lines[w.IntN(len(m.lines))].Key()
		return []line.Key{usual, usual, usual, key, line.FirstKey(key.Time), line.LastKey(key.Time)}[w.IntN(6)]
	}
	return Range{After: pick(line.MinKey), Before: pick(line.MaxKey)}
}

func TestSourcesAgreeWithThePlainMatcher(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+uint64(seeds()); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			m, sources := w.sources(t)
			for name, s := range sources {
				checkBatches(t, name, s, m, w)
			}
			for range 40 {
				q := w.Query(w.drawn, w.IntN(3))
				parsed, err := syntax.Parse(q.Source)
				if err != nil {
					continue // It is past a limit.
				}
				matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !q.Match(&l.Record) })
				plan := NewPlan(parsed.Plan)
				for _, name := range slices.Sorted(maps.Keys(sources)) {
					about := fmt.Sprintf("%s, query %s", name, q.Source)
					checkScan(t, about, sources[name], plan, matches, w.keys(m), w)
					checkCount(t, about, sources[name], plan, matches, w.keys(m), w)
					checkMatchBatches(t, about, sources[name], plan, m, matches, newWorld(uint64(len(matches))))
				}
			}
		})
	}
}

func checkScan(t *testing.T, about string, s Source, p *Plan, matches []modelLine, keys Range, w *world) {
	want := slices.DeleteFunc(slices.Clone(matches), func(l modelLine) bool {
		return l.Key().Compare(keys.After) <= 0 || l.Key().Compare(keys.Before) >= 0
	})
	descending := w.IntN(2) == 0
	if descending {
		slices.Reverse(want)
	}
	scanner := s.Scan(p, keys, descending)
	scanner.Expect(w.IntN(2) * w.IntN(600))
	got, err := scanAll(t, scanner, descending)
	if err != nil {
		t.Fatalf("%s: %v", about, err)
	}
	for i := range max(len(got), len(want)) {
		if i >= len(got) || i >= len(want) || got[i].ID != want[i].ID || !sameRecord(got[i].Record, want[i].Record) {
			t.Fatalf("%s: line %d of %d, and of %d wanted:\n got %#v\nwant %#v", about, i, len(got), len(want), got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

func checkCount(t *testing.T, about string, s Source, p *Plan, matches []modelLine, keys Range, w *world) {
	from, to := keys.After.Time, keys.Before.Time
	got := Counts{
		Step: []int64{0, 7, 1e3, 1e6, int64(30 * time.Second), int64(time.Hour)}[w.IntN(6)],
		By:   []string{"", "level", "host", "zone", "a", "a.b", "é", "message", "none", "id7"}[w.IntN(10)],
	}
	if got.Step > 0 {
		from = max(from, math.MinInt64/2) // The model's arithmetic would overflow.
	}
	// The lines of batches that are not diverted are counted under the zero ID.
	want := map[line.BatchID]map[Bucket]uint64{{}: nil}
	for _, l := range matches {
		if l.Time < from || l.Time >= to {
			continue
		}
		var b Bucket
		if got.Step > 0 {
			b.Time = l.Time - (l.Time%got.Step+got.Step)%got.Step
		}
		if got.By == "message" {
			b.Value = l.Message
		} else if got.By != "" {
			value, present := query.ValueOf(&l.Record, got.By)
			if got.By == "level" && utf8.ValidString(value) {
				value = strings.ToLower(value)
			}
			b.Value, b.Absent = value, !present
		}
		var id line.BatchID
		if l.batch.Diverted {
			id = l.batch.ID
		}
		buckets := want[id]
		add(&buckets, b, 1)
		want[id] = buckets
	}
	if err := finish(s.Count(p, from, to, &got)); err != nil {
		t.Fatalf("%s: %v", about, err)
	}
	all := map[line.BatchID]map[Bucket]uint64{{}: got.Buckets}
	for _, d := range got.Diverted {
		all[d.ID] = d.Buckets
	}
	if len(all) != 1+len(got.Diverted) || !maps.EqualFunc(all, want, maps.Equal) {
		t.Fatalf("%s: count by %q in steps of %d:\n got %v\nwant %v", about, got.By, got.Step, all, want)
	}
	checkRows(t, about, s, p, from, to, &got)
	checkValues(t, about, s, p, matches, from, to)
}

// checkRows requires a count that may give Rows to equal one by buckets.
func checkRows(t *testing.T, about string, s Source, p *Plan, from, to int64, want *Counts) {
	got := Counts{Step: want.Step, By: want.By}
	got.AllowRows(from, to)
	if err := finish(Union{Sources: []Source{s}}.Count(p, from, to, &got)); err != nil {
		t.Fatalf("%s: %v", about, err)
	}
	buckets := maps.Clone(got.Buckets)
	for first, steps := range got.Rows() {
		for i, lines := range steps {
			if lines > 0 {
				add(&buckets, Bucket{first.Time + int64(i)*got.Step, first.Value, first.Absent}, lines)
			}
		}
	}
	if !maps.Equal(buckets, want.Buckets) || len(got.Buckets) > 0 && len(got.grid.values) > 0 {
		t.Fatalf("%s: rows by %q in steps of %d:\n got %v\nwant %v", about, got.By, got.Step, buckets, want.Buckets)
	}
}

// checkBatches checks everything that does not depend on a query.
func checkBatches(t *testing.T, name string, s Source, m *model, w *world) {
	info := s.Info()
	entries, err := s.Entries(nil, info.First, len(m.batches)+5)
	if err != nil || len(entries) != len(m.batches) || info.Lines != int64(len(m.lines)) {
		t.Fatalf("%s: %d batches and %d lines, want %d and %d: %v", name, len(entries), info.Lines, len(m.batches), len(m.lines), err)
	}
	var positions []line.Pos
	for i, b := range m.batches {
		header := *b
		header.Payload = nil
		pos, err := s.Find(b.BatchRef, s.Info().Last)
		if fmt.Sprint(entries[i].Batch) != fmt.Sprint(header) || pos != entries[i].Pos || err != nil || !info.Spans.Overlaps(b.MinTime, b.MinTime) {
			t.Fatalf("%s: batch %d is %+v at %d, want %+v: %v", name, i, entries[i], pos, header, err)
		}
		if w.IntN(2) == 0 {
			positions = slices.Insert(positions, w.IntN(len(positions)+1), pos)
		}
	}
	if pos, err := s.Find(newBatch(1<<40, nil).BatchRef, s.Info().Last); pos != 0 || err != nil {
		t.Fatalf("%s: found an absent batch at %d: %v", name, pos, err)
	}
	batches, err := s.Batches(positions)
	if err != nil {
		t.Fatal(err)
	}
	unvisited := map[[2]int]line.Record{}
	for i, pos := range positions {
		got, err := DecodeBatch(batches[i].Payload)
		want, _ := DecodeBatch(m.batches[pos-info.First].Payload)
		for index, r := range want {
			unvisited[[2]int{int(pos), index}] = r
		}
		if err != nil || !slices.EqualFunc(got, want, func(a, b line.Record) bool { return sameRecord(canonical(a), canonical(b)) }) {
			t.Fatalf("%s: the batch at %d came back changed: %v", name, pos, err)
		}
	}
	err = EachHash(s, positions, nil, func(pos line.Pos, index int, time int64, hash uint64) {
		place := [2]int{int(pos), index}
		if want, ok := unvisited[place]; !ok || time != want.Time || hash != HashLine(&want) {
			t.Fatalf("%s: the line at %v is not visited as %+v", name, place, want)
		}
		delete(unvisited, place)
	})
	if err != nil || len(unvisited) > 0 {
		t.Fatalf("%s: %d lines were not visited: %v", name, len(unvisited), err)
	}

	keys := w.keys(m)
	got, want, allowed := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, l := range m.lines {
		for _, f := range l.Fields {
			if keys.After.Time <= l.Time && l.Time < keys.Before.Time {
				want[f.Name] = true
			}
			at, slack := time.Unix(0, l.Time), table.NameSlack
			if !at.Add(slack).Before(time.Unix(0, keys.After.Time)) && at.Add(-slack).Before(time.Unix(0, keys.Before.Time)) {
				allowed[f.Name] = true
			}
		}
	}
	names := nameset.New(math.MaxInt, "")
	err = finish(s.Fields(keys.After.Time, keys.Before.Time, Visible{}, nil, names))
	listed, _ := names.List()
	for _, name := range listed {
		if want[name] || !allowed[name] {
			got[name] = true
		}
	}
	if err != nil || !maps.Equal(got, want) {
		t.Fatalf("%s: fields %v, want %v: %v", name, got, want, err)
	}
}
