package search

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// randomRig has ties, late lines, uneven shards, diverted batches, and stalls
// that set off hedges before and in the middle of streams.
func randomRig(t *rapid.T) (r *rig, q string, from, to int64) {
	shards := rapid.IntRange(1, 9).Draw(t, "shards")
	r = newRig(t, rigConfig{shards: shards, stall: serve.Stall{Probability: 0.02, For: 10 * time.Millisecond}})
	rng := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	span := rapid.SampledFrom([]int{1, 10, 5000}).Draw(t, "span")
	for range rapid.IntRange(0, 20).Draw(t, "batches") {
		records := make([]line.Record, 1+rng.IntN(1<<rng.IntN(9)))
		for i := range records {
			records[i] = line.Record{Time: at(rng.IntN(span)), Message: fmt.Sprintf("order 88-%d \"paid\"\n", rng.IntN(4))}
			if level := rng.IntN(4); level < 3 {
				records[i].Fields = []line.Field{{Name: "level", Value: []string{"error", "info", ""}[level]}}
			}
		}
		home := min(rng.IntN(shards), rng.IntN(shards))
		holders := []int{home}
		if rng.IntN(4) == 0 {
			holders = rng.Perm(shards)[:1+rng.IntN(min(shards, 3))]
		}
		r.save(records, home, holders...)
	}
	from = at(rapid.IntRange(-1, span/2).Draw(t, "from"))
	to = at(span - rapid.IntRange(-1, span/2).Draw(t, "to"))
	return r, rapid.SampledFrom([]string{"*", "level:error", "88-1 level:error", "-88-2", "absent"}).Draw(t, "q"), from, to
}

func TestPagesEqualFilterAndSort(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, q, from, to := randomRig(t)
		want := r.matches(q, from, to)
		end := rapid.SampledFrom([]string{"newest", "oldest", "all"}).Draw(t, "end")
		order := rapid.SampledFrom([]string{"asc", "desc"}).Draw(t, "order")
		size := rapid.IntRange(1+len(want)/40, len(want)+2).Draw(t, "size")
		for cursor := ""; ; {
			params := []any{"q", q, "from", rfc(from), "to", rfc(to), "order", order, "cursor", cursor}
			if end != "all" {
				params = append(params, end, size)
			}
			lines, summary := r.search(params...)
			page, n := want, min(size, len(want))
			switch end {
			case "newest":
				page, want = want[len(want)-n:], want[:len(want)-n]
			case "oldest":
				page, want = want[:n], want[n:]
			default:
				want = nil
			}
			page = slices.Clone(page)
			if order == "desc" {
				slices.Reverse(page)
			}
			if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), wantIDs(page)) {
				t.Fatalf("got %d lines, want %d: %+v", len(lines), len(page), summary)
			}
			for i, l := range lines {
				level, has := page[i].Field("level")
				if got, ok := l.Fields["level"]; got != level || ok != has || l.Message != page[i].Message || l.Time.UnixNano() != page[i].Time {
					t.Fatalf("got %+v, want %+v", l, page[i])
				}
			}
			cursor = summary.Next
			if (cursor == "") != (len(want) == 0) {
				t.Fatalf("next is %q with %d lines to come", cursor, len(want))
			} else if cursor == "" {
				return
			}
		}
	})
}

type cell struct {
	time    int64
	value   string
	present bool
}

func cells(c api.Count) map[cell]int64 {
	got := map[cell]int64{}
	for _, b := range c.Buckets {
		var key cell
		if !b.Time.IsZero() {
			key.time = b.Time.UnixNano()
		}
		key.present = b.Value != nil
		if key.present {
			key.value = *b.Value
		}
		got[key] += b.Count
	}
	return got
}

func TestCountsEqualFilterAndTally(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r, q, from, to := randomRig(t)
		params := []any{"q", q, "from", rfc(from), "to", rfc(to)}
		by := rapid.SampledFrom([]string{"", "level", "message"}).Draw(t, "by")
		step := rapid.SampledFrom([]time.Duration{0, 7 * time.Millisecond, time.Second}).Draw(t, "step")
		if step > 0 {
			params = append(params, "step", step)
		}
		matches, want := r.matches(q, from, to), map[cell]int64{}
		for _, l := range matches {
			var key cell
			if step > 0 {
				key.time = l.Time - l.Time%int64(step)
			}
			key.value, key.present = l.Field(by)
			if by == "message" {
				key.value, key.present = l.Message, true
			}
			want[key]++
		}
		got := r.count(append(params, "by", by)...)
		if got.Summary.Status != api.Complete || got.Total != int64(len(matches)) || got.Truncated ||
			len(got.Buckets) != len(want) || !maps.Equal(cells(got), want) {
			t.Fatalf("got %+v %v, want %d in %v", got, cells(got), len(matches), want)
		}
	})
}
