package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// checkpoint copies a node with its memory. The result puts it back: proven, and in the same incarnation.
func (w *world) checkpoint(id shardmap.NodeID) (revert func()) {
	w.run(time.Second)
	disk := w.nodes[id].disk.Clone()
	return func() {
		w.restart(id, disk)
		r := w.nodes[id].replica
		r.chain, r.proven = r.chain[:len(r.chain)-1], true
		r.changed()
	}
}

// saveBehindC saves a batch on a and b, of which c hears nothing. It returns the gateway's marks.
func (w *world) saveBehindC() shardmap.Marks {
	w.nodes[c].cut = true
	wr := w.write(a, b)
	w.await("saved", func() bool { return wr.saved })
	var saved SavedMarks
	saved.Record(0, wr.batch, &wr.quorum)
	return saved.Of(0)
}

func (w *world) show(id shardmap.NodeID, marks shardmap.Marks) {
	p := w.nodes[id].process
	p.replica.ShowMarks(marks)
	p.arm()
}

func TestRevertedMemoryIsNoticed(t *testing.T) {
	for name, evidence := range map[string]func(w *world, marks shardmap.Marks){
		"by the machine":  func(w *world, _ shardmap.Marks) { w.nodes[a].replica.Interrupted() },
		"by the gateway":  func(w *world, marks shardmap.Marks) { w.show(a, marks) },
		"through a peer":  func(w *world, marks shardmap.Marks) { w.show(c, marks) },
		"after it writes": func(w *world, marks shardmap.Marks) { w.save(a, c); w.show(a, marks) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			revert := w.checkpoint(a)
			marks := w.saveBehindC()
			w.nodes[b].cut, w.nodes[c].cut = true, false
			revert()
			evidence(w, marks)
			w.expectRead(c, msg.ReasonAlone)
			w.expectRead(a, msg.ReasonUnproven)
			w.nodes[b].cut = false
			w.awaitHealthy()
			w.show(a, marks)
			w.awaitHealthy()
			w.show(a, marks) // which is now excused
			w.nodes[b].cut = true
			w.expectRead(a, 0)
		})
	}
}

func TestAPeerNoticesRevertedMemory(t *testing.T) {
	w := newWorld(t, 1)
	revert := w.checkpoint(a)
	w.save(a, b, c)
	w.run(5 * time.Second)
	w.nodes[c].cut = true
	w.save(a, b)
	w.nodes[b].cut, w.nodes[c].cut = true, false
	revert()
	w.expectRead(c, msg.ReasonAlone)
	w.expectRead(a, msg.ReasonUnproven)
}

// Only c knows of the starts that the two disks have forgotten, and either disk
// may finish its proof before the other has heard from c.
func TestTwoOldDisksAreNoticedByTheThird(t *testing.T) {
	for seed := range uint64(40) {
		w := newWorld(t, seed)
		oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
		for _, id := range []shardmap.NodeID{a, b} {
			w.crash(id)
			w.start(id)
			w.awaitHealthy()
		}
		w.nodes[c].cut = true
		w.save(a, b)
		w.delay = func() time.Duration { return hop << w.rand.IntN(10) }
		w.restart(a, oldA)
		w.restart(b, oldB)
		w.nodes[c].cut = false
		w.run(time.Minute)
		w.expectRead(c, msg.ReasonAlone)
	}
}

// By the time that the evidence comes, b has rebuilt itself from a's old disk.
func TestLateEvidenceVoidsARepair(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	old := w.nodes[a].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, old)
	w.restart(b, vfs.NewMem())
	w.nodes[c].cut = false
	w.awaitHealthy()
	w.show(a, marks)
	w.run(time.Minute)
	w.expectRead(c, msg.ReasonAlone)
	if !w.shard.Stranded(w.reports()) {
		t.Errorf("not stranded: %+v", w.reports())
	}
}

// Both old disks are proven before the gateway reaches either, and its search goes to c.
func TestASearchShowsItsMarksThroughTheBarrier(t *testing.T) {
	w := newWorld(t, 1)
	w.run(time.Second)
	oldA, oldB := w.nodes[a].disk.Clone(), w.nodes[b].disk.Clone()
	marks := w.saveBehindC()
	w.restart(a, oldA)
	w.restart(b, oldB)
	w.nodes[c].cut = false
	w.awaitHealthy()
	w.run(5 * time.Second)
	w.examine(c, &msg.Ask{Marks: marks})
	w.expectRead(c, msg.ReasonAlone)
}

func TestALaterQuorumKeepsTheThirdMembersMark(t *testing.T) {
	w := newWorld(t, 1)
	var saved SavedMarks
	for _, quorum := range [][]shardmap.NodeID{{a, b}, {b, c}} {
		wr := w.write(quorum...)
		w.await("saved", func() bool { return wr.saved })
		saved.Record(0, wr.batch, &wr.quorum)
	}
	if marks := saved.Of(0); len(marks) != 3 || marks.Of(a).Pos != 1 || marks.Of(b).Pos != 2 {
		t.Errorf("got %+v", marks)
	}
}
