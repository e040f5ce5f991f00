package search

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// onPages lets a test see and change each request for a page of cells.
func onPages(change func(*msg.Count)) func(wire.Handler) wire.Handler {
	return filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if count, ok := m.(*msg.Count); ok && count.Page.Ticket != 0 {
			change(count)
		}
		return true
	})
}

// cramped makes a few hundred groups take many pages, outgrow the tables of nodes and gateway, and count as many. Nodes also lose some of their kept cells.
func cramped(c rigConfig) rigConfig {
	c.cellBytes, c.pagerBytes = 100<<10, 60<<10
	c.wrap = onPages(func(m *msg.Count) {
		m.Page.Bytes, m.Page.MaxCells = rand.IntN(4000), min(m.Page.MaxCells, 20)
		m.Page.Ticket += rand.Uint64N(10) / 9
	})
	return c
}

// saveGroups gives every shard the same groups, with the numbers from 0 to lines-1 each.
func saveGroups(r *rig, groups, lines int) {
	for shard := range r.stores {
		r.save(groupRecords(groups, lines), shard, shard)
	}
}

func groupRecords(groups, lines int) (records []line.Record) {
	for i := range groups * lines {
		records = append(records, line.Record{Time: at(i % 3000), Fields: fieldsOf("id", fmt.Sprint("g", i%groups), "n", fmt.Sprint(i/groups))})
	}
	return records
}

func expectEveryRow(t *testing.T, s api.Statistics, rows int, label string, want float64) {
	t.Helper()
	if len(s.Rows) != rows {
		t.Fatalf("%d rows, want %d: %+v", len(s.Rows), rows, s.Summary)
	}
	for _, row := range s.Rows {
		if *row.Values[label] != want {
			t.Fatalf("%v has %v, want %v: %+v", row.By, *row.Values[label], want, s.Summary)
		}
	}
}

func TestLargeStatesFromManyShardsFitASmallPool(t *testing.T) {
	t.Parallel()
	const pool = 8 << 20
	onFakeClock(t, rigConfig{shards: 50, config: Config{MemoryBytes: pool}}, func(t *testing.T, r *rig) {
		saveGroups(r, 2, 2000)
		functions := make([]string, 20)
		for i := range functions {
			functions[i] = fmt.Sprintf("distinct(n) if (n:>=%d) as d%[1]d", i)
		}
		s := r.stats("q", "* | stats "+strings.Join(functions, ", ")+" by id")
		if expectEveryRow(t, s, 2, "d7", 1993); s.Summary.Status != api.Complete || s.Summary.Stats.BytesFromShards < 3*pool {
			t.Errorf("%+v", s.Summary)
		}
	})
}

func TestAShardThatFailsBetweenPagesIsMissing(t *testing.T) {
	t.Parallel()
	config := rigConfig{shards: 3, wrap: onPages(func(m *msg.Count) {
		m.Page.Bytes = 500
		if m.Shard == 1 && m.Page.From.Hash > 1<<31 {
			m.Plan = "not a plan"
		}
	})}
	for _, pagerBytes := range []int{0, 20 << 10} {
		config.pagerBytes = pagerBytes
		onFakeClock(t, config, func(t *testing.T, r *rig) {
			saveGroups(r, 500, 2)
			s, sums := r.stats("q", "* | stats sum(n) by id", "timeout", "10s"), map[float64]int{}
			for _, row := range s.Rows {
				sums[*row.Values["sum(n)"]]++
			}
			if !slices.Equal(missingShards(s.Summary), []int{1}) || sums[2]+sums[3] != 500 || sums[2] == 0 || sums[3] == 0 {
				t.Errorf("%v: %+v", sums, s.Summary)
			}
		})
	}
}

func TestADeadShardDoesNotHoldUpTheOthersPages(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3, wrap: onPages(func(m *msg.Count) { m.Page.Bytes = 500 })}, func(t *testing.T, r *rig) {
		saveGroups(r, 500, 2)
		r.save(groupRecords(500, 2), 0, 0, 2)
		r.setBarrier(silence(1))
		s := r.stats("q", "* | stats sum(n) by id", "timeout", "2s")
		if expectEveryRow(t, s, 500, "sum(n)", 3); !slices.Equal(missingShards(s.Summary), []int{1}) {
			t.Errorf("%+v", s.Summary)
		}
	})
}

