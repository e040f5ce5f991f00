package intake_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func linesOf(count int, members func(i int) string) (lines []string) {
	for i := range count {
		lines = append(lines, `{"time":"2027-01-09T06:00:00Z",`+members(i)+`}`)
	}
	return lines
}

func TestASampleKeepsItsShare(t *testing.T) {
	const count = 20_000
	g := newRuled(t, `rules: [{match: "level:debug", sample: 0.1, by: trace}]`)
	for name, members := range map[string]func(int) string{
		"unlike": func(i int) string { return fmt.Sprintf(`"level":"debug","msg":"%d"`, i) },
		"equal":  func(int) string { return `"level":"debug","msg":"a","trace":""` },
		"traced": func(i int) string { return fmt.Sprintf(`"level":"debug","msg":"a","trace":"%d"`, i) },
	} {
		reply := g.postLines(t, append(linesOf(count, members), "other")...)
		kept := len(g.records) - 1
		if math.Abs(float64(kept)-count/10) > 200 || reply != fmt.Sprintf(`{"accepted":%d,"dropped":%d}`, kept+1, count-kept) {
			t.Errorf("%s: %d are kept, and the reply is %s", name, kept, reply)
		}
	}
}

func TestASampleKeepsWholeTracesInEveryCluster(t *testing.T) {
	traces := func(share float64, message string) map[string]int {
		g, lines := newRuled(t, fmt.Sprintf(`rules: [{match: "*", sample: %v, by: ctx.trace}]`, share)), map[string]int{}
		g.postLines(t, linesOf(300, func(i int) string { return fmt.Sprintf(`"msg":"%s%d","ctx":{"trace":"t%d"}`, message, i, i%100) })...)
		for _, r := range g.records {
			trace, _ := r.Field("ctx.trace")
			lines[trace]++
		}
		return lines
	}
	few, more := traces(0.05, "a"), traces(0.5, "b")
	for trace, lines := range few {
		if lines != 3 || more[trace] != 3 {
			t.Errorf("%s has %d lines, and %d in a larger sample", trace, lines, more[trace])
		}
	}
	// Two releases that chose differently would make two plans of one request.
	if got := strings.Join(slices.Sorted(maps.Keys(few)), " "); got != "t0 t15 t32 t42 t80 t82 t88" {
		t.Errorf("the hash has changed, and keeps %s", got)
	}
}

func TestASampleKeepsALineWhoseTraceIsOutOfSight(t *testing.T) {
	g := newRuled(t, `rules: [{match: a, sample: 0.000001, by: trace}]`)
	if reply := g.postLines(t, `a {"n":1,"tra`, `a {"n":1}`); reply != `{"accepted":1,"dropped":1}` {
		t.Errorf("got %s", reply)
	}
}

func TestARetryKeepsTheSameSampleAcrossChanges(t *testing.T) {
	store, layout := new(intaketest.Store), &shardmap.Map{ClusterVersion: shardmap.SupportedClusterVersion}
	service := intake.New(intake.Config{Writer: store, Receipts: heldReceipts{}, Map: func() *shardmap.Map { return layout }})
	service.TakeAnyTime()
	body := strings.Join(linesOf(2000, func(i int) string { return fmt.Sprintf(`"msg":"%d","pin":"Zq8"`, i%100) }), "\n")
	var now int64
	sendUnder := func(rules string) int {
		file, err := settings.ParseFile("rules: [{remove: [pin]}, " + rules + "]")
		layout, now = layout.Clone(), now+1
		if err == nil {
			layout.Settings, err = file.Apply(layout.Settings, now)
		}
		if err != nil || postKeyed(t.Context(), service, body) != 200 || strings.Contains(fmt.Sprint(store.Records()), "Zq8") {
			t.Fatalf("under %s: %v", rules, err)
		}
		return len(store.Records())
	}
	const tenth = `{match: "*", sample: 0.1}`
	first := sendUnder(tenth)
	if first != 217 { // The number pins the hash of a line.
		t.Errorf("%d lines are kept", first)
	}
	for _, rules := range []string{tenth, `{mask: '\d'}, ` + tenth, `{match: "*", sample: 0.01}`, tenth} {
		if stored := sendUnder(rules); stored != first {
			t.Errorf("under %s, a retry makes %d lines of %d", rules, stored, first)
		}
	}
	if half, all := sendUnder(`{match: "*", sample: 0.5}`), sendUnder(""); math.Abs(float64(half)-1000) > 100 || all != 2000 {
		t.Errorf("larger shares make up the lines to %d, and then %d", half, all)
	}
}
