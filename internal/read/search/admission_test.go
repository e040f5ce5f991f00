package search

import (
	"io"
	"net/http"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A reader who takes nothing holds bounded memory, and none of the window. Others are
// refused only for want of memory, and the deadline frees it.
func TestSlowReaderIsBoundedAndCutOff(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 2, config: Config{MemoryBytes: 3 << 20}}, func(t *testing.T, r *rig) {
		r.fill(4000, strings.Repeat("a long line ", 500))
		a := r.service.admission
		stuck := r.open("search", "timeout", "6s")
		defer stuck.Body.Close()

		if lines, s := r.search("newest", 5); len(lines) != 5 || s.Status != api.Complete {
			t.Errorf("beside a slow reader: %+v", s)
		}
		response := r.open("search", "timeout", "200ms")
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if lines, s := r.parse(body); response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") == "" || s.Status != api.Busy || len(lines) > 0 {
			t.Errorf("a second flood: %s %+v", response.Status, s)
		}
		eventually(t, "the slow reader's memory was freed", func() bool {
			if a.stats().MemoryBytes > a.stats().MemoryLimit {
				t.Fatalf("%d bytes are in use", a.stats().MemoryBytes)
			}
			return a.stats().MemoryBytes == 0
		})
		if _, err := io.Copy(io.Discard, stuck.Body); err == nil {
			t.Error("a stream with no summary ended cleanly")
		}
	})
}

// The client of a request that lay unread past its deadline has stopped waiting.
func TestARequestThatLayUnreadTooLongAsksNoShard(t *testing.T) {
	var unread atomic.Int64
	delays := func(*http.Request) (_, _ time.Duration) { return time.Duration(unread.Load()), 0 }
	r := newRig(t, rigConfig{shards: 2, config: Config{Delays: delays}})
	unread.Store(int64(3 * time.Second))
	response := r.open("search", "timeout", "2s")
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if _, s := r.parse(body); s.Status != api.Busy || s.Stats.ShardRequests != 0 || s.Stats.ElapsedMS < 3000 {
		t.Errorf("%s: %+v", response.Status, s)
	}
}

func TestLongQueriesTakeTurnsToBeParsed(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		expect := func(endpoint, q string, want int) {
			t.Helper()
			if status, body := r.get(endpoint, "q", q); status != want {
				t.Errorf("a %s of %d bytes gets %d: %.200s", endpoint, len(q), status, body)
			}
		}
		long, turns := strings.Repeat("a", longQueryBytes), int64(maxParsers())
		r.service.parsers.TryAcquire(turns)
		for _, endpoint := range []string{"search", "count", "stats", "patterns"} {
			expect(endpoint, "("+long, http.StatusTooManyRequests)
			expect(endpoint, "short", http.StatusOK)
		}
		time.AfterFunc(10*time.Millisecond, func() { r.service.parsers.Release(1) })
		for range 2 {
			expect("count", long, http.StatusOK)
			expect("count", "("+long, http.StatusBadRequest)
		}
	})
}

func TestThePoolGrowsWithTheShardsAfterTheGatewayHasLoweredItsLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(24 << 30))
	idle := func(admit.Time) msg.Backlog { return msg.Backlog{} }
	byDefault, given := newAdmission(0, idle, idle), newAdmission(DefaultMemoryBytes, idle, idle)
	debug.SetMemoryLimit(1 << 30)
	for a, grows := range map[*admission]bool{byDefault: true, given: false} {
		permit, err := a.enter(t.Context(), admit.Request{Shards: 2000, Arrival: fanout.Now(), Patience: time.Minute})
		if err != nil {
			t.Fatal(err)
		}
		permit.leave()
		if limit := a.stats().MemoryLimit; (limit > 3*DefaultMemoryBytes) != grows {
			t.Errorf("the pool has %d bytes", limit)
		}
	}
}
