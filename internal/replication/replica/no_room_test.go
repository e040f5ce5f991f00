package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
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
