package serve

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// defaultCellBytes is the default of Config.CellBytes. However many jobs share that, each may use leastCellBytes.
	defaultCellBytes, leastCellBytes = 192 << 20, 2 << 20
	// maxSharers jobs at a time may use more than that.
	maxSharers = 32
	// maxOversized jobs at a time may have a cell that is larger than their share, of up to maxOversizedBytes.
	maxOversized, maxOversizedBytes = 2, defaultCellBytes / 2
	// keepCellsFor is how long cells wait for their next page. That is as long as a gateway waits for another shard that is stuck.
	keepCellsFor = 15 * time.Second
)

// cellMemory bounds the memory of a node's statistics, and keeps their cells between pages.
// That only saves work: a page whose cells are gone counts them again. It is safe for concurrent use.
type cellMemory struct {
	// bytes is Config.CellBytes.
	bytes int
	// sharers counts the running jobs that have passed leastCellBytes, and shared adds up their memory.
	sharers, oversized semaphore
	shared             atomic.Int64

	mu   sync.Mutex
	kept map[cellsID]*keptCells
	// byAge has the cellsIDs of kept, with the oldest first.
	byAge     list.List
	keptBytes int
}

// cellsID is the same for the requests that differ only in which page they want.
type cellsID struct {
	shard    line.ShardID
	question xxh3.Uint128
}

type keptCells struct {
	*summedCells
	age    *list.Element
	expiry *time.Timer
}

func (c *summedCells) bytes() int { return c.table.Bytes() + 4*len(c.order) }

func cellsIDOf(m *msg.Count) cellsID {
	question := msg.Count{Holds: m.Holds, Known: m.Known.Named(), Fold: m.Fold, Omit: m.Omit, Aggregate: m.Aggregate, Page: msg.CellPage{Ticket: m.Page.Ticket}}
	return cellsID{m.Shard, xxh3.Hash128(pb.Append(nil, &question))}
}

// take removes and returns the cells that a page starts among, or returns nil. A first page never finds any.
func (c *cellMemory) take(m *msg.Count) *summedCells {
	id := cellsIDOf(m)
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.kept[id]
	c.remove(id)
	if kept == nil || !m.Page.Later || m.Page.From.Before(kept.table.From) || !m.Page.From.Before(kept.table.To) {
		return nil
	}
	return kept.summedCells
}

// keep takes over the cells of a request, and drops the oldest others to make room.
func (c *cellMemory) keep(m *msg.Count, cells *summedCells) {
	id, kept := cellsIDOf(m), &keptCells{summedCells: cells}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.remove(id)
	for c.byAge.Len() > 0 && c.keptBytes+cells.bytes() > c.bytes {
		c.remove(c.byAge.Front().Value.(cellsID))
	}
	if c.kept == nil {
		c.kept = map[cellsID]*keptCells{}
	}
	c.kept[id], kept.age = kept, c.byAge.PushBack(id)
	c.keptBytes += cells.bytes()
	kept.expiry = time.AfterFunc(min(m.Budget, keepCellsFor), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.kept[id] == kept {
			c.remove(id)
		}
	})
}

// remove forgets some cells, if they are kept. The caller holds mu.
func (c *cellMemory) remove(id cellsID) {
	if kept := c.kept[id]; kept != nil {
		kept.expiry.Stop()
		c.byAge.Remove(kept.age)
		c.keptBytes -= kept.bytes()
		delete(c.kept, id)
	}
}
