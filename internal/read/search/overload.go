package search

import (
	"cmp"
	"context"
	"math/bits"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

// kind says which earlier calls this one is likely to cost as much as.
func (c *Call) kind() admit.Kind {
	kind := c.sourceKind
	kind.Endpoint, kind.Range = cmp.Or(kind.Endpoint, c.name), bits.Len64(uint64(c.To-c.From)/uint64(time.Minute))
	if c.parsed != nil {
		kind.Operators, kind.Stages = operators(c.parsed.Filter), len(c.parsed.Stages)
	}
	return kind
}

func operators(n *query.Node) uint32 {
	set := uint32(1) << n.Op
	for _, child := range n.Children {
		set |= operators(child)
	}
	return set
}

// quickRefusals a second take about a tenth of a core.
const quickRefusals = 1000

func newRefusalLimiter() *rate.Limiter {
	most := quickRefusals * runtime.GOMAXPROCS(0)
	return rate.NewLimiter(rate.Limit(most), most)
}

// paceRefusal holds a refusal for half of the timeout, if there are very many. Clients that
// ask again at once would otherwise take the gateway's processors from the searches that it has admitted.
func (c *Call) paceRefusal() {
	if !c.service.refusals.Allow() {
		sleep.Until(c.ctx, time.Now().Add(c.Budget.Arrival+min(c.Budget.Timeout, DefaultTimeout)/2-fanout.Now()))
	}
}

// takeTurns comes every few milliseconds of a long sum or list. Unless the call is light, it waits there until
// the gateway has read its sockets and run what is ready. Payers share those turns by the time that they took.
func (c *Call) takeTurns() {
	const longestTurn = 10 * time.Millisecond // Any more was a wait for the shards or the client.
	if c.permit == nil || c.permit.search.Light {
		return
	}
	now, search := fanout.Now(), &c.permit.search
	waiting, cancel := context.WithTimeout(c.ctx, cmp.Or(c.sumUntil, c.Budget.Stop())-now)
	defer cancel()
	flow, arrival := fair.Flow{Caller: search.Payer, Bulk: true}, time.Now().Add(search.Arrival-now)
	_ = c.service.config.Pacer.Wait(waiting, flow, arrival, min(now-c.turnBegan, longestTurn)) // The caller looks at the time.
	c.turnBegan = fanout.Now()
}
