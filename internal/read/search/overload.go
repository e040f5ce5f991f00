package search

import (
	"math/bits"
	"runtime"
	"time"

	"golang.org/x/time/rate"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

// kind says which earlier calls this one is likely to cost as much as.
func (c *Call) kind() admit.Kind {
	kind := admit.Kind{Endpoint: c.name, Range: bits.Len64(uint64(c.To-c.From) / uint64(time.Minute))}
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
