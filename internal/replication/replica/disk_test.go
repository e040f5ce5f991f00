package replica

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestFailedSyncConfirmsNothingAndStillAnswers(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[a].disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return errDisk
		}
		return nil
	})
	wr := w.write(a, b, c)
	w.run(time.Second)
	if refuse, _ := wr.replies[a].(*msg.Refuse); refuse == nil || refuse.Reason != msg.ReasonDisk || !wr.saved {
		t.Fatalf("a replied %+v; saved %v", wr.replies[a], wr.saved)
	}
	if !w.nodes[a].replica.Report().Failing {
		t.Error("not reported")
	}
	w.save(b, c)
	w.expectRead(a, 0)
	w.nodes[a].disk.SetHook(nil)
	w.awaitHealthy()
	w.save(a, b)
}

// A gateway waits for a replica that is busy, and goes round one whose disk fails.
func TestALaggardWhoseDiskFailsDoesNotSayBusy(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].disk.SetHook(func(op vfs.Op, _ string) error {
		if op == vfs.OpSync {
			return errDisk
		}
		return nil
	})
	w.write(a, b, c)
	for range 2 * maxLag {
		w.write(a, b)
	}
	w.run(10 * time.Second)
	if lag := w.nodes[c].replica.Stats().Lag; lag <= maxLag {
		t.Fatalf("the test needs a lag, and has %d", lag)
	}
	wr := w.write(c)
	w.run(time.Second)
	if refuse, _ := wr.replies[c].(*msg.Refuse); refuse == nil || refuse.Reason != msg.ReasonDisk {
		t.Fatalf("c replied %+v", wr.replies[c])
	}
	w.nodes[c].disk.SetHook(nil)
	w.awaitHealthy()
	w.await("the end of the lag", func() bool { return w.nodes[c].replica.Stats().Lag == 0 })
	w.save(a, c)
}

func TestFullQueueRefusesAsBusy(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[a].syncTime = time.Second
	busy, n := 0, maxWriteBytes/writeOverhead
	for range n {
		w.nodes[a].replica.Write(w.newBatch(), 0, func(m msg.Message) {
			if m.(*msg.Refuse).Reason == msg.ReasonBusy {
				busy++
			}
		})
	}
	if held := w.nodes[a].replica.Stats().WriteBytes; busy == 0 || held > maxWriteBytes {
		t.Errorf("%d of %d refused, and %d bytes held", busy, n, held)
	}
}

func TestRestartOnFullDisksAnswersAndConfirmsNothing(t *testing.T) {
	w := filledWorld(t, 100)
	for id := a; id <= c; id++ {
		w.crash(id)
		disk := w.nodes[id].disk
		space, _ := disk.Space("shard")
		disk.SetCapacity((space.TotalBytes - space.FreeBytes) / 2)
		w.start(id)
	}
	w.run(time.Second)
	w.expectRead(a, 0)
	wr := w.write(a, b, c)
	w.run(time.Second)
	if refuse, _ := wr.replies[a].(*msg.Refuse); refuse == nil || refuse.Reason != msg.ReasonDisk {
		t.Fatalf("a replied %+v", wr.replies[a])
	}
	for id := a; id <= c; id++ {
		w.crash(id)
		w.nodes[id].disk.SetCapacity(1 << 40)
		w.start(id)
	}
	w.awaitHealthy()
	w.save(a, b)
	w.expectRead(c, 0)
}

func TestHungDiskIsReportedSoThatItCanBeDropped(t *testing.T) {
	w := newWorld(t, 1)
	w.nodes[c].syncTime = time.Hour
	w.save(a, b, c)
	w.await("a report", func() bool { return w.nodes[c].replica.Report().Failing })
	wr := w.write(c)
	w.shrink(c)
	if refuse, _ := wr.replies[c].(*msg.Refuse); refuse == nil || refuse.Reason != msg.ReasonDisk {
		t.Errorf("c replied %+v", wr.replies[c])
	}
	w.crash(a)
	w.start(a)
	w.run(time.Second)
	w.expectRead(a, 0)
}

// busyLog is a store whose sealing has fallen behind.
type busyLog struct{ Log }

func (busyLog) Writable() error { return store.ErrBusy }

func TestBusyReplicaConfirmsWhatABarrierBrought(t *testing.T) {
	w := newWorld(t, 1)
	w.crash(b)
	w.nodes[c].replica.log = busyLog{w.nodes[c].store}
	wr := w.write(a, c)
	w.run(time.Millisecond)
	if wr.saved {
		t.Fatal("a busy replica took a new batch")
	}
	w.expectRead(c, 0)
	wr.send(c)
	w.await("saved", func() bool { return wr.saved })
}
