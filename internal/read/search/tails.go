package search

import (
	"context"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Borrow counts memory that an admitted call needs for a while, and reports whether
// the gateway has it. What the call was admitted with is drawn on first.
func (c *Call) Borrow(bytes int) bool { return c.permit.Take(bytes) }

// Repay returns what Borrow gave.
func (c *Call) Repay(bytes int) { c.permit.Give(bytes) }

// Context returns that of the call's request.
func (c *Call) Context() context.Context { return c.ctx }

// StartShared starts a Fanout that works for several admitted calls. The caller must Close it.
func (s *Service) StartShared(ctx context.Context, datasets line.DatasetList, budget scatter.Budget) *fanout.Fanout {
	return s.cluster.Start(ctx, datasets, s.cluster.Map().Searched(), budget, false)
}
