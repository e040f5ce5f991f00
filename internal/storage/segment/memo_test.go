package segment

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// growTable returns a memory table's snapshots after each batch, and its segment.
func growTable(t *testing.T, w *world) (m *model, snapshots []Source, sealed Source) {
	m, memory := new(model), NewMemtable(1)
	for len(m.lines) < min(w.lines, 1500) {
		records := w.batch()
		b := newBatch(uint64(len(m.batches)), records)
		m.add(b, records)
		if err := memory.Add(line.Pos(len(m.batches)), b); err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, memory.Snapshot())
	}
	m.sort()
	return m, snapshots, segmentOf(t, memory.Snapshot())
}

// matchesIn returns the lines of a source that a plan's filter matches.
func (m *model) matchesIn(s Source, p *Plan) []modelLine {
	return slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool {
		return !slices.Contains(m.batches[:s.Info().Batches()], l.batch) || !p.query.Match(&l.Record)
	})
}

// A plan starts from a broader one that has searched earlier, later or no snapshots, over any range.
func TestNarrowingChangesNoAnswer(t *testing.T) {
	t.Parallel()
	narrowed := 0
	for seed := range uint64(race.Trials(8)) {
		w := newWorld(seed)
		m, sources, sealed := growTable(t, w)
		pick := func() (Source, Range) {
			return []Source{sealed, sources[w.IntN(len(sources))]}[w.IntN(2)], []Range{allKeys, w.keys(m)}[w.IntN(2)]
		}
		for range 10 {
			plans, terms := map[string]*Plan{}, []string{"(/./ OR " + w.Query(w.drawn, 0).Source + ")"}
			for range 4 {
				terms = slices.Insert(terms, w.IntN(len(terms)+1), []string{"", "-"}[w.IntN(2)]+"("+w.Query(w.drawn, 0).Source+")")
				text := strings.Join(terms, " ")
				parsed, err := syntax.Parse(text)
				if err != nil {
					break // It is past a limit.
				}
				plan := NewPlan(parsed.Plan)
				plan.StartFromBroader(func(key string) *Plan { return plans[key] })
				plans[plan.FilterKey()] = plan
				if plan.memo.broader != nil {
					narrowed++
				}
				for range 3 {
					s, keys := pick()
					checkCount(t, text, s, plan, m.matchesIn(s, plan), keys, w)
					s, keys = pick()
					checkScan(t, text, s, plan, m.matchesIn(s, plan), keys, w)
				}
			}
		}
	}
	if narrowed < 10 {
		t.Errorf("only %d plans started from a broader one", narrowed)
	}
}

// One Plan serves snapshots whose masks differ, and what it remembers for one must not show in another.
func TestRememberedMasksChangeNoAnswer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(race.Trials(6)) {
		w := newWorld(seed)
		m, sources, sealed := growTable(t, w)
		masks := []*Mask{nil}
		for range 3 { // Each may hide as many lines as another.
			masks = append(masks, masks[w.IntN(len(masks))].With(MaskedBatch{Pos: line.Pos(1 + w.IntN(len(m.batches)))}))
		}
		ranges := []Range{allKeys, w.keys(m)}
		for _, text := range []string{"*", "-level:error", w.Query(w.drawn, 0).Source} {
			parsed, err := syntax.Parse(text)
			if err != nil {
				continue // It is past a limit.
			}
			plan := NewPlan(parsed.Plan)
			for range 12 {
				s, mask := []Source{sealed, sources[len(sources)-1]}[w.IntN(2)], masks[w.IntN(len(masks))]
				matches := slices.DeleteFunc(m.matchesIn(s, plan), func(l modelLine) bool {
					return mask.Has(line.Pos(1 + slices.Index(m.batches, l.batch)))
				})
				keys := ranges[w.IntN(len(ranges))]
				for way := range uint64(4) {
					checkCount(t, text, s, plan.Masking(mask), matches, keys, &world{Random: querytest.NewRandom(seed + way%2)})
				}
				checkScan(t, text, s, plan.Masking(mask), matches, keys, w)
			}
		}
	}
}

// One Plan meets a memory table's snapshots in any order, and its segment, over a few ranges that come back.
func TestRememberedFindingsChangeNoAnswer(t *testing.T) {
	for seed := range uint64(race.Trials(8)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed)
			m, sources, sealed := growTable(t, w)
			ranges := []Range{allKeys, w.keys(m), w.keys(m)}
			for range 6 {
				q := w.Query(w.drawn, w.IntN(2))
				parsed, err := syntax.Parse(q.Source)
				if err != nil {
					continue // It is past a limit.
				}
				all := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !q.Match(&l.Record) })
				plan := NewPlan(parsed.Plan)
				for range 12 {
					s := []Source{sealed, sources[w.IntN(len(sources))]}[w.IntN(2)]
					matches := slices.DeleteFunc(slices.Clone(all), func(l modelLine) bool {
						return !slices.Contains(m.batches[:s.Info().Batches()], l.batch)
					})
					keys, ways := ranges[w.IntN(len(ranges))], w.Uint64()
					for again := range uint64(4) {
						checkCount(t, q.Source, s, plan, matches, keys, &world{Random: querytest.NewRandom(ways + again%2)})
					}
					checkScan(t, q.Source, s, plan, matches, ranges[w.IntN(len(ranges))], w)
				}
			}
		})
	}
}

