package agent

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// grants are the leases that a node has given to gateways.
type grants struct {
	mu sync.Mutex
	// sum is the CommonSum of the map on which the last was given, which runs out at ends.
	sum  uint64
	ends time.Time
	// earlierEnd is when all of those on other maps have run out.
	earlierEnd time.Time
}

// GrantLease returns how far a node's map has come. Control then hears of no later change as
// being in force here until the gateway that asked has stopped going by the answer.
func (a *Agent) GrantLease() shardmap.Progress {
	g := &a.grants
	g.mu.Lock()
	defer g.mu.Unlock()
	m := a.received.Load()
	if m == nil {
		return shardmap.Progress{}
	}
	if sum := m.CommonSum(); sum != g.sum {
		g.sum, g.earlierEnd = sum, g.ends
	}
	g.ends = time.Now().Add(msg.LeaseTime)
	return m.Progress()
}

// before returns how long the leases have to run that were given before the node had a map with that CommonSum.
func (g *grants) before(sum uint64) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	if sum == g.sum {
		return max(0, time.Until(g.earlierEnd))
	}
	return max(0, time.Until(g.ends))
}
