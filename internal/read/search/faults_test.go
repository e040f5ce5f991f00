package search

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/read/merge"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// filter loses the messages that keep rejects.
type filter struct {
	wire.Handler
	keep func(*wire.Conn, uint64, msg.Message) bool
}

func (f filter) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if f.keep(c, id, m) {
		f.Handler.Handle(c, id, m)
	}
}

func filtering(keep func(*wire.Conn, uint64, msg.Message) bool) func(wire.Handler) wire.Handler {
	return func(h wire.Handler) wire.Handler { return filter{h, keep} }
}

func silence(silent line.ShardID) barrier {
	return func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		if shard != silent {
			pass(replica.Verdict{})
		}
	}
}

func TestStallInMidStreamIsHedged(t *testing.T) {
	t.Parallel()
	var scans atomic.Int32
	r := newRig(t, rigConfig{shards: 4, wrap: filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		scan, ok := m.(*msg.Scan)
		if !ok || scan.Shard != 2 {
			return true
		}
		n := scans.Add(1)
		return n != 3 && n != 4 // the first hedge is lost too
	})})
	r.fill(10_000, "a line")
	lines, summary := r.search("trace", true)
	if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) || !slices.Contains(summary.Stats.Hedged, 2) {
		t.Fatalf("%d lines: %+v", len(lines), summary)
	}
	if summary.Stats.LinesFromShards != 40_000 || len(summary.Stats.Shards[2].Attempts) < 5 {
		t.Errorf("stats: %+v", summary.Stats)
	}
}

// The gateway prefers the nodes that have been fast, so the faults go to the first two that it asks.
func TestDeadNodesAndRefusalsFailOver(t *testing.T) {
	t.Parallel()
	// On a busy machine, hedges can reach the good node before the faults show.
	eventually(t, "a search failed over", func() bool {
		r := newRig(t, rigConfig{shards: 6})
		r.fill(100, "a line")
		r.search()
		var mu sync.Mutex
		var asked []int
		r.setBarrier(func(node int, _ line.ShardID, pass func(replica.Verdict)) {
			mu.Lock()
			if !slices.Contains(asked, node) {
				asked = append(asked, node)
			}
			position := slices.Index(asked, node)
			mu.Unlock()
			switch position {
			case 0:
				go r.kill[node]() // with the request in hand
			case 1:
				pass(replica.Verdict{Refusal: msg.ReasonBehind})
			default:
				pass(replica.Verdict{})
			}
		})
		lines, summary := r.search()
		if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) {
			t.Fatalf("%d lines: %+v", len(lines), summary)
		}
		return summary.Stats.Failovers > 0
	})
}

func TestSilentShardIsExcludedAndStaysMissingOnLaterPages(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3}, func(t *testing.T, r *rig) {
		r.fill(100, "a line")
		r.setBarrier(silence(1))
		lines, first := r.search("newest", 20, "timeout", "5s")
		if len(lines) != 20 || !slices.Equal(missingShards(first), []int{1}) || first.Missing[0].Reason != scatter.ReasonSilent {
			t.Fatalf("%d lines: %+v", len(lines), first)
		}
		if c := r.count("timeout", "5s"); c.Total != 200 || !slices.Equal(missingShards(c.Summary), []int{1}) {
			t.Errorf("count: %+v", c)
		}
		r.barrier.Store(nil)
		for cursor := first.Next; cursor != ""; {
			lines, page := r.search("newest", 100, "cursor", cursor)
			if len(lines) == 0 || !slices.Equal(missingShards(page), []int{1}) || page.Missing[0].Reason != reasonEarlierPage {
				t.Fatalf("%d lines: %+v", len(lines), page)
			}
			cursor = page.Next
		}
	})
}

func TestLastResortGivesLinesButNeverAnAnswer(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 3}, func(t *testing.T, r *rig) {
		r.fill(50, "a line")
		r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			pass(replica.Verdict{Refusal: map[line.ShardID]msg.Reason{0: msg.ReasonAlone}[shard]})
		})
		lines, summary := r.search("timeout", "4s")
		if !slices.Equal(gotIDs(lines), r.allIDs()) || !slices.Equal(missingShards(summary), []int{0}) || summary.Missing[0].Reason != scatter.ReasonUnproven {
			t.Fatalf("%d lines: %+v", len(lines), summary)
		}
	})
}

