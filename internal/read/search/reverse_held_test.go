package search

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Shard 1 has only one line, which is among those held from the first scan. So it finishes the second at once.
func TestALargePageThatDropsItsHeldLinesMissesTheirShards(t *testing.T) {
	t.Parallel()
	slowSecondScan := filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if scan, ok := m.(*msg.Scan); ok && !scan.Descending && scan.Shard == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		return true
	})
	onFakeClock(t, rigConfig{shards: 2, wrap: slowSecondScan}, func(t *testing.T, r *rig) {
		for i := range 1200 {
			r.save([]line.Record{{Time: at(i), Message: strings.Repeat("large ", 5000)}}, 0, 0)
		}
		r.save([]line.Record{{Time: at(1200), Message: "newest"}}, 1, 1)
		lines, summary := r.search("newest", 2000, "timeout", "1s")
		if len(lines) == 0 || !slices.Equal(gotIDs(lines), r.allIDs()[:len(lines)]) {
			t.Errorf("the %d lines are not the page's first", len(lines))
		}
		if summary.Status != api.Partial || len(summary.Answered) != 0 {
			t.Errorf("%d lines: %+v", len(lines), summary)
		}
	})
}

func TestOnlyAFewLargePagesHoldLinesForSlowReaders(t *testing.T) {
	t.Parallel()
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		const pages = 8
		r.fill(650, strings.Repeat("large ", 5000))
		var bodies []io.Reader
		for range pages {
			response := r.open("search", "newest", 1000, "timeout", "1m")
			t.Cleanup(func() { response.Body.Close() })
			bodies = append(bodies, response.Body)
			synctest.Wait()
		}
		if used := r.service.admission.stats().MemoryBytes; used >= pages*maxHeldBytes {
			t.Errorf("%d pages that nobody reads hold %d MiB", pages, used>>20)
		}
		for _, reader := range bodies {
			body, err := io.ReadAll(reader)
			if lines, summary := r.parse(body); err != nil || summary.Status != api.Complete || !slices.Equal(gotIDs(lines), r.allIDs()) {
				t.Errorf("%d lines, %v: %+v", len(lines), err, summary)
			}
		}
		synctest.Wait()
		if taken := len(r.service.keepingPages); taken != 0 {
			t.Errorf("%d pages still have a place", taken)
		}
	})
}
