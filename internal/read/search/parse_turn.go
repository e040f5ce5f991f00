package search

import (
	"context"
	"runtime"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// A query is parsed before admission, and cannot pause. The longest take a tenth of a second, so long ones take turns.
const longQueryBytes = 2 << 10

func maxParsers() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// awaitParseTurn returns ErrBusy if the q parameter is long, and its turn has not come in time for admission.
func (c *Call) awaitParseTurn() (end func(), _ error) {
	end, ok := c.service.awaitParseTurn(c.ctx, len(c.Form.Get("q")), c.Budget)
	if !ok {
		c.paceRefusal()
		return nil, ErrBusy
	}
	return end, nil
}

func (s *Service) awaitParseTurn(ctx context.Context, bytes int, budget scatter.Budget) (end func(), ok bool) {
	if bytes < longQueryBytes {
		return func() {}, true
	}
	waiting, cancel := context.WithTimeout(ctx, budget.Admit()-fanout.Now())
	defer cancel()
	if !s.parsers.TryAcquire(1) && s.parsers.Acquire(waiting, 1) != nil {
		s.metrics.noProcessor.Inc()
		return nil, false
	}
	return func() { s.parsers.Release(1) }, true
}
