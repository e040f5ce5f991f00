package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// missTooMuch has b and c save more than the zeros at the end of a's log can take, and fills a's disk. a is left down.
func (w *world) missTooMuch() {
	for range 4000 {
		w.save(b, c)
	}
	disk := w.nodes[a].disk
	space, _ := disk.Space("shard")
	disk.SetCapacity((space.TotalBytes - space.FreeBytes) / 2)
}

func TestAReplicaThatRestartsOnAFullDiskVouchesAgain(t *testing.T) {
	w := filledWorld(t, 100)
	w.crash(a)
	w.missTooMuch()
	w.start(a)
	for range 200 { // The peers' logs go on growing.
		w.save(b, c)
		w.run(100 * time.Millisecond)
	}
	if report := w.nodes[a].replica.Report(); !report.Proven || report.Synced || !report.Failing {
		t.Fatalf("got %+v", report)
	}
	w.nodes[c].cut = true
	w.expectRead(b, 0)
	w.read(a)

	w.nodes[a].disk.SetCapacity(1 << 40)
	w.nodes[a].maintain() // A real store tries its seals again by itself.
	w.run(time.Minute)
	w.save(a, b)
	w.expectRead(a, 0)
}

// The full disk may be an old copy too, and b has yet to fetch the batch that it lost.
func TestAFullDiskIsNotProvenWhileOnePeerAloneHasABatch(t *testing.T) {
	w := filledWorld(t, 100)
	w.crash(a)
	w.missTooMuch()
	w.run(time.Minute)
	w.nodes[b].replica.copyAt = w.now.Add(time.Hour)
	wr := w.write(c)
	w.await("a confirmation", func() bool { return wr.replies[c] != nil })
	w.saved = append(w.saved, wr.batch) // as if a had confirmed it before it went back
	w.start(a)
	w.run(time.Minute)
	w.nodes[c].cut = true
	w.expectRead(b, msg.ReasonAlone)

	w.nodes[c].cut, w.nodes[b].replica.copyAt = false, w.now
	w.run(time.Minute)
	w.nodes[c].cut = true
	w.expectRead(b, 0)
}

// Disks store a new incarnation and then little more, among the faults of TestRandomFaults.
func TestRandomRestartsWithNoRoom(t *testing.T) {
	provenWithoutRoom := 0
	for seed := range max(seeds()/8, 1) {
		tr := &trial{world: newWorld(t, seed), backups: map[shardmap.NodeID]backup{}}
		tr.delay = func() time.Duration { return time.Duration(tr.rand.Int64N(int64(hop) << tr.rand.IntN(8))) }
		for range 5 {
			for range 30 {
				tr.act()
				tr.run(tr.delay())
			}
			tr.heal()
			if tr.restartWithNoRoom() {
				provenWithoutRoom++
			}
		}
	}
	if provenWithoutRoom == 0 {
		t.Error("no replica was proven without room")
	}
}

// restartWithNoRoom puts a member back on an old disk, which fails once it has stored the incarnation.
// It reports whether the member was proven all the same.
func (tr *trial) restartWithNoRoom() (proven bool) {
	members := tr.shard.Members
	id := members[tr.rand.IntN(len(members))]
	someMember := func() shardmap.NodeID { return members[tr.rand.IntN(len(members))] }
	disk := tr.nodes[id].disk.Clone()
	for range 5 {
		tr.write(someMember(), someMember())
		tr.run(tr.delay())
	}
	tr.hurt = id
	tr.restart(id, disk)
	r := tr.nodes[id].replica
	tr.await("an incarnation", r.stored)
	disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return errDisk
		}
		return nil
	})
	for range 40 {
		tr.write(someMember(), someMember())
		tr.nodes[someMember()].cut = tr.rand.IntN(8) == 0
		tr.run(tr.delay())
		tr.startRead(someMember(), func(Verdict) {})
		tr.run(time.Duration(tr.rand.Int64N(int64(2 * time.Second))))
	}
	proven = r.proven
	disk.SetHook(nil)
	tr.nodes[id].maintain()
	tr.heal()
	return proven
}
