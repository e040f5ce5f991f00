package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// replaceWithD puts d in the place of a member that is down, and releases that member.
func (w *world) replaceWithD(member shardmap.NodeID) {
	w.t.Helper()
	w.shrink(member)
	w.try(w.shard.Learn(d))
	w.change(shardmap.Shard.Add)
	w.change(shardmap.Shard.Release)
}

func (w *world) expectKept(id shardmap.NodeID) {
	w.t.Helper()
	if w.until(time.Minute, w.nodes[id].replica.Released) {
		w.t.Fatalf("node %d may delete its files: %+v", id, w.shard)
	}
}

func TestAReleasedReplicaWaitsForEveryMembersWord(t *testing.T) {
	w := filledWorld(t, 10)
	w.crash(c)
	w.replaceWithD(c)
	w.nodes[d].cut = true
	w.start(c)
	w.expectKept(c)
	w.nodes[d].cut = false
	w.await("a release", w.nodes[c].replica.Released)
}

func TestAReleasedReplicaGivesBackWhatTheShardHasSinceLost(t *testing.T) {
	for _, backBeforeTheAcceptance := range []bool{false, true} {
		w := newWorld(t, 1)
		batch := w.save(a, c)
		w.crash(c)
		w.replaceWithD(c)
		for _, id := range w.shard.Members {
			w.restart(id, vfs.NewMem())
		}
		if backBeforeTheAcceptance {
			w.start(c)
			w.expectKept(c)
		}
		w.accept(w.shard.Members...)
		w.crash(c)
		w.start(c)
		w.expectKept(c)
		w.change(shardmap.Shard.Reclaim)
		w.change(shardmap.Shard.Recover)
		w.change(shardmap.Shard.Release)
		w.await("a release", w.nodes[c].replica.Released)
		if !w.nodes[a].holds(batch) || !w.nodes[b].holds(batch) || !w.nodes[d].holds(batch) {
			t.Error("the last copy may be deleted")
		}
	}
}

func TestAnEmptyDirectoryDoesNotStandForAGivenUpDisk(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	batch := w.save(a, b)
	w.crash(a)
	volume := w.nodes[a].disk
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	w.accept(b, c, d)
	w.restart(a, vfs.NewMem())
	w.change(shardmap.Shard.Recover)
	w.change(shardmap.Shard.Release)
	w.await("the empty directory's release", w.nodes[a].replica.Released)

	w.restart(a, volume)
	w.expectKept(a)
	w.change(shardmap.Shard.Reclaim)
	w.await("a copy", func() bool { return w.nodes[c].holds(batch) })
}

func TestARestoreHoldsUpNoRelease(t *testing.T) {
	w := filledWorld(t, 10)
	w.shrink(c)
	w.run(time.Second)
	w.try(w.shard.Question(shardmap.Doubt{Until: 100}), true)
	w.run(time.Second)
	w.try(w.shard.Learn(d))
	w.change(shardmap.Shard.Add)
	w.change(shardmap.Shard.Release)
	w.await("a release", w.nodes[c].replica.Released)
}

func TestAnEmptyDirectoryDoesNotStandForASurvivorsDisk(t *testing.T) {
	w := newWorld(t, 1)
	w.save(a, c)
	w.crash(a)
	w.crash(b)
	w.try(w.shard.Accept([]shardmap.NodeID{c, a, b}, shardmap.Doubt{Until: 100, Reason: "accepted"}))
	w.run(time.Second)
	w.crash(c)
	volume := w.nodes[c].disk
	for _, id := range w.shard.Members {
		w.restart(id, vfs.NewMem())
	}
	w.change(shardmap.Shard.Commit)
	w.awaitHealthy()
	if w.nodes[c].replica.Report().Unpooled {
		t.Error("a member that formed the shard is not pooled")
	}
	w.crash(c)
	w.replaceWithD(c)
	w.restart(c, volume)
	w.expectKept(c)
}

func TestAnUnprovenMembersWordReleasesNothing(t *testing.T) {
	w := filledWorld(t, 10)
	w.crash(c)
	w.replaceWithD(c)
	// The members keep their records, so they answer pulls, but none can be proven.
	w.damage(a)
	w.damage(b)
	w.damage(d)
	w.start(c)
	w.expectKept(c)
}

