package agent

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// checkFloor stops a member that has no usable map, if the controller runs a cluster below the floor.
// It comes before the first heartbeat, so that such a cluster never counts on the member.
func (a *Agent) checkFloor(controller *wire.Link) error {
	if a.Current() != nil {
		return nil
	}
	reply, err := call(a.ctx, controller, &msg.Probe{}, replyTimeout)
	if standing, ok := reply.(*msg.Standing); ok && standing.RunsBelowFloor() {
		a.exitBelowFloor(controller.Target().Address)
		return shardmap.ErrBelowFloor
	}
	return err
}

func (a *Agent) exitBelowFloor(control string) {
	a.exitf("%v", shardmap.StillRuns("the control member at "+control))
}
