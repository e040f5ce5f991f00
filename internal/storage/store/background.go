package store

import (
	"context"

	"github.com/shardlight/shardlight/internal/model/query"
)

// InBackground runs other work in a merge's place, so that the two never hold their memory at once. Its pause gives way as a merge's does.
func (h *Shared) InBackground(ctx context.Context, work func(query.Pause) error) error {
	select {
	case h.mergeSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-h.mergeSlots }()
	giveWay := h.newPause()
	return work(func() error {
		giveWay()
		return ctx.Err()
	})
}
