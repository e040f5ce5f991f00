package fanout

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Packets are a third of a busy node's work. So while searches queue on the nodes, a gateway's first rounds wait a
// little for each other, and leave together. They then share their packets and barriers. journal/gateway-costs.md has the measurements.
const (
	// A train waits for one part in trainShare of the slowest shard's backlog, and for maxTrainWait at the most. Under minTrainWait there is none.
	trainShare, minTrainWait, maxTrainWait = 2, 4 * time.Millisecond, 16 * time.Millisecond
)

// train is the connections on which first rounds are being held. It is safe for concurrent use.
type train struct {
	mu sync.Mutex
	// held is nil unless a train is waiting.
	held map[*wire.Conn]struct{}
	// last is when the last search came, and gap a moving average of the times between them.
	last scatter.Time
	gap  time.Duration
}

// wait notes a search, and returns how long it may wait for others. That is 0 unless one is likely to come.
func (t *train) wait(now scatter.Time, backlog func() time.Duration) time.Duration {
	t.mu.Lock()
	t.gap += (min(max(now-t.last, 0), 4*maxTrainWait) - t.gap) / 8
	t.last = now
	gap := t.gap
	t.mu.Unlock()
	if gap > 2*maxTrainWait {
		return 0
	}
	if wait := min(backlog()/trainShare, maxTrainWait); wait >= max(minTrainWait, gap/2) {
		return wait
	}
	return 0
}

// board has the connections flushed with the train that is waiting, or else with a new one.
func (t *train) board(conns []*wire.Conn, wait time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.held == nil {
		t.held = map[*wire.Conn]struct{}{}
		time.AfterFunc(wait, t.leave)
	}
	for _, conn := range conns {
		t.held[conn] = struct{}{}
	}
}

func (t *train) leave() {
	t.mu.Lock()
	held := t.held
	t.held = nil
	t.mu.Unlock()
	for conn := range held {
		conn.Flush()
	}
}

// trainWait returns how long the actions may wait. Only the first rounds of a quick search on many shards do.
func (f *Fanout) trainWait(now scatter.Time) time.Duration {
	c, first := f.cluster, !f.sent
	f.sent = true
	if !first || len(f.actions) < groupFrom || f.scatter.Expected() == 0 {
		return 0
	}
	return c.train.wait(now, func() time.Duration { return c.Backlog(now)[0] })
}
