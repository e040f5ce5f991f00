package sum

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// event is a line with the fields user and ms.
type event struct{ user, ms int }

// sourceOf answers for some events with pages of at most pageBytes. It is no shard, and knows only the rules of Rounds.
// With crowded, it has more cells than any request's MaxCells.
func sourceOf(t *testing.T, events []event, pageBytes int, crowded bool) source {
	return func(request *msg.Count) *msg.Counts {
		if crowded && request.Page.MaxCells > 0 {
			return &msg.Counts{Outcome: msg.ManyCells}
		}
		decoded, err := request.Plan.Decode()
		if err != nil {
			t.Fatal(err)
		}
		plan, err := agg.NewPlan(decoded)
		if err != nil {
			t.Fatal(err)
		}
		table, page := plan.NewTable(), &request.Page
		for _, e := range events {
			if key := string(agg.AppendKey(nil, &agg.Value{Text: fmt.Sprint(e.user)})); page.Only == nil || slices.Contains(page.Only, key) {
				table.Add(table.AddLines(key, 0, 1), 0, &agg.Value{Text: fmt.Sprint(e.ms)}, 1)
			}
		}
		cells := slices.DeleteFunc(table.Order(), func(cell int32) bool {
			place := table.Place(int(cell))
			return place.Before(page.From) || !place.Before(page.To)
		})
		states, taken := table.AppendCells(nil, cells, min(page.Bytes, pageBytes), true)
		reply := &msg.Counts{Total: uint64(len(events)), States: states, Next: page.To}
		if taken < len(cells) {
			reply.Next = table.Place(int(cells[taken]))
		}
		return reply
	}
}

func drawEvents(random *rand.Rand, n, users int) []event {
	events := make([]event, n)
	for i, ms := range random.Perm(n) {
		events[i] = event{random.IntN(users), ms}
	}
	return events
}

const slowestUsers = "* | stats count() as n, max(ms) as slowest by user | sort by slowest desc | limit 10"

func askForSlowest(t *testing.T, c *Call) *Table {
	table, err := c.Table(Question{Plan: syntax.MustParse(slowestUsers).Plan, Rows: MaxValues})
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestSourcesOfAnySizeSumExactly(t *testing.T) {
	for range 60 {
		seed := rand.Uint64()
		random, host := rand.New(rand.NewPCG(seed, 0)), new(fakeHost)
		events := drawEvents(random, 3000, 10+random.IntN(2000))
		crowded := random.IntN(2) == 0
		for rest := events; len(rest) > 0; {
			n := 1 + random.IntN(len(rest))
			host.sources, rest = append(host.sources, sourceOf(t, rest[:n], 1000<<random.IntN(6), crowded)), rest[n:]
		}
		c := host.newCall(t)
		c.Gateway.config.PagerBytes = random.IntN(2) * 128 << 10
		table := askForSlowest(t, c)

		lines, slowest := map[int]float64{}, map[int]float64{}
		for _, e := range events {
			lines[e.user], slowest[e.user] = lines[e.user]+1, max(slowest[e.user], float64(e.ms))
		}
		users := slices.SortedFunc(maps.Keys(lines), func(a, b int) int { return cmp.Compare(slowest[b], slowest[a]) })[:10]
		if wantPasses := map[bool]int{false: 1, true: 3}[crowded]; len(table.Rows) != len(users) || table.Missing(0) != "" || host.passes != wantPasses {
			t.Fatalf("seed %d: %d rows in %d passes, want %d passes (%s)", seed, len(table.Rows), host.passes, wantPasses, table.Missing(0))
		}
		for i, user := range users {
			if row := table.Rows[i]; row.By["user"] != fmt.Sprint(user) || row.Values["n"].Number != lines[user] || row.Values["slowest"].Number != slowest[user] {
				t.Fatalf("seed %d: row %d is %+v, want user %d", seed, i, row, user)
			}
		}
	}
}

// The first pass finds that its strategy does not suit. The second ranks the groups, and the third sums the leaders.
func TestAnAnswerLacksWhatThePassesOfItsStrategyLack(t *testing.T) {
	events := drawEvents(rand.New(rand.NewPCG(1, 2)), 200, 50)
	for silentIn, wantMissing := range map[int]bool{1: false, 2: true, 3: true} {
		host, fickle := new(fakeHost), sourceOf(t, events[100:], 1000, false)
		host.sources = []source{sourceOf(t, events[:100], 1000, true), func(request *msg.Count) *msg.Counts {
			if host.passes == silentIn {
				return nil
			}
			return fickle(request)
		}}
		if table := askForSlowest(t, host.newCall(t)); table.Missing(0) != "" || table.Missing(1) != "" != wantMissing || host.passes != 3 {
			t.Errorf("with a source silent in pass %d of %d, the reasons are %q and %q", silentIn, host.passes, table.Missing(0), table.Missing(1))
		}
	}
}

// twoTries is a strategy whose second pass is optional.
type twoTries struct{ replaced bool }

func (s *twoTries) first() (*pass, error) {
	ignore := func(*counter) error { return nil }
	second := &pass{take: ignore, orElse: func(error) error { return nil }, then: func(outcome) (*pass, error) {
		s.replaced = true
		return nil, nil
	}}
	return &pass{take: ignore, then: func(outcome) (*pass, error) { return second, nil }}, nil
}

func TestAnOptionalPassStandsOnlyIfItLacksNoMore(t *testing.T) {
	for _, c := range []struct {
		silentIn          []int
		replaced, missing bool
	}{{nil, true, false}, {[]int{1}, true, false}, {[]int{2}, false, false}, {[]int{1, 2}, true, true}} {
		host, s := new(fakeHost), new(twoTries)
		host.sources = []source{func(*msg.Count) *msg.Counts {
			if slices.Contains(c.silentIn, host.passes) {
				return nil
			}
			return &msg.Counts{Table: msg.Table(nil).AppendRow("", false, []msg.Cell{{Count: 1}})}
		}}
		lacks, err := host.newCall(t).run(s)
		if err != nil || s.replaced != c.replaced || lacks.isWhole() == c.missing || host.memory != 0 {
			t.Errorf("%+v: got %+v and %+v, with %d bytes held (%v)", c, s, lacks, host.memory, err)
		}
	}
}
