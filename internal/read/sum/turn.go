package sum

import (
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/read/scatter"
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

// turn is one sum's hold on a semaphore of the Gateway.
type turn struct {
	of   chan struct{}
	held bool
}

// take reports whether the sum has its turn. It takes one that is free.
func (t *turn) take() bool {
	if !t.held {
		select {
		case t.of <- struct{}{}:
			t.held = true
		default:
		}
	}
	return t.held
}

// await fails as Rounds.Queue does.
func (t *turn) await(rounds Rounds, until scatter.Time) (err error) {
	if !t.take() {
		err = rounds.Queue(t.of, until)
		t.held = err == nil
	}
	return err
}

func (t *turn) release() {
	if t.held {
		t.held = false
		<-t.of
	}
}

// sumTurn is a pass's turn among the large sums. It lasts through all the tries.
type sumTurn struct {
	turn
	wanted bool
}