func TestADeadShardLeavesTimeForTheOtherRanges(t *testing.T) {
	t.Parallel()
	config := rigConfig{shards: 4, perMachine: 2, pagerBytes: 20 << 10, wrap: onPages(func(m *msg.Count) {
		m.Page.Bytes = 3000
		if m.Page.Later && m.Shard == 0 {
			time.Sleep(500 * time.Millisecond)
		}
	})}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		saveGroups(r, 500, 2)
		for _, kill := range r.kill[3:] {
			kill()
		}
		s := r.stats("q", "* | stats sum(n) by id", "timeout", "10s")
		if expectEveryRow(t, s, 500, "sum(n)", 3); !slices.Equal(missingShards(s.Summary), []int{3}) {
			t.Errorf("%+v", s.Summary)
		}
	})
}

// The stand-in's copy is counted, since the home's first page lacks the batch. A later page has it, from a replica with a newer snapshot.
func TestACopyThatReachesItsHomeBetweenPagesCountsOnce(t *testing.T) {
	t.Parallel()
	var copyHome atomic.Pointer[func()]
	var refused atomic.Bool
	r := newRig(t, rigConfig{shards: 2, wrap: onPages(func(m *msg.Count) {
		m.Page.Bytes = 500
		if store := copyHome.Load(); store != nil && m.Shard == 0 && m.Page.From.Hash > 1<<31 {
			(*store)()
			if !refused.Swap(true) {
				m.Plan = "not a plan"
			}
		}
	})})
	saveGroups(r, 500, 2)
	batch := r.save(groupRecords(500, 2), 0, 1)
	for range diverted.ShortList { // That replica must then ask for the list of diverted batches.
		r.save(groupRecords(5, 1), 0, 1)
	}
	expectEveryRow(t, r.stats("q", "* | stats sum(n) by id"), 500, "sum(n)", 3)
	copyHome.Store(new(sync.OnceFunc(func() { r.store(batch, 0) })))
	s := r.stats("q", "* | stats sum(n) by id")
	if expectEveryRow(t, s, 500, "sum(n)", 3); s.Summary.Status != api.Complete || !refused.Load() {
		t.Errorf("%+v", s.Summary)
	}
}

