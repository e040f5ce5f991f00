package search

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

func (r *rig) patterns(params ...any) (p api.Patterns) {
	r.t.Helper()
	status, body := r.get("patterns", params...)
	if err := json.Unmarshal(body, &p); err != nil || status != http.StatusOK {
		r.t.Fatalf("%d %.300q: %v", status, body, err)
	}
	r.checkSummary(&p.Summary)
	return p
}

// name spells a number with letters that are no ID.
func name(n int) string {
	return strings.Map(func(digit rune) rune { return digit - '0' + 'k' }, fmt.Sprint(n))
}

func variedMessage(k int) string {
	switch word := name(k % 41); k % 9 {
	case 0:
		return fmt.Sprintf("user %s logged in after %d ms", word, k)
	case 1:
		return fmt.Sprintf("the job %x ended as %s", k*7919, []string{"ok", "slow", "late", "failure"}[k%4])
	case 2:
		return "customer wrote: " + word + strings.Repeat(" so", k%5)
	case 3:
		return fmt.Sprintf("\x1b[31mpool %d is empty\x1b[0m\n\tat %s", k, word)
	case 4:
		return fmt.Sprintf("Größe %d \xff \"%s\" \\ <_>", k, name(k%2))
	case 5:
		return strings.Repeat("long ", 44+k%8) + word
	case 6:
		return []string{"", "7", `["a", 1]`, "pool 3 is empty"}[k%4]
	}
	return fmt.Sprintf("order 88-%d %s", k, []string{"shipped", "added", "DEAD", "7", "cafe"}[k/9%5])
}

// checkPatterns holds each pattern's numbers against the lines that its query matches, and sees that no line is in two.
func (r *rig) checkPatterns(got api.Patterns, q string, from, to int64, compare, step time.Duration) {
	r.t.Helper()
	if got.Summary.Status != api.Complete || got.Total != int64(len(r.matches(q, from, to))) {
		r.t.Fatalf("a total of %d, want %d: %+v", got.Total, len(r.matches(q, from, to)), got.Summary)
	}
	seen := map[line.ID]bool{}
	for _, p := range got.Patterns {
		lines, trend := r.matches(p.Query, from, to), make([]int64, len(p.Trend))
		for _, l := range lines {
			if seen[l.ID] {
				r.t.Fatalf("%q is in %s, and in another pattern", l.Message, p.Query)
			}
			seen[l.ID] = true
			if step > 0 {
				trend[time.Unix(0, l.Time).Sub(got.TrendFrom)/step]++
			}
		}
		if p.Count != int64(len(lines)) || !slices.Equal(p.Trend, trend) {
			r.t.Fatalf("%s has %d lines, %v; the reply says %d, %v", p.Query, len(lines), trend, p.Count, p.Trend)
		}
		if (p.Before != nil) != (compare > 0) || compare > 0 && *p.Before != int64(len(r.matches(p.Query, from-int64(compare), to-int64(compare)))) {
			r.t.Fatalf("%s has the wrong before: %+v", p.Query, p)
		}
		if p.Sample == nil || !slices.Contains(wantIDs(lines), p.Sample.ID) {
			r.t.Fatalf("%s has the sample %+v", p.Query, p.Sample)
		}
	}
	if got.Unlisted != got.Total-int64(len(seen)) || got.Truncated != (got.Unlisted > 0) {
		r.t.Fatalf("%d of %d lines are listed, but unlisted is %d", len(seen), got.Total, got.Unlisted)
	}
}

