package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func filledWorld(t *testing.T, batches int) *world {
	w := newWorld(t, 1)
	for range batches {
		w.save(a, b, c)
	}
	w.run(2 * cursorSaveInterval)
	return w
}

func TestEmptyDiskCopiesWholeSegments(t *testing.T) {
	w := filledWorld(t, 1000)
	segments := w.nodes[b].store.Stats().Segments
	clear(w.sent)
	w.restart(a, vfs.NewMem())
	w.awaitHealthy()
	if s := w.nodes[a].replica.Stats(); int(s.RepairedSegments) != segments || s.RepairedBatches > 16 {
		t.Errorf("%+v, from a peer with %d segments", s, segments)
	}
	if pulls := w.sent[pullKind]; pulls > segments+12 {
		t.Errorf("%d pulls for %d segments: the second peer listed its log again", pulls, segments)
	}
	w.expectRead(a, 0)
}

func TestCopyThatLosesItsSourceGoesOnFromTheOther(t *testing.T) {
	w := filledWorld(t, 1000)
	w.restart(a, vfs.NewMem())
	w.await("a part is asked for", func() bool { return w.sent[new(msg.FetchPart).Kind()] == 2 })
	source := w.nodes[a].replica.copying.id
	w.nodes[source].cut = true
	w.run(10 * time.Second)
	if !w.nodes[a].holds(w.saved[len(w.saved)-1]) {
		t.Error("the copy waited for the silent peer")
	}
	w.nodes[source].cut = false
	w.awaitHealthy()
	w.expectRead(a, 0)
	if paths := w.nodes[a].disk.Paths(); slices.ContainsFunc(paths, func(p string) bool { return p[len(p)-4:] == vfs.TempSuffix }) {
		t.Errorf("left behind: %v", paths)
	}
}

// A rebuilt replica's log is new to its peers, which must list all of it.
func TestPeersConfirmWhileTheyListARebuiltLog(t *testing.T) {
	w := filledWorld(t, maxListed+2*maxLag)
	w.shrink(c)
	w.try(w.shard.Learn(d))
	w.change(shardmap.Shard.Add)
	w.await("healthy", func() bool {
		if lag := w.nodes[a].replica.Stats().Lag; lag > 0 {
			t.Fatalf("a lacks nothing, and believes that it lacks %d batches", lag)
		}
		return w.shard.Healthy(w.reports())
	})
}

func TestSegmentThatCannotBeWrittenIsCopiedBatchByBatch(t *testing.T) {
	w := filledWorld(t, 200)
	disk, writes := vfs.NewMem(), 0
	disk.SetHook(func(op vfs.Op, path string) error {
		if op == vfs.OpWrite && strings.Contains(path, ".seg") {
			writes++
			if writes == 2 {
				return errDisk
			}
		}
		return nil
	})
	w.restart(a, disk)
	w.awaitHealthy()
	if s := w.nodes[a].replica.Stats(); s.RepairedBatches < 16 {
		t.Errorf("%+v", s)
	}
	w.expectRead(a, 0)
}

func TestTheTurnToCopyDoesNotStayWithALeavingMember(t *testing.T) {
	w := newWorld(t, 1)
	w.try(w.shard.Shrink(c, 0, w.reports()))
	w.run(time.Second)
	// a is proven between two listings of a long pull from c.
	r := w.nodes[a].replica
	r.copying, r.peer(c).lag = r.peer(c), 2*maxLag
	w.nodes[a].cut = true
	batch := w.write(b).batch
	w.run(time.Second)
	w.nodes[a].cut = false
	w.await("a pull from b", func() bool { return w.nodes[a].holds(batch) })
	w.save(a, b)
}
