package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	// receiptBytes is the room for each shard's receipt. It divides a page, so that no write of one is torn.
	receiptBytes = 32
	// receiptsLast is how long the file of a node that has stopped is kept.
	receiptsLast = 24 * time.Hour
)

// receipts is the file that holds the node's replicas' receipts, by shard. It is named after
// the node and not its directory, and locked, so that two copies of a disk cannot both use it.
type receipts struct {
	dir  string
	log  *slog.Logger
	once sync.Once
	file *os.File // nil if none are kept
}

// of returns the memory of a shard's replica, or nil.
func (r *receipts) of(a *host.Assignment, shard line.ShardID) replica.Memory {
	r.once.Do(func() {
		if r.dir == "" {
			return
		}
		if err := r.open(fmt.Sprintf("%x-%d.receipts", a.ClusterSum, a.Self)); err != nil {
			r.log.Warn("cannot use --run-dir, so after a restart this node will wait for every peer, dead ones too", "error", err)
		}
	})
	if r.file == nil {
		return nil
	}
	return receiptSlot{r.file, int64(shard) * receiptBytes}
}

func (r *receipts) open(name string) (err error) {
	if err := machine.MakeRunDir(r.dir); err != nil {
		return err
	}
	r.file, err = vfs.OpenLocked(filepath.Join(r.dir, name), os.O_RDWR|os.O_CREATE)
	if err == nil {
		r.removeAbandoned()
	}
	return err
}

func (r *receipts) removeAbandoned() {
	paths, _ := filepath.Glob(filepath.Join(r.dir, "*.receipts")) // At worst some files stay.
	for _, path := range paths {
		if info, err := os.Stat(path); err != nil || time.Since(info.ModTime()) < receiptsLast {
			continue
		}
		if unused, err := vfs.OpenLocked(path, os.O_RDONLY); err == nil {
			_ = errors.Join(os.Remove(path), unused.Close()) // likewise
		}
	}
}

func (r *receipts) close() {
	if r.file != nil {
		_ = r.file.Close() // Nothing is buffered.
	}
}

// receiptSlot implements replica.Memory.
type receiptSlot struct {
	file   *os.File
	offset int64
}

func (s receiptSlot) Load() (receipt replica.Receipt) {
	var slot [receiptBytes]byte
	if _, err := s.file.ReadAt(slot[:], s.offset); err == nil {
		_, _ = binary.Decode(slot[:], binary.LittleEndian, &receipt) // It fits.
	}
	return receipt
}

func (s receiptSlot) Store(receipt replica.Receipt) {
	var slot [receiptBytes]byte
	_, _ = binary.Encode(slot[:], binary.LittleEndian, receipt) // It fits.
	// A write that fails for want of a page leaves no earlier receipt either.
	if _, err := s.file.WriteAt(slot[:], s.offset); err == nil || s.Load() == (replica.Receipt{}) {
		return
	}
	// The earlier one would vouch for a disk that has gone back. To forget every shard's is safe, and needs no room.
	if err := s.file.Truncate(0); err != nil {
		panic(fmt.Sprintf("can neither replace a receipt nor remove it: %v", err))
	}
}