// Patterns agree with their queries, in segments and memory tables, with diverted batches, a dead node and one that is hedged.
func TestPatternsAgainstAPlainComputation(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := newRig(t, rigConfig{shards: rapid.IntRange(1, 4).Draw(t, "shards")})
		r.save([]line.Record{{Time: at(2000), Fields: fieldsOf("level", "")}}, 0, 0) // so that no hint of a missing field is sought
		for range rapid.IntRange(0, 6).Draw(t, "batches") {
			seed := rapid.IntRange(0, 1000).Draw(t, "seed")
			records := make([]line.Record, rapid.SampledFrom([]int{1, 7, 100, 700}).Draw(t, "lines"))
			for i := range records {
				k := seed + i*(1+seed%3)
				records[i] = line.Record{Time: at(k * 37 % 5000), Message: variedMessage(k), Fields: fieldsOf("level", []string{"info", "warn"}[k/7%2])}
				if k%13 < 3 {
					records[i].Message = ""
					records[i].Fields = append(records[i].Fields, fieldsOf([]string{"event", "what"}[k%2], variedMessage(k))...)
				}
			}
			home := rapid.IntRange(0, len(r.stores)-1).Draw(t, "home")
			holders := rapid.SliceOfNDistinct(rapid.IntRange(0, len(r.stores)-1), 1, 3, rapid.ID).Draw(t, "holders")
			if rapid.Bool().Draw(t, "only at home") {
				holders = []int{home}
			}
			r.save(records, home, holders...)
		}
		if rapid.IntRange(0, 3).Draw(t, "faults") == 0 {
			r.kill[0]()
			r.setBarrier(func(node int, _ line.ShardID, pass func(replica.Verdict)) {
				time.AfterFunc(time.Duration(node%2)*30*time.Millisecond, func() { pass(replica.Verdict{}) })
			})
		}
		q := rapid.SampledFrom([]string{"", "level:warn", "pool OR user OR job", `| extract /(?P<n>\d+)/ | where n>500`}).Draw(t, "q")
		step := rapid.SampledFrom([]time.Duration{0, 700 * time.Millisecond}).Draw(t, "step")
		compare := rapid.SampledFrom([]time.Duration{0, time.Second}).Draw(t, "compare")
		from, to := at(rapid.IntRange(0, 2000).Draw(t, "from")), at(rapid.IntRange(2001, 6000).Draw(t, "to"))
		span := []any{"from", rfc(from), "to", rfc(to)}
		spell := func(d time.Duration) string { return strings.TrimPrefix(d.String(), "0s") }
		if rapid.Bool().Draw(t, "the gateway knows the diverted batches") {
			r.count(span...)
		}
		got := r.patterns(append(span, "q", q, "step", spell(step), "compare", spell(compare), "limit", rapid.SampledFrom([]int{2, 1000}).Draw(t, "limit"))...)
		r.checkPatterns(got, q, from, to, compare, step)
		for _, p := range got.Patterns[:min(len(got.Patterns), 8)] {
			if counted := r.count(append(span, "q", p.Query)...); counted.Total != p.Count {
				t.Fatalf("%s counts %d lines, and the pattern has %d: %+v", p.Query, counted.Total, p.Count, counted.Summary)
			}
		}
	})
}

// Shards with more templates than their credit, or than their memory, count the leading patterns again, so those are still exact.
func TestAPatternsQueryIsNotClosedByItsOwnText(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	r.save([]line.Record{{Time: at(1), Message: "copied a / b of 'admin and ‘admin and `admin to /data or /da[ta as x' y’ z` w] / v"}}, 0, 0)
	for _, q := range []string{"/data", "/da[ta", "'admin", "‘admin", "`admin", "copied -/other", "/data | size"} {
		got := r.patterns("q", q)
		if len(got.Patterns) != 1 {
			t.Fatalf("%s: %+v", q, got)
		}
		if counted := r.count("q", got.Patterns[0].Query); counted.Total != 1 {
			t.Errorf("%s counts %d lines", got.Patterns[0].Query, counted.Total)
		}
	}
}

func TestPatternsShowWhatHappened(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1})
	var records []line.Record
	for i := range 400 {
		for _, format := range []string{"member 10.0.0.%d added", "member 10.0.0.%d dead", "member 10.0.0.%d cafe"} {
			records = append(records, line.Record{Time: at(i), Message: fmt.Sprintf(format, i)})
		}
		records = append(records,
			line.Record{Time: at(i), Fields: fieldsOf("event", fmt.Sprintf("user %d logged in", i), "level", "info")},
			line.Record{Time: at(i), Fields: fieldsOf("result", "ok", "http.status", "200", "job", fmt.Sprint(i), "host", "web")})
	}
	r.save(records, 0, 0)
	reply := r.patterns()
	var got []string
	for _, p := range reply.Patterns {
		if counted := r.count("q", p.Query); p.Count != 400 || counted.Total != 400 {
			t.Errorf("%s has %d lines, and counts %d", p.Query, p.Count, counted.Total)
		}
		got = append(got, p.Pattern)
	}
	slices.Sort(got)
	want := []string{"job=<_> result=ok http.status=<_>", "member <_> <_>", "member <_> added", "member <_> dead", "user <_> logged in"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
}

