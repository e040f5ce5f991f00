package oracle

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
)

func TestClauses(t *testing.T) {
	order := Clause{Value: "88-4123"}
	items := line.Field{Name: "items", Value: `[{"sku":"A1","at":"in Malm\u00f6"},{"sku":"B2","gr\u00f6\u00dfe":2,"part":{"sku":"C3"}}]`}
	for _, c := range []struct {
		clause  Clause
		message string
		want    bool
	}{
		{order, "order=88-4123,", true},
		{order, "ORD_88-4123", true},
		{order, "188-4123 and 88-4123", true},
		{order, "注文88-4123が", true},
		{order, "188-4123", false},
		{order, "88-41234", false},
		{order, "88 4123", false},
		{order, "é88-4123", false},
		{order, "%2F88-4123", true},
		{order, `#01288-4123 \n88-4123`, true},
		{order, "%2G88-4123", false},
		{order, "88-4123을", true},
		{Clause{Value: "a%20b"}, "%2Fa%20b", true},
		{Clause{Value: "error: disk"}, "\x1b[31mERROR\x1b[0m: disk", true},
		{Clause{Value: "café"}, "CAFE\u0301", true},
		{Clause{Value: "cafe"}, "café", false},
		{Clause{Value: "Connection Reset"}, "connection RESET by peer", true},
		{Clause{Value: "заказ"}, "ЗАКАЗ передан", true},
		{Clause{Value: "web"}, "", true},
		{Clause{Field: "status", Value: "web"}, "web", false},
		{Clause{Op: gen.Exact, Field: "host", Value: "web-17"}, "", true},
		{Clause{Op: gen.Exact, Field: "host", Value: "WEB-17"}, "", false},
		{Clause{Op: gen.Substring, Value: "OUT"}, "timeouts", true},
		{Clause{Op: gen.Pattern, Value: `5\d\d ms`}, "took 512 ms", true},
		{Clause{Op: gen.Pattern, Value: `5\d\d ms`}, "took 512 MS", false},
		{Clause{Op: gen.AtLeast, Field: "status", Value: "503"}, "", true},
		{Clause{Op: gen.AtLeast, Field: "status", Value: "504"}, "", false},
		{Clause{Value: `"sku":"A1"`}, "", true},
		{Clause{Value: "in malmö"}, "", true},
		{Clause{Value: `malm\u00f6`}, "", true},
		{Clause{Value: "größe"}, "", false},
		{Clause{Op: gen.Exact, Field: "items.sku", Value: "B2"}, "", true},
		{Clause{Op: gen.Exact, Field: "items.sku", Value: "C3"}, "", false},
		{Clause{Op: gen.Exact, Field: "items.part.sku", Value: "C3"}, "", true},
	} {
		_, x, err := newGroups([]*Answer{{Status: Complete, Question: Question{Filter: []Clause{c.clause}, To: Never}}})
		if err != nil {
			t.Fatal(err)
		}
		var s subject
		s.load(&line.Record{Message: c.message, Fields: []line.Field{{Name: "host", Value: "web-17"}, {Name: "status", Value: "503"}, items}})
		if got := len(x.appendMatches(nil, &s)); got > 1 || (got == 1) != c.want {
			t.Errorf("%v in %q: %d matches, want %v", c.clause, c.message, got, c.want)
		}
	}
}

// TestInFlight asks while one batch is saved, one is in flight, and one is not yet sent.
func TestInFlight(t *testing.T) {
	const saved, inFlight, unsent = 0, 1, 2
	logs := gen.New(gen.Config{Seed: 1, Rate: 100})
	ledger := Ledger{Logs: logs.Config(), Senders: []int{0}, FirstSlot: 1000, EndSlot: 1003, Live: make([]Timeline, 1)}
	var batches [3][]Stamp
	for i := range batches {
		var b gen.Batch
		slot := ledger.FirstSlot + int64(i)
		logs.Append(&b, 0, slot)
		for _, r := range b.Records {
			batches[i] = append(batches[i], StampOf(&r))
		}
		due := logs.Due(0, slot)
		ledger.Live[0].Add(due, due, due+5e8)
	}
	asked := logs.Due(0, ledger.FirstSlot+inFlight) + 1e8

	for _, c := range []struct {
		batches []int
		status  Status
		pass    Pass
		right   bool
	}{
		{[]int{saved}, Complete, Pass{}, true},
		{[]int{saved, inFlight}, Complete, Pass{}, true},
		{[]int{inFlight}, Complete, Pass{}, false},
		{[]int{inFlight}, Partial, Pass{}, true},
		{[]int{inFlight}, Complete, Pass{Slack: time.Second}, true},
		{[]int{saved, inFlight, unsent}, Complete, Pass{}, false},
		{[]int{saved, inFlight, inFlight}, Partial, Pass{}, false},
	} {
		var lines []Stamp
		for _, i := range c.batches {
			lines = append(lines, batches[i]...)
		}
		search := Answer{Question: Question{To: 2000e9, Newest: 500}, Sent: asked, Done: asked + 1e8, Status: c.status}
		count := search
		search.SetLines(lines)
		count.Count, count.Lines, count.Buckets = true, search.Lines, []Bucket{{Count: search.Lines}}
		answers := []*Answer{&search, &count}
		tallies, _, err := c.pass.Run(t.Context(), []Ledger{ledger}, answers)
		if err != nil {
			t.Fatal(err)
		}
		if wrong := Judge(&search, &tallies[0]); (wrong == "") != c.right {
			t.Errorf("search %+v: %q", c, wrong)
		}
		// A count cannot tell which lines it counted, so it is known by its bounds.
		want := Bounds{int64(len(batches[saved])), int64(len(batches[saved]) + len(batches[inFlight]))}
		if got := tallies[1].Buckets[0].Bounds; c.pass == (Pass{}) && got != want {
			t.Errorf("a count's bounds are %v, want %v", got, want)
		}
	}
}