func TestAPairsWordReleasesNothing(t *testing.T) {
	w := filledWorld(t, 10)
	w.crash(c)
	w.replaceWithD(c)
	w.shrink(d)
	w.start(c)
	w.expectKept(c)
	w.add(d)
	w.await("a release", w.nodes[c].replica.Released)
}

func TestAReleasedReplicaWithoutItsRecordGivesBackWhatTheShardHasLost(t *testing.T) {
	w := newWorld(t, 1)
	batch := w.save(a, c)
	if err := w.nodes[c].store.Flush(); err != nil {
		t.Fatal(err)
	}
	w.crash(c)
	w.replaceWithD(c)
	for _, id := range w.shard.Members {
		w.restart(id, vfs.NewMem())
	}
	w.accept(w.shard.Members...)
	if err := w.nodes[c].disk.Remove(store.LogPath("shard")); err != nil {
		t.Fatal(err)
	}
	w.start(c)
	w.expectKept(c)
	w.change(shardmap.Shard.Reclaim)
	w.change(shardmap.Shard.Recover)
	w.change(shardmap.Shard.Release)
	w.await("a release", w.nodes[c].replica.Released)
	if !w.nodes[a].holds(batch) {
		t.Error("the last copy may be deleted")
	}
}

// Release 0.1.0 recorded neither the epoch of a loss nor the nodes that it gave up.
func TestANodeGivenUpByTheFirstReleaseGivesBackItsLines(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].cut = true
	batch := w.save(a, b)
	w.crash(a)
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	accepted, _ := w.shard.Accept([]shardmap.NodeID{b, c, d}, shardmap.Doubt{Until: 100, Reason: "accepted"})
	accepted.Doubted, accepted.GivenUp, accepted.Retired = 0, nil, nil
	w.try(accepted, true)
	w.change(shardmap.Shard.Commit)
	w.awaitHealthy()

	w.start(a)
	w.expectKept(a)
	w.change(shardmap.Shard.Reclaim)
	w.change(shardmap.Shard.Recover)
	w.change(shardmap.Shard.Release)
	w.await("a release", w.nodes[a].replica.Released)
	if !w.nodes[c].holds(batch) {
		t.Error("the last copy may be deleted")
	}

	// A node that knew of the loss holds nothing that was lost.
	w.crash(d)
	w.shrink(d)
	w.restart(a, vfs.NewMem())
	w.add(a)
	w.change(shardmap.Shard.Release)
	w.start(d)
	w.await("a release", w.nodes[d].replica.Released)
}

// Control had missed one accepted loss when it accepted another, and the earlier one has the higher epoch.
func TestAReplicaOfAnOutrankedLossGivesBackItsLines(t *testing.T) {
	for name, epochs := range map[string]struct{ before, after shardmap.Epoch }{
		"by an hour of the clock": {before: 4600},
		"by the epochs after it":  {before: 990, after: 20},
		"by one epoch":            {before: 999, after: 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			missed := w.shard
			missed.Epoch = epochs.before
			missed, _ = missed.Accept([]shardmap.NodeID{a, b, c}, shardmap.Doubt{Until: 200, Reason: "accepted"})

			w.nodes[a].cut, w.nodes[b].cut = true, true
			w.shard.Epoch = 1000
			w.try(w.shard.Accept([]shardmap.NodeID{c, d}, shardmap.Doubt{Until: 100, Reason: "accepted"}))
			w.change(shardmap.Shard.Commit)
			w.run(5 * time.Second)
			batch := w.save(c, d)
			w.saved = nil
			w.crash(c)
			w.crash(d)

			w.nodes[a].cut, w.nodes[b].cut = false, false
			w.try(missed, true)
			w.restart(c, vfs.NewMem())
			w.change(shardmap.Shard.Commit)
			w.shard.Epoch += epochs.after
			w.publish()
			w.awaitHealthy()

			w.start(d)
			w.expectKept(d)
			w.change(shardmap.Shard.Reclaim)
			w.change(shardmap.Shard.Recover)
			w.change(shardmap.Shard.Release)
			w.await("a release", w.nodes[d].replica.Released)
			if !w.nodes[a].holds(batch) {
				t.Error("the last copy may be deleted")
			}
		})
	}
}
