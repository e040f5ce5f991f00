package replica

import (
	"testing"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestTwoConfirmationsFromOneMachineSaveNothing(t *testing.T) {
	confirm := func(slot uint32, machine string) *msg.Confirm {
		return &msg.Confirm{Epoch: 1, Slot: slot, Known: []msg.Incarnation{1, 1, 1}, Machine: msg.MachineNamed(machine)}
	}
	var q Quorum
	if q.Add(a, confirm(0, "m0")) || q.Add(b, confirm(1, "m0")) {
		t.Error("one machine saved a batch")
	}
	if !q.Add(c, confirm(2, "m1")) {
		t.Error("two machines did not")
	}
}
