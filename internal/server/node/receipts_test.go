package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

func runDir(t *testing.T) string {
	dir, err := os.MkdirTemp(filepath.Dir(machine.RunDir()), "shardlight-test")
	t.Cleanup(func() { os.RemoveAll(dir) })
	if err != nil || machine.MakeRunDir(dir) != nil {
		t.Skip("this machine has no directory in memory")
	}
	return dir
}

func memoryIn(t *testing.T, dir string, node shardmap.NodeID) (replica.Memory, *receipts) {
	r := &receipts{dir: dir, log: slog.New(slog.DiscardHandler)}
	t.Cleanup(r.close)
	return r.of(&host.Assignment{Self: node}, 700), r
}

func TestAReceiptReachesOnlyTheSameNodesNextRun(t *testing.T) {
	dir, receipt := runDir(t), replica.Receipt{Run: 7 << 32, Saves: 3, End: 90}
	memory, first := memoryIn(t, dir, 1)
	memory.Store(receipt)
	if twin, _ := memoryIn(t, dir, 1); twin != nil {
		t.Error("a second process of the node shares the receipts")
	}
	if other, _ := memoryIn(t, dir, 2); other.Load() != (replica.Receipt{}) {
		t.Error("another node has the receipt")
	}
	first.close()
	if next, _ := memoryIn(t, dir, 1); next.Load() != receipt {
		t.Errorf("the next run has %+v", next.Load())
	}
}

func TestNoReceiptIsKeptWhereOthersCanWrite(t *testing.T) {
	dir, link := runDir(t), filepath.Join(t.TempDir(), "link")
	if err := os.Symlink(runDir(t), link); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(dir, 0o777); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{dir, link} {
		if memory, _ := memoryIn(t, dir, 1); memory != nil {
			t.Errorf("%s is used", dir)
		}
	}
}

func TestOnlyTheReceiptsOfNodesThatStoppedLongAgoAreRemoved(t *testing.T) {
	dir := runDir(t)
	_, idle := memoryIn(t, dir, 1)
	_, gone := memoryIn(t, dir, 2)
	_, restarting := memoryIn(t, dir, 3)
	for _, r := range []*receipts{idle, gone} {
		if err := os.Chtimes(r.file.Name(), time.Time{}, time.Now().Add(-2*receiptsLast)); err != nil {
			t.Fatal(err)
		}
	}
	gone.close()
	restarting.close()
	memoryIn(t, dir, 4)
	for r, kept := range map[*receipts]bool{idle: true, gone: false, restarting: true} {
		if _, err := os.Stat(r.file.Name()); (err == nil) != kept {
			t.Errorf("%s: kept should be %v, and Stat says %v", r.file.Name(), kept, err)
		}
	}
}

func TestAReceiptThatCannotBeReplacedIsForgotten(t *testing.T) {
	memory, r := memoryIn(t, runDir(t), 1)
	memory.Store(replica.Receipt{Run: 1, End: 1})
	refusing, err := os.OpenFile(r.file.Name(), os.O_RDWR|os.O_APPEND, 0) // It takes no write at an offset.
	if err != nil {
		t.Fatal(err)
	}
	defer refusing.Close()
	receiptSlot{refusing, memory.(receiptSlot).offset}.Store(replica.Receipt{Run: 1, End: 2})
	if got := memory.Load(); got != (replica.Receipt{}) {
		t.Errorf("the next run would find %+v", got)
	}
	later := replica.Receipt{Run: 1, End: 3}
	if memory.Store(later); memory.Load() != later {
		t.Errorf("once writes work again, it would find %+v", memory.Load())
	}
}
