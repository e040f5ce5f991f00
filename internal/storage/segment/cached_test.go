package segment

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/testing/race"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// fleetRecord is a line of some minutes of a small fleet, in which one host's clock is behind and another's a year ahead.
func fleetRecord(w *world, i int) line.Record {
	host, at := w.IntN(300), time.Duration(i)*5*time.Millisecond
	switch host {
	case 0:
		at += 365 * 24 * time.Hour
	case 1, 2:
		at -= 3 * time.Minute
	}
	service := []string{"orders", "billing", "web", "Routing"}[host%4]
	r := line.Record{Time: int64(at), Fields: []line.Field{
		{Name: "host", Value: fmt.Sprintf("%s-%d", service, host)}, {Name: "service", Value: service},
		{Name: "level", Value: []string{"error", "warn", "info"}[min(w.IntN(12), 2)]},
	}}
	r.Message = []string{
		"no route for " + w.Letters("ghijkl", 5), "é billing is slow", fmt.Sprintf("retry %d for orders", w.IntN(4)),
		fmt.Sprintf("%s has %d routes, %s", w.Letters("ghi", 3), w.IntN(9), []string{"slow", "7"}[w.IntN(2)]),
		fmt.Sprintf("order %d-%d took %d ms", w.IntN(20), 1000+w.IntN(50), w.IntN(300)),
	}[[]int{0, 1, 2, 3, 3, 3, 4, 4, 4, 4}[w.IntN(10)]]
	if w.IntN(4) > 0 {
		r.Fields = append(r.Fields, line.Field{Name: "trace", Value: fmt.Sprintf("%016x", uint64(i/9+w.IntN(3))*0x9e3779b97f4a7c15)})
	}
	if w.IntN(500) == 0 || i > 20000 && w.IntN(3) == 0 {
		r.Fields = append(r.Fields, line.Field{Name: "note", Value: []string{"late web", `["slow"]`, "7", "a\\nroute"}[w.IntN(4)]})
	}
	return r
}

// Different queries share a few terms and nearly one range, so they come to use all that is cached for those: a leaf's
// rows, a needle's groups, inverted lists and edges. They meet a growing memory table's snapshots in any order, and its segment.
func TestWhatQueriesShareChangesNoAnswer(t *testing.T) {
	short.Skip(t)
	w, m, memory := newWorld(1), new(model), NewMemtable(1)
	var snapshots []Source
	for len(m.lines) < 27000 {
		records := make([]line.Record, 1+w.IntN(900))
		for i := range records {
			records[i] = fleetRecord(w, len(m.lines)+i)
		}
		m.add(newBatch(uint64(len(m.batches)), records), records)
		if err := memory.Add(line.Pos(len(m.batches)), m.batches[len(m.batches)-1]); err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, memory.Snapshot())
		// A snapshot sees the entries that there were at its first search.
		if err := finish(memory.Snapshot().Count(NewPlan(syntax.MustParse("late").Plan), 0, 1<<62, new(Counts))); err != nil {
			t.Fatal(err)
		}
	}
	m.sort()
	sealed := segmentOf(t, memory.Snapshot())
	UseCache(sealed, NewCache(64<<20))
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			const queries = 160
			for i := range queries {
				source := sharedQuery(w, m)
				parsed := syntax.MustParse(source)
				all := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !parsed.Filter.Match(&l.Record) })
				plan := NewPlan(parsed.Plan)
				growing := snapshots[min(i*len(snapshots)/queries+w.IntN(6), len(snapshots)-1)]
				for _, s := range []Source{sealed, growing} {
					matches := slices.DeleteFunc(slices.Clone(all), func(l modelLine) bool { return l.batch.Arrival >= int64(s.Info().Batches()) })
					for range 1 + 4*(i%4/3) {
						from := int64([]time.Duration{-time.Minute, 50 * time.Second, 90 * time.Second}[seed]) + w.Int64N(1e9)>>(i%8)
						to := int64([]time.Duration{time.Hour, 70 * time.Second, 1 << 60}[seed]) + w.Int64N(1e9)>>(i%8)
						checkPage(t, source, s, plan, matches, from, to)
					}
				}
			}
		})
	}
}

func sharedQuery(w *world, m *model) string {
	term := func() string {
		l := m.lines[w.IntN(len(m.lines))]
		f := l.Fields[w.IntN(len(l.Fields))]
		terms := []string{
			"orders", "message:orders", "service:orders", "routing", "service:=routing", "slow", "route", "route*", "7", "note:7", `"for orders"`, "level:info",
			f.Name + ":=" + query.Quote(f.Value), "host:=" + l.Fields[0].Value, query.Quote(l.Fields[len(l.Fields)-1].Value), query.Quote(l.Message),
		}
		return terms[max(w.IntN(len(terms)), w.IntN(len(terms)))]
	}
	return []string{term(), term(), term() + " " + term(), term() + " OR " + term(), term() + " NOT " + term()}[w.IntN(5)]
}

// checkHistogram checks a histogram by level, and returns the matches in its range.
func checkHistogram(t *testing.T, about string, s Source, p *Plan, all []modelLine, from, to int64) []modelLine {
	t.Helper()
	matches := slices.DeleteFunc(slices.Clone(all), func(l modelLine) bool { return l.Time < from || l.Time >= to })
	got, want := Counts{Step: int64(30 * time.Second), By: "level"}, map[Bucket]uint64{}
	for _, l := range matches {
		want[Bucket{Time: table.StepStart(l.Time, got.Step), Value: l.Fields[1].Value}]++
	}
	if err := finish(s.Count(p, from, to, &got)); err != nil || !maps.Equal(got.Buckets, want) {
		t.Fatalf("%s: the histogram is %v (%v), want %v", about, got.Buckets, err, want)
	}
	return matches
}

