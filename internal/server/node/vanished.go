package node

import (
	"errors"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// checkedStore is a store whose syncs fail once its files are no longer in their place.
// An open file takes writes and syncs as ever after it has been deleted, and loses them all at the next start.
type checkedStore struct {
	*store.Store
	dir    string
	opened fs.FileInfo // dir, as it was then
	// synced is set once there must be a log.
	synced, vanished atomic.Bool
}

// Sync implements replica.Log.
func (s *checkedStore) Sync() (line.Pos, error) {
	end, err := s.Store.Sync()
	if err == nil {
		s.synced.Store(true)
	}
	if s.check() {
		return 0, vfs.ErrVanished
	}
	return end, err
}

// check reports whether the files have vanished, now or before.
func (s *checkedStore) check() (vanished bool) {
	dir, err := os.Stat(s.dir)
	gone := errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(dir, s.opened)
	if !gone && s.synced.Load() && s.Damage() == nil { // a damaged log is set aside
		_, err = os.Stat(store.LogPath(s.dir))
		gone = errors.Is(err, fs.ErrNotExist)
	}
	if gone {
		s.vanished.Store(true)
	}
	return s.vanished.Load()
}

// checkFolders has the reconciler reopen each replica whose files have vanished. It then starts as on an emptied disk.
func (n *Node) checkFolders() {
	for _, d := range n.replicas.All() {
		if d.log.check() {
			n.wake()
		}
	}
}