func TestRecordedDoubtMakesEveryRangePartial(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 2})
	r.fill(50, "a line")
	r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
		pass(replica.Verdict{Loss: map[line.ShardID]msg.Loss{1: {Until: at(10), Reason: "two disks were lost"}}[shard]})
	})
	want := []api.Missing{{Shard: 1, Reason: "two disks were lost", Doubt: true}}
	if lines, s := r.search(); len(lines) != 100 || !slices.Equal(s.Missing, want) || !slices.Equal(r.count().Summary.Missing, want) {
		t.Errorf("%d lines: %+v", len(lines), s)
	}
	if _, s := r.search("from", rfc(at(10))); !slices.Equal(s.Missing, want) {
		t.Errorf("after the doubt, where a lost line may have been dated: %+v", s)
	}
}

// The deadline cuts a stream whose shards are alive but slow. Its pages then
// join up with no gap, and the last one is complete.
//
// A shard that is quiet for a tenth of the timeout counts as silent, not as slow.
// So the timeout is long.
func TestCutStreamResumes(t *testing.T) {
	t.Parallel()
	var slow atomic.Bool
	config := rigConfig{shards: 3, wrap: filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if scan, ok := m.(*msg.Scan); ok && slow.Load() {
			scan.Lines = 3
			time.Sleep(20 * time.Millisecond)
		}
		return true
	})}
	onFakeClock(t, config, func(t *testing.T, r *rig) {
		r.fill(3000, "a line")
		slow.Store(true)
		lines, summary := r.search("timeout", "12s")
		if summary.Status != api.Partial || len(summary.Missing) != 3 || summary.Next == "" {
			t.Fatalf("%d lines: %+v", len(lines), summary)
		}
		slow.Store(false)
		rest, summary := r.search("cursor", summary.Next)
		if summary.Status != api.Complete || summary.Next != "" || !slices.Equal(gotIDs(append(lines, rest...)), r.allIDs()) {
			t.Fatalf("%d and %d lines: %+v", len(lines), len(rest), summary)
		}
	})
}

// A page too large to hold is found by its keys, and then streamed. Lines that
// arrive between the two scans must not stretch it.
func TestLargeReversedPage(t *testing.T) {
	t.Parallel()
	var r *rig
	var late atomic.Bool
	r = newRig(t, rigConfig{shards: 3, wrap: filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if scan, ok := m.(*msg.Scan); ok && !scan.Descending && scan.Shard == 0 && late.CompareAndSwap(true, false) {
			r.save([]line.Record{{Time: at(1000), Message: "late"}, {Time: at(1199), Message: "late"}}, 0, 0)
			return false // so that another replica, with a later snapshot, takes over
		}
		return true
	})})
	r.fill(400, strings.Repeat("large ", 5000))
	all := r.allIDs()
	lines, summary := r.search("oldest", 1000, "order", "desc")
	slices.Reverse(lines)
	if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), all[:1000]) {
		t.Fatalf("oldest: %d lines: %+v", len(lines), summary)
	}
	late.Store(true)
	lines, summary = r.search("newest", 1000)
	if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), all[200:]) || late.Load() {
		t.Fatalf("newest: %d lines: %+v", len(lines), summary)
	}
	lines, summary = r.search("newest", 1000, "cursor", summary.Next)
	if summary.Next != "" || !slices.Equal(gotIDs(lines), all[:200]) {
		t.Fatalf("second page: %d lines: %+v", len(lines), summary)
	}
}

// narrowing makes the scans in one direction see only the lines with a word.
func narrowing(word string, order merge.Order) func(wire.Handler) wire.Handler {
	return filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if scan, ok := m.(*msg.Scan); ok && scan.Descending == bool(order) {
			scan.Plan = syntax.MustEncode(word)
		}
		return true
	})
}

