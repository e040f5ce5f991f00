package replica

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestOnlyAMalformedBatchIsRefusedAsInvalid(t *testing.T) {
	w := filledWorld(t, 10)
	n := w.nodes[a]
	if err := n.store.Flush(); err != nil {
		t.Fatal(err)
	}
	n.disk.SetHook(func(op vfs.Op, path string) error {
		if op == vfs.OpRead && strings.Contains(path, ".seg") {
			return syscall.ESTALE
		}
		return nil
	})
	late, malformed := w.write(), w.write()
	late.batch.MinTime, malformed.batch.Payload = 1, nil
	for wr, want := range map[*writing]msg.Reason{late: msg.ReasonDisk, malformed: msg.ReasonInvalid} {
		wr.send(a)
		w.run(time.Second)
		if refuse, _ := wr.replies[a].(*msg.Refuse); refuse == nil || refuse.Reason != want {
			t.Errorf("the reply is %+v, and not %v", wr.replies[a], want)
		}
	}
}
