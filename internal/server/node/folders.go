package node

import (
	"context"
	"os"
	"path/filepath"

	"github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func (n *Node) folders() identity.Folders {
	return identity.Folders{FS: vfs.OS, Dir: n.env.Dir, Root: filepath.Join(n.env.Dir, shardsDir), Record: n.stores.PeekState, Log: n.env.Log}
}

// distrustIfNew requires labels in a directory that no node has used. Any folder
// there was put there by hand, and nothing else could show which cluster it is from.
func (n *Node) distrustIfNew() error {
	for _, name := range []string{identity.File, agent.MapFile} {
		if _, err := os.Stat(filepath.Join(n.env.Dir, name)); !os.IsNotExist(err) {
			return nil
		}
	}
	return n.folders().RequireLabels()
}

// keepReplicas sorts the folders as soon as a map says who the node is, and then follows the map.
func (n *Node) keepReplicas(ctx context.Context) error {
	for n.agent.Current() == nil {
		select {
		case <-n.mapChanged:
		case <-ctx.Done():
			return nil
		}
	}
	folders := n.folders()
	folders.PeerLineage = n.lineageAsker(ctx, lineagePatience)
	err := folders.Sort(ctx, n.agent.Current(), n.agent.Identity().Node)
	if ctx.Err() != nil {
		return nil
	}
	if err != nil {
		return err
	}
	n.wake()
	return n.reconcile(ctx)
}

// openOwnReplica opens a replica, once it is sure that dir is for this node's copy of the shard.
func (n *Node) openOwnReplica(ctx context.Context, dir string, a *host.Assignment, shard shardmap.Shard) (*driver, error) {
	folders := n.folders()
	folders.PeerLineage = n.lineageAsker(ctx, 0)
	if err := folders.Admit(a.Map, a.Self, shard.ID); err != nil {
		return nil, err
	}
	label := identity.Replica{Cluster: a.Cluster, Shard: shard.ID, Node: a.Self}
	if err := label.Claim(vfs.OS, dir); err != nil {
		return nil, err
	}
	return openReplica(n, dir, a, shard)
}