func TestPatternsOfTooManyTemplates(t *testing.T) {
	t.Parallel()
	all := newThreeClusters(t, rigConfig{shards: 8})
	r := all.us
	padding := strings.Repeat("pad ", 55)
	for batch, shard := range []int{0, 0, 0, 0, 0, 0, 0, 0, 0, 1} {
		records := make([]line.Record, 4000)
		for i := range records {
			records[i] = line.Record{Time: at(i), Message: name(4000*batch+i) + " " + padding}
			if i%10 == 0 {
				records[i].Message = variedMessage(i / 10)
			}
		}
		r.save(records, shard, shard)
	}
	r.save([]line.Record{{Time: at(3000), Message: "zed " + padding}, {Time: at(3000), Message: "order 1 shipped"}}, 0, 0, 5)
	r.save([]line.Record{{Time: at(3000), Message: "yan " + padding}}, 7, 7)
	all.eu.lines = r.lines
	for asker, firstRounds := range map[*rig]int{r: len(r.stores), all.eu: len(r.stores) + 1} { // The second asks it as a remote.
		got := asker.patterns("from", rfc(at(500)), "to", rfc(at(4000)), "compare", "2s", "step", "18ms", "limit", 3)
		asker.checkPatterns(got, "", at(500), at(4000), 2*time.Second, 18*time.Millisecond)
		folded := slices.ContainsFunc(got.Patterns, func(p api.Pattern) bool { return p.Count == 10*3150+2 })
		if got.Summary.Stats.ShardRequests < firstRounds+2 || !got.Truncated || !folded {
			t.Errorf("%+v", got)
		}
	}
}

func TestTheNewAndTheSurgingComeFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	for message, lines := range map[string][2]int{"steady 1": {900, 1000}, "surge 1": {5, 200}, "new 1": {0, 20}, "stray 1": {0, 1}, "gone 1": {50, 0}, "few 1": {1, 3}} {
		for shard, n := range lines {
			if n > 0 {
				r.save(slices.Repeat([]line.Record{{Time: at(1000 * shard), Message: message + strings.Repeat("\nat", 1000)}}, n), shard, shard)
			}
		}
	}
	var got []string
	for _, p := range r.patterns("from", rfc(at(1000)), "to", rfc(at(2000)), "compare", "1s").Patterns {
		got = append(got, fmt.Sprint(p.Pattern, p.Count, *p.Before, p.Change, p.SampleCut))
	}
	want := []string{"new <_>20 0newtrue", "surge <_>200 5surgingtrue", "stray <_>1 0newtrue", "steady <_>1000 900true", "few <_>3 1true"}
	if !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if two := r.patterns("from", rfc(at(1000)), "to", rfc(at(2000)), "compare", "1s", "limit", 2).Patterns; two[0].Count != 20 || two[1].Count != 1000 {
		t.Errorf("a short list lacks the first or the largest: %+v", two)
	}
	for _, params := range [][]any{{"q", "* | stats count()"}, {"compare", "0s"}, {"step", "1ms"}, {"limit", 1001}, {"from", "1700-01-01T00:00:00Z", "compare", "5000w"}} {
		if status, body := r.get("patterns", params...); status != http.StatusBadRequest {
			t.Errorf("%v: %d %s", params, status, body)
		}
	}
}

// It runs alone on the real clock: all tests share the cache of templates, whose timer no bubble may touch.
func TestAMissingShardMarksThePatterns(t *testing.T) {
	r := newRig(t, rigConfig{shards: 2})
	r.fill(3, "order 7 shipped")
	r.setBarrier(silence(0))
	got := r.patterns("timeout", "5s")
	if !slices.Equal(missingShards(got.Summary), []int{0}) || got.Total != 3 {
		t.Errorf("%+v", got)
	}
}