// A where that drops nothing makes a ranking read every group. Without it the rows are the same, and far fewer groups move unless many tie.
func TestRankingsThatFindTheirGroupsFirst(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng := rand.New(rand.NewPCG(seed, 0))
	r := newRig(t, rigConfig{shards: 3, wrap: onPages(func(m *msg.Count) { m.Page.MaxCells = min(m.Page.MaxCells, 100) })})
	for batch := range 20 {
		records := make([]line.Record, 1500-batch/18*1450)
		for i := range records {
			pairs := []string{"id", fmt.Sprint(rng.IntN(1 + rng.IntN(6000))), "a", fmt.Sprint(rng.IntN(2)), "few", fmt.Sprint(rng.IntN(3))}
			if rng.IntN(5) > 0 {
				pairs = append(pairs, "n", []string{"slow", fmt.Sprint(rng.IntN(3000) - 500), fmt.Sprint(rng.IntN(2500), "s")}[rng.IntN(3)])
			}
			if rng.IntN(5000) == 0 {
				pairs = append(pairs, "rare", fmt.Sprint(i))
			}
			records[i] = line.Record{Time: at(rng.IntN(3000)), Fields: fieldsOf(pairs...)}
		}
		r.save(records, batch%3, []int{batch % 3, (batch + 1) % 3}[:1+batch/18]...)
	}
	for _, c := range []struct {
		stats, ranking, step string
		movesFew             bool
	}{
		{"stats max(n) as m by id", "top 20", "", true},
		{"stats max(n) as m by id", "top 20", "1s", true},
		{"stats max(n) if (a:1) as m, p50(n) by id, a", "top 7", "", true},
		{"stats count(), max(n) as m by id", "sort by m desc | limit 20", "", true},
		{"stats min(n) as m by id", "sort by m | limit 20", "", true},
		{"stats sum(n) as s, min(n) as m by id", "sort by m, s | limit 20", "", true},
		{"math n * 2 as x | stats max(x) as m, count() by id", "top 5", "", true},
		{"stats min(n) as m by id", "top 20", "", false},
		{"stats max(n) as m by id", "sort by m | limit 20", "", false},
		{"stats count(), max(few) as m by id", "sort by m desc | limit 20", "", false},
		{"stats max(rare) as m, count() by id", "top 30", "", true},
		{"stats max(typo) as m by id", "top 20", "", true},
		{"stats max(typo) as m, count() by id, a", "top 20", "1s", true},
		{"stats max(few) as m by id", "top 20", "", true},
		{"stats max(few) as m, sum(n) by a, id", "top 20", "", true},
		{"stats max(n) if (rare:*) as m by id", "top 20", "", true},
		{"stats min(few) as m by id, a", "sort by m | limit 20", "", true},
		{"stats min(rare) as m, count() by id", "sort by m | limit 20", "", true},
		{"stats max(few) as m by bin(id, 2) as id", "top 20", "", true},
		{"stats max(few) as m, count() as c by id", "sort by m desc, c desc | limit 20", "", false},
		{"stats count() as m, sum(n) by id, a", "top 5", "1s", false},
		{"stats count() as m by id, a", "top 5", "1s", false},
	} {
		ask := func(between string) api.Statistics {
			return r.stats("q", "* | "+c.stats+between+" | "+c.ranking, "step", c.step, "from", rfc(at(0)), "to", rfc(at(3000)))
		}
		got := ask("")
		var want api.Statistics
		if c.step == "" {
			want = ask(" | where id:*")
		} else {
			want = stepsOfTop(r, c.stats, c.ranking)
		}
		if got.Summary.Status != api.Complete || got.Truncated || len(got.Rows) == 0 || !reflect.DeepEqual(got.Rows, want.Rows) {
			t.Errorf("%+v: %d rows differ from the %d of all groups: %+v", c, len(got.Rows), len(want.Rows), got.Summary)
		}
		if moved, all := got.Summary.Stats.BytesFromShards, want.Summary.Stats.BytesFromShards; c.movesFew && (moved > all/5 || len(got.Summary.Hints) != len(want.Summary.Hints)) {
			t.Errorf("%+v moved %d bytes of %d, with the hints %v", c, moved, all, got.Summary.Hints)
		}
	}
}

// stepsOfTop ranks all groups over three seconds, and returns that answer with the chosen groups' rows for each second.
func stepsOfTop(r *rig, stats, ranking string) api.Statistics {
	span := []any{"from", rfc(at(0)), "to", rfc(at(3000))}
	top := r.stats(append(span, "q", "* | "+stats+" | where id:* | "+ranking)...)
	top.Rows = slices.DeleteFunc(r.stats(append(span, "q", "* | "+stats, "step", "1s")...).Rows, func(row api.Row) bool {
		return !slices.ContainsFunc(top.Rows, func(group api.Row) bool { return reflect.DeepEqual(group.By, row.By) })
	})
	return top
}

func TestWhatTableStagesHoldComesFromThePool(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1, config: Config{MemoryBytes: 5 << 20}})
	var values []string
	for i := range 6000 {
		values = append(values, fmt.Sprintf("%01000d", i))
	}
	for some := range slices.Chunk(values, 1000) {
		r.saveValues(0, some)
	}
	setOverdrawing := func(calls int) {
		eventually(t, "no call overdraws", func() bool {
			a := r.service.admission
			a.mu.Lock()
			defer a.mu.Unlock()
			idle := a.overdrawing == maxOverdrawing-calls
			if idle {
				a.overdrawing = calls
			}
			return idle
		})
	}
	for _, stages := range []string{"sort by v | limit 6000 | stats count()", "stats count() by v | stats count()"} {
		q := "* | stats distinct(v) by v | " + stages
		expectEveryRow(t, r.stats("q", q), 1, "count()", 6000)
		setOverdrawing(maxOverdrawing)
		if status, body := r.get("stats", "q", q); status != http.StatusTooManyRequests {
			t.Errorf("%s, beside others that overdraw: %d %.200s", stages, status, body)
		}
		setOverdrawing(0)
	}
}

