package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// abandon saves a batch on a pair, and leaves a as its only member, in a shrink that has yet to commit.
func (w *world) abandon(other shardmap.NodeID) {
	w.t.Helper()
	w.await("a pair", func() bool { return w.shard.Proven(a, w.reports()) && w.shard.Proven(other, w.reports()) })
	w.save(a, other)
	w.crash(other)
	w.try(w.shard.Abandon(other, w.reports()))
	w.await("the epoch", func() bool { return w.shard.Proven(a, w.reports()) })
}

func (w *world) add(id shardmap.NodeID) {
	w.t.Helper()
	w.try(w.shard.Learn(id))
	w.change(shardmap.Shard.Add)
}

func TestALoneSurvivorCountsAgainAfterARestart(t *testing.T) {
	w := newWorld(t, 1)
	w.shrink(c)
	w.abandon(b)
	w.crash(a)
	w.start(a)
	w.change(shardmap.Shard.Commit)
	w.crash(a)
	w.start(a)
	w.add(d)
	w.add(c)
	w.awaitHealthy()
	w.expectRead(d, 0)
}

func TestALoneSurvivorsOldDiskProvesNothing(t *testing.T) {
	w := newWorld(t, 1)
	w.shrink(c)
	disks := []*vfs.Mem{vfs.NewMem(), w.nodes[a].disk.Clone()}
	w.abandon(b)
	w.change(shardmap.Shard.Commit)
	w.run(time.Second)
	disks = append(disks, w.nodes[a].disk.Clone()) // from when it was left alone before
	earlier := w.shard
	w.add(d)
	w.abandon(d)
	w.change(shardmap.Shard.Commit)
	for i, disk := range disks {
		w.nodes[a].disk = disk
		w.startWith(a, earlier)
		w.run(time.Second)
		w.publish()
		w.run(time.Minute)
		if w.nodes[a].replica.Report().Proven {
			t.Errorf("disk %d is proven", i)
		}
	}
}

func TestALoneProofLapsesWhenTheShardHasGrown(t *testing.T) {
	w := newWorld(t, 1)
	w.shrink(c)
	w.abandon(b)
	w.change(shardmap.Shard.Commit)
	w.run(time.Second)
	old, earlier := w.nodes[a].disk.Clone(), w.shard
	w.add(d)
	w.add(c)
	w.awaitHealthy()
	w.nodes[c].cut = true
	w.save(a, d)
	w.crash(d)
	w.nodes[a].disk = old
	w.startWith(a, earlier)
	w.await("a lone proof", func() bool { return w.nodes[a].replica.Report().Proven })
	w.publish()
	w.run(time.Second)
	w.expectRead(a, msg.ReasonUnproven)
}

func TestALoneSurvivorsDamagedDiskProvesNothing(t *testing.T) {
	w := filledWorld(t, 10)
	w.shrink(c)
	w.abandon(b)
	w.change(shardmap.Shard.Commit)
	w.run(time.Second)
	w.damage(a)
	w.run(time.Minute)
	if w.nodes[a].replica.Report().Proven {
		t.Error("the damaged disk is proven")
	}
}
