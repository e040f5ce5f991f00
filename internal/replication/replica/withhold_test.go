package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestDisksThatAreMountedLateMendTheShard(t *testing.T) {
	for name, between := range map[string]func(*world){
		"together":                    func(*world) {},
		"while the first was copying": func(w *world) { w.run(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			w := filledWorld(t, 1000)
			w.nodes[a].pace = time.Hour
			w.save(a, b)
			volumes := map[shardmap.NodeID]*vfs.Mem{}
			for _, id := range []shardmap.NodeID{a, b} {
				w.crash(id)
				volumes[id] = w.nodes[id].disk
				w.restart(id, vfs.NewMem())
				between(w)
			}
			w.run(10 * time.Second)
			for _, id := range w.shard.Members {
				w.crash(id)
				w.start(id)
			}
			w.run(10 * time.Second)
			w.nodes[a].pace = 0
			w.restart(a, volumes[a])
			w.restart(b, volumes[b])
			w.awaitHealthy()
			w.expectRead(c, 0)
		})
	}
}

func TestAnEmptyDiskCopiesWhileAPeerIsAway(t *testing.T) {
	w := newWorld(t, 1)
	batch := w.save(b, c)
	w.crash(b)
	w.restart(a, vfs.NewMem())
	w.await("a copy", func() bool { return w.nodes[a].holds(batch) })
}

// addD leaves a and b a pair with a saved batch, and has control add d. Nobody has heard of that yet.
func (w *world) addD() {
	w.t.Helper()
	w.crash(c)
	w.shrink(c)
	w.try(w.shard.Learn(d))
	w.await("a pair", func() bool { return w.shard.Proven(a, w.reports()) && w.shard.Proven(b, w.reports()) })
	w.save(a, b)
	w.change(shardmap.Shard.Add)
}

func TestALearnerThatLostItsCopyBeforeItJoinedIsNoSecondLoss(t *testing.T) {
	w := newWorld(t, 1)
	w.addD()
	w.restart(d, vfs.NewMem())
	w.restart(b, vfs.NewMem())
	w.awaitHealthy()
	w.expectRead(d, 0)
}

func TestANewMemberThatHasConfirmedIsASecondLoss(t *testing.T) {
	w := newWorld(t, 1)
	w.addD()
	w.awaitHealthy()
	w.nodes[a].cut = true
	w.save(b, d)
	w.restart(d, vfs.NewMem())
	w.restart(b, vfs.NewMem())
	w.nodes[a].cut = false
	w.run(time.Minute)
	w.expectRead(a, msg.ReasonAlone)
}

func TestAnEmptyPartnerCannotVouchForALoneMembersEmptyDisk(t *testing.T) {
	w := filledWorld(t, 1000)
	w.shrink(c)
	w.abandon(b)
	w.change(shardmap.Shard.Commit)
	w.try(w.shard.Learn(d))
	w.change(shardmap.Shard.Add)
	w.restart(d, vfs.NewMem())
	w.await("the first exchange", func() bool { return !w.nodes[d].replica.withholding() })
	w.restart(a, vfs.NewMem())
	w.run(time.Minute)
	for _, id := range w.shard.Members {
		if verdict, _ := w.read(id); verdict.Refusal == 0 {
			t.Errorf("node %d answers, without the saved batches", id)
		}
	}
}

func TestAnUnprovenMemberCannotSayThatANewOneNeverConfirmed(t *testing.T) {
	w := newWorld(t, 1)
	w.addD()
	old := w.nodes[a].disk.Clone() // it knows no incarnation of d
	w.awaitHealthy()
	w.save(b, d)
	w.crash(b)
	w.restart(a, old)
	w.restart(d, vfs.NewMem())
	w.run(time.Minute)
	if !w.nodes[d].replica.Report().Lost {
		t.Error("an empty disk that had confirmed a batch does not count as lost")
	}
}
