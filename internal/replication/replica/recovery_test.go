package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// accept starts the shard over on the members, and waits until they have formed it.
func (w *world) accept(members ...shardmap.NodeID) {
	w.t.Helper()
	w.try(w.shard.Accept(members, shardmap.Doubt{Until: 100, Reason: "accepted"}))
	w.change(shardmap.Shard.Commit)
}

func (w *world) failSyncs(id shardmap.NodeID) {
	w.nodes[id].disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return errDisk
		}
		return nil
	})
}

func TestAGivenUpNodeWhoseDiskStoresNothingIsCopiedAndKept(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	batch := w.save(a, b)
	w.crash(b)
	w.failSyncs(a)
	w.nodes[a].cut, w.nodes[c].cut = true, false
	w.accept(c, d)
	w.nodes[a].cut = false
	w.await("a copy", func() bool { return w.nodes[c].holds(batch) && w.nodes[d].holds(batch) })
	w.run(time.Minute)
	if _, ok := w.shard.Recover(w.reports()); ok {
		t.Error("a is retired, though it has not stored the epoch")
	}
}

func TestAFormingShardsMembersSayWhomTheyMiss(t *testing.T) {
	w := newWorld(t, 1)
	w.failSyncs(a)
	w.try(w.shard.Accept(w.shard.Members, shardmap.Doubt{Until: 100}))
	w.run(5 * time.Second)
	for _, n := range w.shard.Members {
		if got := w.shard.Unusable(n, w.reports()); got != (n == a) {
			t.Errorf("node %d is unusable: %v, by %+v", n, got, w.reports())
		}
	}
}

func TestAGivenUpNodeIsKeptUntilItsSetAsideFilesAreCopied(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	batch := w.save(a, b)
	if err := w.nodes[a].store.Flush(); err != nil {
		t.Fatal(err)
	}
	w.crash(a)
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	w.accept(b, c, d)
	disk := w.nodes[a].disk
	for _, path := range disk.Paths() {
		if strings.HasSuffix(path, ".seg") {
			if err := disk.Rename(path, path+".damaged"); err != nil {
				t.Fatal(err)
			}
		}
	}
	disk.SetHook(func(_ vfs.Op, path string) error {
		if strings.HasSuffix(path, ".damaged") {
			return syscall.EMFILE
		}
		return nil
	})
	w.start(a)
	w.run(time.Minute)
	if _, recovered := w.shard.Recover(w.reports()); recovered {
		t.Fatal("the node is retired before it has read the file")
	}
	disk.SetHook(nil)
	w.change(shardmap.Shard.Recover)
	for _, id := range w.shard.Members {
		if !w.nodes[id].holds(batch) {
			t.Errorf("node %d lacks the batch", id)
		}
	}
}