// checkPage checks a histogram, the lists of values, and the newest lines.
func checkPage(t *testing.T, about string, s Source, p *Plan, all []modelLine, from, to int64) {
	t.Helper()
	matches := checkHistogram(t, about, s, p, all, from, to)
	checkValues(t, about, s, p, matches, from, to)
	scanner := s.Scan(p, Range{After: line.FirstKey(from), Before: line.FirstKey(to)}, true)
	defer scanner.Close()
	for found := 0; found < 100; {
		step, err := scanner.Next()
		switch {
		case err == nil && step == Done && found == len(matches):
			return
		case err != nil || step == Done || step == Found && (found == len(matches) || scanner.Key() != matches[len(matches)-1-found].Key()):
			t.Fatalf("%s: after %d of %d lines the scan gives %v, %v (%v)", about, found, len(matches), step, scanner.Key(), err)
		case step == Found:
			found++
			var r line.Record
			if err := scanner.Record(&r); err != nil || !sameRecord(canonical(r), matches[len(matches)-found].Record) {
				t.Fatalf("%s: line %d is %v (%v), want %v", about, found, r, err, matches[len(matches)-found].Record)
			}
		}
	}
}

// Hundreds of statements have slots of every kind. New IDs and phrases come to use the filters of zones, and the groups that are cached for each shape of word.
func TestManyPatternsChangeNoAnswer(t *testing.T) {
	t.Parallel()
	const statements, linesEach = 700, 70
	w := newWorld(2)
	var records []line.Record
	for range statements {
		slots := []func() string{w.slot(), w.slot()}
		format := fmt.Sprintf("%s %s %%s %s=%%s", w.Letters("gHi", 4), w.Letters("jklm", 3), w.Letters("mno", 2))
		for range linesEach {
			records = append(records, line.Record{Message: fmt.Sprintf(format, slots[0](), slots[1]())})
		}
	}
	s := segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	UseCache(s, NewCache(64<<20))
	for range race.Trials(300) {
		words := strings.Fields(records[w.IntN(len(records))].Message)
		from := []int{0, 1, 2, 2, 2}[w.IntN(5)]
		source := query.Quote(strings.Join(words[from:min(from+1+w.IntN(3)/2, len(words))], " "))
		checkCountIn(t, map[string]Source{"cached": s}, records, source)
	}
}

// Arrays among the rare fields repeat their words, which makes those costly. They are cached from a search of all rows, but not from that of one service.
func TestCostlyLeavesChangeNoAnswer(t *testing.T) {
	t.Parallel()
	w, words := newWorld(3), []string{"key", "state", "packed", "id", "sent"}
	word := func() string { return words[w.IntN(len(words))] }
	records := make([]line.Record, 8000)
	for i := range records {
		service := w.IntN(6)
		records[i] = line.Record{Message: fmt.Sprintf("step %c %s", 'g'+(service+w.IntN(2))%6, word()), Fields: []line.Field{{Name: "service", Value: fmt.Sprint("s", service)}}}
		if service < 2 || w.IntN(3) == 0 {
			var items []string
			for range 1 + w.IntN(8) {
				items = append(items, fmt.Sprintf(`{"%s_%s":"%s"}`, word(), word(), word()))
			}
			records[i].Fields = append(records[i].Fields, line.Field{Name: fmt.Sprint("x", w.IntN(300)), Value: "[" + strings.Join(items, ",") + "]"})
		}
	}
	s := segmentOf(t, tableOf(t, len(records), func(i int) line.Record { return records[i] }))
	UseCache(s, NewCache(64<<20))
	for range race.Trials(60) {
		text := []string{word(), word() + "_" + word(), fmt.Sprintf(`%s":"%s"},{"%s`, word(), word(), word())}[w.IntN(3)]
		for _, source := range []string{fmt.Sprintf("service:s%d %s", w.IntN(6), query.Quote(text)), query.Quote(text)}[:1+w.IntN(2)] {
			checkCountIn(t, map[string]Source{"cached": s}, records, source)
		}
	}
}

// The cache keeps a column's code for each stream in one byte if that is enough, and otherwise in two.
func TestCachedCodesOfStreamsSpellEveryValue(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{255, 256} {
		fieldsOf := func(i int) []line.Field {
			return []line.Field{{Name: "host", Value: fmt.Sprint("h", i%hosts)}, {Name: "pod", Value: fmt.Sprint("p", i%hosts)}}
		}
		s := segmentOf(t, tableOf(t, 20*hosts, func(i int) line.Record { return line.Record{Time: int64(i), Message: "m", Fields: fieldsOf(i)} }))
		UseCache(s, NewCache(64<<20))
		for range 4 {
			lines, err := scanAll(t, s.Scan(NewPlan(syntax.MustParse("*").Plan), allKeys, false), false)
			if err != nil || len(lines) != 20*hosts {
				t.Fatalf("%d hosts: %d lines (%v)", hosts, len(lines), err)
			}
			for i, l := range lines {
				if !slices.Equal(l.Fields, fieldsOf(i)) {
					t.Fatalf("%d hosts: line %d has %v", hosts, i, l.Fields)
				}
			}
		}
	}
}