func TestNewestMayCutATieButNotSkipALine(t *testing.T) {
	logs := gen.New(gen.Config{Seed: 2, Rate: 500})
	ledger := Ledger{Logs: logs.Config(), Senders: []int{0}, FirstSlot: 1000, EndSlot: 1001}
	var b gen.Batch
	logs.Append(&b, 0, 1000)
	var lines []Stamp
	for _, r := range b.Records {
		lines = append(lines, StampOf(&r))
	}
	slices.SortFunc(lines, func(a, b Stamp) int { return int(b.Time - a.Time) })
	tie := 1
	for lines[tie].Time != lines[tie+1].Time {
		tie++
	}
	judge := func(lines ...Stamp) string {
		a := Answer{Question: Question{To: 2000e9, Newest: len(lines)}, Sent: 1, Done: 2, Status: Complete}
		a.SetLines(lines)
		tallies, _, err := Pass{}.Run(t.Context(), []Ledger{ledger}, []*Answer{&a})
		if err != nil {
			t.Fatal(err)
		}
		return Judge(&a, &tallies[0])
	}
	for _, last := range lines[tie : tie+2] {
		if wrong := judge(append(slices.Clone(lines[:tie]), last)...); wrong != "" {
			t.Errorf("cutting a tie: %s", wrong)
		}
	}
	if judge(lines[1:tie+5]...) == "" {
		t.Error("an answer without the newest line passed")
	}
}

func TestOverlappingLedgersAreRefused(t *testing.T) {
	ledger := Ledger{Senders: []int{0}, FirstSlot: 1, EndSlot: 2}
	if _, _, err := (Pass{}).Run(t.Context(), []Ledger{ledger, ledger}, nil); err == nil {
		t.Error("the same batch was accepted from two ledgers")
	}
}

// BenchmarkPass is the cost of a line beside 10,000 different filters.
func BenchmarkPass(b *testing.B) {
	var answers []*Answer
	for i := range 10000 {
		order := Clause{Value: fmt.Sprintf("%d-%d", 10+i%990, 1000+i%9000)}
		answers = append(answers, &Answer{Status: Complete, Sent: 1, Done: 2, Question: Question{Filter: []Clause{order}, To: Never}})
	}
	logs := gen.New(gen.Config{Rate: 1000}).Config()
	ledger := Ledger{Logs: logs, Senders: []int{0, 1, 2}, FirstSlot: 1000, EndSlot: 1001 + int64(b.N/1000)}
	if _, _, err := (Pass{}).Run(b.Context(), []Ledger{ledger}, answers); err != nil {
		b.Fatal(err)
	}
}

func TestEachStoreHasItsRules(t *testing.T) {
	for _, c := range []struct {
		text, message string
		matchedBy     []Rules
	}{
		{"lost key", "a lost key", []Rules{Current, FirstRelease, VictoriaLogs, ClickHouse}},
		{"key", "%2Fkey", []Rules{Current}},
		{"key", "\x1b[31mkey", []Rules{Current, FirstRelease}},
		{"key", "api_KEY", []Rules{Current, FirstRelease, ClickHouse}},
		{"lost key", "lost: key", []Rules{ClickHouse}},
		{"web", "only in a field", []Rules{Current, FirstRelease}},
	} {
		for rules := range ClickHouse + 1 {
			_, x, err := newGroups([]*Answer{{Status: Complete, Rules: rules, Question: Question{Filter: []Clause{{Value: c.text}}, To: Never}}})
			if err != nil {
				t.Fatal(err)
			}
			s := subject{rules: rules}
			s.load(&line.Record{Message: c.message, Fields: []line.Field{{Name: "host", Value: "web-17"}}})
			if got := len(x.appendMatches(nil, &s)) == 1; got != slices.Contains(c.matchedBy, rules) {
				t.Errorf("%q in %q, by rules %d: %v", c.text, c.message, rules, got)
			}
		}
	}
}
