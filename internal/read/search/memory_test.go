package search

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/testing/race"
)

// saveTraces deals out lines with different long messages, and the numbers from 0 in the field n.
func saveTraces(r *rig, lines, bytes int) {
	for i := range lines {
		record := line.Record{Time: at(i), Message: fmt.Sprint(i, strings.Repeat(" at pay.", bytes/8)), Fields: fieldsOf("n", fmt.Sprint(i))}
		r.save([]line.Record{record}, i%len(r.stores), i%len(r.stores))
	}
}

func memoryStats() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC() // This one empties the pools.
	runtime.ReadMemStats(&stats)
	return stats
}

func TestWhatASlowReaderHoldsIsInThePool(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	const pool, readers = 64 << 20, 30
	for _, c := range []struct{ endpoint, q string }{
		{"search", "* | sort by n | limit 1000"},
		{"stats", "* | stats count() by message"},
		{"stats", "* | stats count() as c by message | where c:>0"},
		{"stats", "* | stats values(message) as v | fields v"},
	} {
		onFakeClock(t, rigConfig{shards: 3, config: Config{MemoryBytes: pool}, cellBytes: 8 << 20}, func(t *testing.T, r *rig) {
			saveTraces(r, 100, 80<<10)
			before := memoryStats().HeapAlloc
			var served []io.Reader
			for range readers {
				response := r.open(c.endpoint, "q", c.q, "timeout", "1h")
				defer response.Body.Close()
				synctest.Wait()
				if response.StatusCode != http.StatusOK {
					break
				}
				served = append(served, response.Body)
			}
			held, counted := int64(memoryStats().HeapAlloc-before), r.service.Load().MemoryBytes
			if len(served) < 2 || len(served) == readers || held > counted+pool {
				t.Fatalf("%s: %d readers hold %d MiB, and the pool counts %d", c.q, len(served), held>>20, counted>>20)
			}
			body, _ := io.ReadAll(served[len(served)-1]) // It had the least memory.
			if n := strings.Count(string(body), `at pay."`); n != 100 || !strings.Contains(string(body), `"status":"complete"`) {
				t.Errorf("%s: %d traces, and then %s", c.q, n, body[max(len(body)-900, 0):])
			}
		})
	}
}

// onCounts calls see, one call at a time, as each count reaches a node.
func onCounts(see func(*msg.Count)) func(wire.Handler) wire.Handler {
	var mu sync.Mutex
	return filtering(func(_ *wire.Conn, _ uint64, m msg.Message) bool {
		if count, ok := m.(*msg.Count); ok {
			mu.Lock()
			defer mu.Unlock()
			see(count)
		}
		return true
	})
}

func TestASubqueryKeepsNoLongValues(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	var most uint64
	wrap := onCounts(func(*msg.Count) { most = max(most, memoryStats().HeapAlloc) })
	onFakeClock(t, rigConfig{shards: 1, wrap: wrap, cacheBytes: 1 << 20}, func(t *testing.T, r *rig) {
		saveTraces(r, 400, 256<<10)
		before := memoryStats().HeapAlloc
		c := r.count("q", "message:in(* | sort by n | limit 399 | fields message)")
		if c.Total != 399 || c.Summary.Status != api.Complete || most > before+64<<20 {
			t.Errorf("%d lines, %s, in %d MiB", c.Total, c.Summary.Status, (most-before)>>20)
		}
	})
}

func TestALargeCellHasItsMemoryBeforeItIsAskedFor(t *testing.T) {
	const traces, traceBytes = 100, 200 << 10
	var service *Service
	pages := 0
	wrap := onCounts(func(m *msg.Count) {
		if !m.Page.Later {
			return
		}
		pages++
		if counted := service.Load().MemoryBytes; counted < traces*traceBytes-pageBytes {
			t.Errorf("the pool counts %d MiB", counted>>20)
		}
	})
	onFakeClock(t, rigConfig{shards: 1, wrap: wrap}, func(t *testing.T, r *rig) {
		service = r.service
		saveTraces(r, traces, traceBytes)
		if s := r.stats("q", "* | stats values(message)"); s.Summary.Status != api.Complete || pages == 0 {
			t.Errorf("%d later pages: %+v", pages, s.Summary)
		}
	})
}

func TestRepliesBeyondTheirCreditNeedRoom(t *testing.T) {
	onFakeClock(t, rigConfig{shards: 20, config: Config{MemoryBytes: 8 << 20}}, func(t *testing.T, r *rig) {
		saveTraces(r, 20, 900<<10)
		for _, c := range []struct{ overdrawing, want int }{{maxOverdrawing, http.StatusTooManyRequests}, {0, http.StatusOK}} {
			r.service.admission.apply(func(scatter.Time) { r.service.admission.overdrawing = c.overdrawing })
			if status, body := r.get("search", "q", "* | sort by n | limit 1"); status != c.want {
				t.Errorf("while %d calls overdraw: %d %.200s", c.overdrawing, status, body)
			}
		}
	})
}

// sampledContext notes the most memory that was live when a call looked at it.
type sampledContext struct {
	context.Context
	looks, most atomic.Uint64
}

func (c *sampledContext) Err() error {
	if c.looks.Add(1)%8 == 0 {
		c.most.Store(max(c.most.Load(), memoryStats().HeapAlloc))
	}
	return c.Context.Err()
}

func TestAComparisonKeepsNoRowThatItsStagesDrop(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	formulas := make([]string, 64)
	for i := range formulas {
		formulas[i] = fmt.Sprint("c+c+c as m", i)
	}
	onFakeClock(t, rigConfig{shards: 1}, func(t *testing.T, r *rig) {
		saveGroups(r, 10_000, 1)
		ctx, before := &sampledContext{Context: t.Context()}, memoryStats().HeapAlloc
		q := "* | stats count() as c by id | math " + strings.Join(formulas, ", ") + " | where c:>1"
		form := url.Values{"q": {q}, "compare": {"1h"}, "from": {rfc(at(0))}, "to": {rfc(at(1e6))}}
		refusal := r.service.Run(ctx, Request{Name: "stats", Form: form, Budget: scatter.Budget{Arrival: fanout.Now()}}, nil, func(c *Call) error {
			_, _, err := c.statistics()
			return err
		})
		if refusal != nil || ctx.looks.Load() < 64 || ctx.most.Load() > before+48<<20 {
			t.Errorf("%d looks at the context, and %d MiB beside %d before (%v)", ctx.looks.Load(), ctx.most.Load()>>20, before>>20, refusal)
		}
	})
}