func TestManyQuestionsByAnIDShareTheMemory(t *testing.T) {
	t.Parallel()
	const pool, questions, groups = 64 << 20, 6, 100_000
	var gateway atomic.Pointer[Service]
	config := rigConfig{shards: 1, config: Config{MemoryBytes: pool}, cellBytes: 64 << 20, wrap: onPages(func(*msg.Count) {
		if used := gateway.Load().Load().MemoryBytes; used > pool {
			t.Errorf("the gateway uses %d bytes", used)
		}
	})}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		gateway.Store(r.service)
		for batch := range groups / 4000 {
			values := make([]string, 4000)
			for i := range values {
				values[i] = fmt.Sprintf("%060d", 4000*batch+i)
			}
			r.saveValues(0, values)
		}
		var asking sync.WaitGroup
		answers := make([]api.Statistics, questions)
		for i := range answers {
			asking.Go(func() { answers[i] = r.stats("q", "* | stats sum(v) by v | top 1") })
		}
		asking.Wait()
		for _, s := range answers {
			if expectEveryRow(t, s, 1, "sum(v)", groups-1); s.Summary.Status != api.Complete {
				t.Errorf("%+v", s.Summary)
			}
		}
		eventually(t, "the memory is free", func() bool { return r.service.Load().MemoryBytes == 0 && r.service.sums.Pagers() == 0 })
	})
}

func TestASumThatRunsOutOfTimeGivesWholeGroupsAsPartial(t *testing.T) {
	t.Parallel()
	config := rigConfig{shards: 3, pagerBytes: 8 << 10, stall: serve.Stall{Probability: 1, For: 20 * time.Millisecond}}
	config.wrap = onPages(func(m *msg.Count) { m.Page.Bytes = 500 })
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		saveGroups(r, 2000, 2)
		s := r.stats("q", "* | stats sum(n) by id | top 5", "timeout", "1s")
		if expectEveryRow(t, s, 5, "sum(n)", 3); !s.Truncated || len(s.Summary.Missing) != 3 || s.Summary.Stats.ElapsedMS > 1000 {
			t.Errorf("%+v", s.Summary)
		}
	})
}

// The tables have enough values to be taken in the order of their codes, and later questions find their hashes in the cache.
func TestStatsOfWideColumnsAgreeWithMaps(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	seed := rand.Uint64()
	t.Log("seed", seed)
	rng, r := rand.New(rand.NewPCG(seed, 0)), newRig(t, rigConfig{shards: 1, cacheBytes: 64 << 20, cellBytes: 2 << 20, sealLines: 50_000})
	sums, ids := map[string]float64{}, map[string]map[string]bool{}
	for range 40 {
		records := make([]line.Record, 2000)
		for i := range records {
			id, host, n := fmt.Sprintf("%x", rng.IntN(9000)), fmt.Sprint("h", rng.IntN(40)), rng.IntN(1e6)
			records[i] = line.Record{Time: at(rng.IntN(3000)), Message: id, Fields: fieldsOf("id", id, "host", host, "n", fmt.Sprint(n))}
			if ids[host] == nil {
				ids[host] = map[string]bool{}
			}
			sums[id], ids[host][id] = sums[id]+float64(n), true
		}
		r.save(records, 0, 0)
	}
	for _, field := range []string{"id", "message", "id", "message", "id"} {
		got := map[string]float64{}
		for _, row := range r.stats("q", "* | stats sum(n), max(time) by "+field).Rows { // With a time, each row is looked at.
			got[row.By[field]] = *row.Values["sum(n)"]
		}
		if !reflect.DeepEqual(got, sums) {
			t.Errorf("the sums by %s differ", field)
		}
		ranked := "* | stats max(n), sum(n) by " + field
		if top := r.stats("q", ranked+" | top 9").Rows; len(top) != 9 || !reflect.DeepEqual(top, r.stats("q", ranked).Rows[:9]) {
			t.Errorf("the top by %s differs", field)
		}
		rows := r.stats("q", "* | stats distinct("+field+") as d by host").Rows
		isWrong := func(row api.Row) bool { return int(*row.Values["d"]) != len(ids[row.By["host"]]) }
		if len(rows) != len(ids) || slices.ContainsFunc(rows, isWrong) {
			t.Errorf("the distinct values of %s differ", field)
		}
	}
}