// Lines that are still on their way to the replicas are the newest, and those are read only once.
func TestALargePageKeepsItsNewestLinesFromTheFirstScan(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 3, wrap: narrowing("large", merge.Ascending)})
	r.fill(400, strings.Repeat("large ", 5000))
	r.save([]line.Record{{Time: at(1000), Message: "unsaved"}, {Time: at(1100), Message: "unsaved"}}, 0, 0)
	if lines, summary := r.search("newest", 1000); summary.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()[202:]) {
		t.Errorf("%d lines, with the shards %+v missing", len(lines), summary.Missing)
	}
}

// Late lines that were never acknowledged can be gone by the second scan, if another replica takes it.
func TestLargeReversedPageThatLosesLinesIsNotComplete(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 3, wrap: narrowing("large", merge.Ascending)})
	r.fill(400, strings.Repeat("large ", 5000))
	all := r.allIDs()
	r.save([]line.Record{{Time: at(300), Message: "unsaved"}, {Time: at(400), Message: "unsaved"}}, 0, 0)
	lines, summary := r.search("newest", 1000)
	if summary.Status != api.Partial || len(summary.Answered) != 0 || !slices.Equal(gotIDs(lines), all[202:]) {
		t.Fatalf("%d lines: %+v", len(lines), summary)
	}
	lines, summary = r.search("newest", 1000, "cursor", summary.Next)
	if summary.Status != api.Complete || !slices.Equal(gotIDs(lines), all[:202]) {
		t.Fatalf("second page: %d lines: %+v", len(lines), summary)
	}
}

func TestShortPageBesideAMissingShard(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2, wrap: narrowing("large", merge.Ascending)}, func(t *testing.T, r *rig) {
		for i := range 1200 {
			r.save([]line.Record{{Time: at(i), Message: strings.Repeat("large ", 5000)}}, 0, 0)
		}
		r.save([]line.Record{{Time: at(300), Message: "unsaved"}, {Time: at(400), Message: "unsaved"}}, 0, 0)
		r.setBarrier(silence(1))
		if lines, summary := r.search("newest", 1000, "timeout", "8s"); len(summary.Answered) != 0 || summary.Next == "" {
			t.Fatalf("%d lines: %+v", len(lines), summary)
		}
	})
}

// The second scan meets 40,000 new lines, among 200,000 of the same timestamp.
func TestLargeReversedPageOfTies(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1, wrap: narrowing("early", merge.Descending)})
	for batch := range 240 {
		word := "early "
		if batch%6 == 5 {
			word = "late "
		}
		r.save(slices.Repeat([]line.Record{{Time: at(5), Message: word + strings.Repeat("x", 100)}}, 1000), 0, 0)
	}
	if lines, summary := r.search("newest", 200_000); summary.Status != api.Complete || len(lines) != 200_000 {
		t.Fatalf("%d lines: %+v", len(lines), summary)
	}
}

func TestRelativeRangeFollowsTheNodesClocks(t *testing.T) {
	t.Parallel()
	r := newRig(t, rigConfig{shards: 1, wrap: filtering(func(c *wire.Conn, id uint64, m msg.Message) bool {
		_, clock := m.(*msg.Clock)
		if clock {
			_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(-48 * time.Hour).UnixNano()})
		}
		return !clock
	})})
	r.save([]line.Record{{Time: time.Now().Add(-48*time.Hour - time.Minute).UnixNano(), Message: "a minute ago, by the nodes"}}, 0, 0)
	if lines, s := r.search("from", "", "to", ""); len(lines) != 1 || s.To.Sub(s.From) != 30*time.Minute {
		t.Fatalf("%d lines: %+v", len(lines), s)
	}
}

func TestOneNodesSteppedClockDoesNotMoveTheRange(t *testing.T) {
	t.Parallel()
	nodes := 0
	r := newRig(t, rigConfig{shards: 1, wrap: func(h wire.Handler) wire.Handler {
		nodes++
		stepped := nodes == 1
		return filter{h, func(c *wire.Conn, id uint64, m msg.Message) bool {
			if _, clock := m.(*msg.Clock); !clock {
				return true
			} else if stepped {
				_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(48 * time.Hour).UnixNano()})
				return false
			}
			time.Sleep(50 * time.Millisecond) // so the wrong clock is heard first
			return true
		}}
	}})
	if _, s := r.search("from", "", "to", "", "timeout", "1m"); time.Since(s.To).Abs() > time.Hour {
		t.Errorf("searched up to %v", s.To)
	}
}
