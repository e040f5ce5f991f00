package node

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	ballastDir = "ballast"
	// ballastBytes is for the few records, and the batches in flight, that replicas
	// on a full disk must store before their shards can go on without them.
	ballastBytes = 4 << 20
	probeFile    = "probe"
	diskInterval = time.Second
	// spareProbeEvery is how often a node with no replica tries its disk, since nothing else would show that to fail.
	spareProbeEvery = 5 * time.Second
)

// disk is the node's view of the file system under its replicas.
type disk struct {
	files       vfs.FS // for the stores
	pinned      vfs.Pinned
	ballast     vfs.Ballast
	pace        vfs.SyncPace
	hangs       vfs.Hangs
	probeFailed atomic.Bool
}

func newDisk(dir string) *disk {
	d := new(disk)
	d.ballast = vfs.Ballast{FS: &d.pinned, Dir: filepath.Join(dir, ballastDir), Bytes: ballastBytes}
	d.files = d.hangs.Watched(d.pace.Timed(d.ballast.For(store.IsLog)))
	return d
}

func (d *disk) failing() bool { return d.probeFailed.Load() || d.hangs.Hung() }

// tendDisk notices deleted replicas, and keeps the ballast whole and the verdict on the disk's pace fresh.
func (n *Node) tendDisk(ctx context.Context) error {
	var probed time.Time
	for wasSlow := false; ctx.Err() == nil; sleep.For(ctx, diskInterval) {
		n.checkFolders()
		if n.stores.HasRoom(n.env.Dir) {
			_ = n.disk.ballast.Fill() // the stores report a disk that fails
		}
		if n.disk.pace.WantsProbe() || n.disk.probeFailed.Load() || len(n.replicas.All()) == 0 && time.Since(probed) >= spareProbeEvery {
			n.probeDisk()
			probed = time.Now()
		}
		slow := n.disk.pace.Slow()
		if slow && !wasSlow {
			n.env.Log.Warn("the disk is slow; writes do not wait for this node where two others can confirm", "fsync", n.disk.pace.Last().String())
		} else if wasSlow && !slow {
			n.env.Log.Info("the disk is no longer slow")
		}
		wasSlow = slow
	}
	return nil
}

func (n *Node) probeDisk() {
	err := vfs.ReplaceFile(n.disk.files, filepath.Join(n.env.Dir, probeFile), []byte{0})
	failed := err != nil && !errors.Is(err, fs.ErrNotExist) // The next replica makes a deleted directory again.
	if !n.disk.probeFailed.Swap(failed) && failed {
		n.env.Log.Error("cannot write to the disk, so this node takes no more replicas", "error", err)
	}
}

// noticeSlowDisk tells the gateway that sent a write not to wait for this node.
// The connection's Value is when it was last told.
func (n *Node) noticeSlowDisk(c *wire.Conn) {
	told, _ := c.Value.(time.Time)
	if n.disk.pace.Slow() && time.Since(told) >= noticeEvery {
		c.Value = time.Now()
		_ = c.Send(0, &msg.Throttled{SlowDisk: true}) // the gateway sees a closed connection
	}
}
