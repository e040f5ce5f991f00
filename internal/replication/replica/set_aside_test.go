package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// setAsideEverywhere returns a stranded shard, whose replicas have all taken their sound segments for damaged.
func setAsideEverywhere(t *testing.T) (w *world, saved []*line.Batch) {
	w = newWorld(t, 1)
	for range 10 {
		saved = append(saved, w.save(a, b, c))
	}
	w.run(2 * cursorSaveInterval)
	for _, id := range []shardmap.NodeID{a, b, c} {
		n := w.nodes[id]
		if err := n.store.Flush(); err != nil {
			t.Fatal(err)
		}
		n.disk.SetHook(func(op vfs.Op, path string) error {
			if op == vfs.OpRead && strings.HasSuffix(path, ".seg") {
				return syscall.EIO
			}
			return nil
		})
		if n.store.Scrub() == nil {
			t.Fatal("the scrub found nothing")
		}
		n.disk.SetHook(nil)
	}
	w.run(time.Minute)
	w.expectRead(a, msg.ReasonUnproven)
	return w, saved
}

func TestSoundSegmentsThatAllSetAsideComeBack(t *testing.T) {
	for _, oneIsGone := range []bool{false, true} {
		w, saved := setAsideEverywhere(t)
		for _, id := range []shardmap.NodeID{a, b, c} {
			w.crash(id)
			for _, path := range w.nodes[id].disk.Paths() {
				if oneIsGone && id == c && strings.HasSuffix(path, ".damaged") {
					w.nodes[id].disk.FlipBit(path, 1000)
				}
			}
			w.start(id)
		}
		w.awaitHealthy()
		for _, id := range []shardmap.NodeID{a, b, c} {
			w.expectRead(id, 0)
			for _, batch := range saved {
				if n := w.nodes[id]; !n.holds(batch) || n.store.Stats().Lines != int64(len(saved)) {
					t.Fatalf("node %d has %d lines", id, n.store.Stats().Lines)
				}
			}
		}
	}
}
