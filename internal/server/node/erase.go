package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/replication/host"
)

// erasureCheck is how often a node looks at its replicas' erasures. It has nothing to look at until lines are deleted.
const erasureCheck = 500 * time.Millisecond

// watchErasure keeps n.erased up to date, until ctx ends.
func (n *Node) watchErasure(ctx context.Context) error {
	for sleep.For(ctx, erasureCheck) {
		a := n.replicas.Assignment()
		if a == nil || len(a.Deletions) == 0 {
			continue
		}
		erased := int64(n.countErased(a))
		if n.erased.Swap(erased) != erased {
			n.agent.ReportNow()
		}
	}
	return nil
}

// countErased returns how many of the map's deletes have left the node's disk, and its shards' archive: all of them, or none.
func (n *Node) countErased(a *host.Assignment) int {
	erased, drivers := a.DeleteCount(), n.replicas.All()
	for _, d := range drivers {
		// A damaged file may have the only copy of some line, until its replica has been repaired.
		repaired := d.Store.Damage() == nil && !d.Report().Lost || !a.Entry(d.Shard).IsMember(a.Self)
		if d.Store.Erased() < a.DeleteCount() || !d.Store.RemoveLeftovers(repaired) {
			erased = 0
		}
	}
	// Any other folder is being opened or removed, or was set aside for an operator to look at.
	entries, err := os.ReadDir(filepath.Join(n.env.Dir, shardsDir))
	isClosed := func(e os.DirEntry) bool {
		isReplica := e.IsDir() && '0' <= e.Name()[0] && e.Name()[0] <= '9'
		return isReplica && !slices.ContainsFunc(drivers, func(d *driver) bool { return fmt.Sprint(d.Shard) == e.Name() })
	}
	if err != nil && !os.IsNotExist(err) || slices.ContainsFunc(entries, isClosed) || !n.archive.Erased(a) {
		return 0
	}
	return erased
}
