package search

import (
	"context"
	"runtime"

	"github.com/shardlight/shardlight/internal/read/fanout"
)

// A query is parsed before admission, and cannot pause. The longest take a tenth of a second, so long ones take turns.
const longQueryBytes = 2 << 10

func maxParsers() int { return max(2, runtime.GOMAXPROCS(0)/2) }

// awaitParseTurn returns ErrBusy if the q parameter is long, and its turn has not come in time for admission.
func (c *Call) awaitParseTurn() (end func(), _ error) {
	if len(c.Form.Get("q")) < longQueryBytes {
		return func() {}, nil
	}
	waiting, cancel := context.WithTimeout(c.ctx, c.Budget.Admit()-fanout.Now())
	defer cancel()
	parsers := c.service.parsers
	if !parsers.TryAcquire(1) && parsers.Acquire(waiting, 1) != nil {
		c.service.metrics.noProcessor.Inc()
		c.paceRefusal()
		return nil, ErrBusy
	}
	return func() { parsers.Release(1) }, nil
}
