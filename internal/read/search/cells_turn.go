package search

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Large sums that run together push each other's cells out of the nodes' memory, and every page that is lost searches
// the range again. They all end later than if they had taken turns. So only a few of them ask for later pages at a time.

const (
	// A sum is large if one shard has over largeSumBytes of encoded cells for it, which is some 200,000 groups.
	largeSumBytes = 8 << 20
	// maxLargeSums is how many a node can hold at their full size.
	maxLargeSums = 2
)

// isOfLargeSum judges by a shard's first page, whose range of hashes is an even sample of the groups.
func isOfLargeSum(first *msg.Counts) bool {
	return uint64(len(first.States))*agg.Hashes > largeSumBytes*first.Next.Hash
}

// sumTurn is one sum's hold on the service's largeSums. It lasts through all the tries.
type sumTurn struct {
	call         *Call
	wanted, held bool
}

// isAwaited reports whether the sum needs a turn and has none. It takes one that is free.
func (t *sumTurn) isAwaited() bool {
	if t.wanted && !t.held {
		select {
		case t.call.service.largeSums <- struct{}{}:
			t.held = true
		default:
			return true
		}
	}
	return false
}

// await fails with ErrBusy once half of the timeout is gone, so that a sum which starts has the time to end. No request may be open.
func (t *sumTurn) await() error {
	c := t.call
	c.permit.progress(0)
	defer func() { c.path.Spent(critpath.Admission, fanout.Now()) }()
	select {
	case c.service.largeSums <- struct{}{}:
		t.held = true
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-time.After(c.Budget.Arrival + c.Budget.Timeout/2 - fanout.Now()):
		return ErrBusy
	}
}

func (t *sumTurn) release() {
	if t.held {
		<-t.call.service.largeSums
	}
}