func TestExpressionsOverLargeGroupsAreSieved(t *testing.T) {
	t.Parallel()
	w, m := newWorld(1), new(model)
	var records []line.Record
	for i := range 4000 {
		message := []string{
			fmt.Sprintf("took %d ms", w.IntN(3000)), fmt.Sprintf("user %d from %d.%d", w.IntN(5e6), w.IntN(256), w.IntN(256)),
			fmt.Sprintf("code %05d", w.IntN(20000)), fmt.Sprintf("at %d", w.Uint64N(1e19)>>w.IntN(64)),
			fmt.Sprintf("id %s of %s v%d", w.Letters("0123456789abcdef", 32), w.Letters("0123456789ABCDEF", 5), w.IntN(3)),
			fmt.Sprintf("7%s %d by 200 %dms", w.Letters("fromx", 4), w.IntN(200), w.IntN(90)),
		}[i%6]
		records = append(records, line.Record{Time: int64(i), Message: message})
	}
	m.add(newBatch(0, records), records)
	m.sort()
	s := segmentOf(t, memtableOf(t, 1, m.batches).Snapshot())
	for _, expression := range []string{
		`took 5\d\d ms`, `5\d ms`, `took \d*[37] `, `took [1-9]\b`, `took 0?\d\b`, `user 2\d{5}\D`, `user \d*7 from 1`, `user [124]\d* from \d\d\.2`,
		`from 1\d\D`, `code 0`, `code 00\d*9`, `code 1\d{4}$`, `code \d{4}$`, `at [1-8]\d{18}`, `at 9`, `at \d*99`, `\d{7}`,
		`id 3\d\D`, `id [a-c]\w* of F`, `of [0-3]A`, `id \w*7 of`, `f v[12]`, `fr\w* 1\d\D`, `om 1\d* by \d+ 8\dms`, `x \d\d by 2\d\d [1-3]`,
	} {
		pattern := regexp.MustCompile(expression)
		matches := slices.DeleteFunc(slices.Clone(m.lines), func(l modelLine) bool { return !pattern.MatchString(l.Message) })
		checkScan(t, expression, s, NewPlan(syntax.MustParse("/"+expression+"/").Plan), matches, allKeys, w)
	}
}

func TestTheMemoKeepsWhatWasUsedLast(t *testing.T) {
	t.Parallel()
	var m memo
	rows := rowset.Freeze(slices.Repeat(rowset.Set{0xff}, rowset.Words(MaxLines)))
	for id := range table.ID(200) {
		m.put(id, findings{exact: matches{Frozen: rows}})
		_, hasFirst := m.get(0)
		_, hasLast := m.get(id)
		if !hasFirst || !hasLast || m.bytes.Load() > maxMemoBytes {
			t.Fatalf("after %d tables the memo has %d bytes; the first table: %v; the last: %v", id+1, m.bytes.Load(), hasFirst, hasLast)
		}
	}
}

func TestAMemoHoldsADayWhileItsAccountHasRoom(t *testing.T) {
	t.Parallel()
	const tablesInADay = 220
	var account atomic.Int64
	rows := rowset.Freeze(slices.Repeat(rowset.Set{0xff}, rowset.Words(MaxLines)))
	var sum int64
	for i := range int64(10) {
		m := memo{account: &account}
		for id := range table.ID(tablesInADay) {
			m.put(id, findings{exact: matches{Frozen: rows}})
		}
		sum += m.bytes.Load()
		if i == 0 && len(m.tables) < tablesInADay || sum != account.Load() || sum > roomyAccountBytes+i*maxMemoBytes {
			t.Fatalf("memo %d has %d tables, and all have %d bytes, which count as %d", i, len(m.tables), sum, account.Load())
		}
	}
}

func TestAPlanForgetsUnusedTablesAndSmallOnesFirst(t *testing.T) {
	t.Parallel()
	const used, small, large = 1, 2, 3
	p := NewPlan(syntax.MustParse("a").Plan)
	p.memo.put(used, findings{lines: 10})
	p.memo.put(small, findings{lines: 10})
	p.memo.put(large, findings{lines: MaxLines})
	for call := range 20 {
		p.ForgetUnused()
		if _, kept := p.memo.get(used); !kept || (p.memo.tables[small].lines > 0) != (call == 0) || call == 2 && p.memo.tables[large].lines == 0 {
			t.Fatalf("after call %d the plan has %v", call, p.memo.tables)
		}
	}
	if p.memo.bytes.Load() != memoSlotBytes+memoEntryBytes {
		t.Errorf("one empty entry should be left, but the memo has %d bytes", p.memo.bytes.Load())
	}
}
