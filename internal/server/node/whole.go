package node

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// readyOnceWhole returns a check that also fails until the cluster has been whole since the node started.
//
// A node that control has dropped from its shards has nothing to catch up on, so it is ready at once, while those
// shards have two replicas. Whatever goes by readiness, as a disruption budget does, would then stop a second node.
// The wait ends for good, so that one node's failure does not make all the others unready.
func (n *Node) readyOnceWhole() func() error {
	var beenWhole atomic.Bool
	return func() error {
		before := n.replicas.Assignment() // A later one could name shards that ready has not seen.
		if err := n.ready(); err != nil || beenWhole.Load() {
			return err
		} else if before == nil {
			return errors.New("waiting for the shard map")
		}
		isDown := func(id shardmap.NodeID) bool { return before.Node(id).Down }
		for _, shard := range before.Shards {
			if shard.Forming || len(shard.Members) < shardmap.Copies || slices.ContainsFunc(shard.Members, isDown) {
				return fmt.Errorf("shard %d lacks a replica", shard.ID)
			}
		}
		beenWhole.Store(true)
		return nil
	}
}
