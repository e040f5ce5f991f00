package serve

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestKeptCellsServeOnlyLaterPagesOfTheSameQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cells := &summedCells{table: must(agg.NewPlan(new(query.Plan))).NewTable()}
		cells.table.AddLines("", 0, 1)
		cells.table.From, cells.table.To = agg.Place{Hash: 10}, agg.Place{Hash: 20}
		memory := cellMemory{bytes: 2 * cells.bytes()}
		page := func(ticket uint64) *msg.Count {
			return &msg.Count{Ask: msg.Ask{Budget: time.Hour}, Known: msg.Diversions{Digest: [16]byte{1}}, Aggregate: msg.CountStates, Page: msg.CellPage{Ticket: ticket, Later: true, From: agg.Place{Hash: 10}}}
		}
		for name, spoil := range map[string]func(*msg.Count){
			"":               func(*msg.Count) { memory.keep(page(2), cells) },
			"a first page":   func(m *msg.Count) { m.Page.Later = false },
			"another ticket": func(m *msg.Count) { m.Page.Ticket = 9 },
			"another shard":  func(m *msg.Count) { m.Shard++ },
			"other batches":  func(m *msg.Count) { m.Holds = make([]line.BatchRef, 1) },
			"folding":        func(m *msg.Count) { m.Fold = true },
			"earlier places": func(m *msg.Count) { m.Page.From.Hash = 9 },
			"later places":   func(m *msg.Count) { m.Page.From.Hash = 20 },
			"a long wait":    func(*msg.Count) { time.Sleep(keepCellsFor + time.Second) },
			"newer cells":    func(*msg.Count) { memory.keep(page(3), cells); memory.keep(page(4), cells) },
		} {
			next := page(1)
			memory.keep(next, cells)
			spoil(next)
			if found := memory.take(next) != nil; found != (name == "") {
				t.Errorf("%q: found is %v", name, found)
			}
		}
	})
}
