package gateway

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/replica"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	// marksFile is the name of the replica.MarksFile in a gateway's directory.
	marksFile = "marks"
	// marksPatience is how long an acknowledgement waits for that file. A disk that takes longer counts as failed, and the gateway serves on.
	marksPatience = time.Second
	marksRetry    = 500 * time.Millisecond
)

// marksKeeper puts the gateway's evidence against rollbacks on its disk. Requests that wait together share a sync.
type marksKeeper struct {
	save func() error
	log  *slog.Logger
	// failed is set from a save that fails or is late, until one succeeds in time.
	failed                    atomic.Bool
	wanted, stopping, stopped chan struct{}

	mu sync.Mutex
	// next is closed when the next save to begin has ended.
	next chan struct{}
}

// keepMarks loads the marks that the gateway has stored. The caller must stop the keeper.
func keepMarks(env *member.Env, maps shardmap.Source) (*replica.SavedMarks, *marksKeeper, error) {
	id, err := identity.Load(env.Dir, string(member.Gateway))
	if err != nil {
		return nil, nil, err
	}
	file := replica.MarksFile{FS: vfs.OS, Path: filepath.Join(env.Dir, marksFile), Marks: new(replica.SavedMarks)}
	if err := file.Load(id.Cluster); errors.Is(err, replica.ErrDamagedMarks) {
		env.Log.Warn("until its next writes, this gateway cannot tell whether nodes have gone back to old disks", "error", err)
	} else if err != nil {
		return nil, nil, err
	}
	return file.Marks, startMarksKeeper(func() error { return file.Save(maps.Current().Cluster) }, env.Log), nil
}

func startMarksKeeper(save func() error, log *slog.Logger) *marksKeeper {
	k := &marksKeeper{
		save: save, log: log, wanted: make(chan struct{}, 1), stopping: make(chan struct{}), stopped: make(chan struct{}), next: make(chan struct{}),
	}
	go k.run()
	return k
}

// await returns once the marks of every batch that has been saved are durable, unless the disk has failed or ctx ends.
func (k *marksKeeper) await(ctx context.Context) {
	k.mu.Lock()
	saved := k.next
	k.mu.Unlock()
	select {
	case k.wanted <- struct{}{}:
	default:
	}
	if k.failed.Load() {
		return
	}
	select {
	case <-saved:
	case <-ctx.Done():
	case <-time.After(marksPatience):
		k.fail(errors.New("the disk is slow"))
	}
}

func (k *marksKeeper) fail(err error) {
	if !k.failed.Swap(true) {
		k.log.Error("cannot save the latest confirmations, which would show that nodes had gone back to old disks", "error", err)
	}
}

func (k *marksKeeper) run() {
	defer close(k.stopped)
	var retry <-chan time.Time
	for {
		select {
		case <-k.wanted:
		case <-retry:
		case <-k.stopping:
			return
		}
		k.mu.Lock()
		saved, began := k.next, time.Now()
		k.next = make(chan struct{})
		k.mu.Unlock()
		if err := k.save(); err != nil {
			k.fail(err)
			retry = time.After(marksRetry)
		} else if time.Since(began) < marksPatience/2 { // A request may wait for two.
			k.failed.Store(false)
		}
		close(saved)
	}
}

func (k *marksKeeper) stop() {
	close(k.stopping)
	select {
	case <-k.stopped:
	case <-time.After(stopGrace):
	}
}
