package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// An upgrade from below shardmap.FloorClusterVersion takes a full stop. Raising the stored map is the step that cannot
// be undone, and no member acts before it. So while the map is below the floor, a control member that meets an earlier
// program stops, and the earlier cluster goes on. Once the map is raised, it is the earlier program that stops.

var errRaising = errors.New("control is finishing an upgrade, and waits to hear from the nodes; try again in a few seconds")

// raisedToFloor returns the next map once the earlier cluster is known to have stopped, and until then nil. It has
// if every node now runs a later program, or if some node does, and no earlier program has spoken up in the time that all take to find a controller.
func (c *controller) raisedToFloor() *shardmap.Map {
	nodes := len(c.roster.heard(func(s *session) bool { return s.node != 0 }))
	if nodes == 0 || nodes < c.current.NodesInUse() && c.roster.now < regroupTime || c.isBehind() {
		return nil
	}
	d := &draft{base: c.current}
	c.raiseTo(d, shardmap.FloorClusterVersion)
	d.changed.Version++
	return d.changed
}

// refuseBelowFloor answers the heartbeat of a program that does not support the floor.
func (c *controller) refuseBelowFloor(beat *msg.Heartbeat) (why string, final bool) {
	m := cmp.Or(c.offered, c.current)
	if m.IsBelowFloor() || m == nil && beat.Version > 0 {
		c.wrongRelease = shardmap.StillRuns("the member " + beat.Name)
		return c.wrongRelease.Error(), false // This controller stops long before the member would.
	}
	return fmt.Sprintf("%v, since %v", shardmap.ErrTooOld, shardmap.ErrBelowFloor), true
}

// noteEarlierProtocol is for a program so old that its heartbeats cannot be read.
func (m *Member) noteEarlierProtocol(addr string) {
	if c := m.controller.Load(); c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if cmp.Or(c.offered, c.current).IsBelowFloor() {
			c.wrongRelease = shardmap.StillRuns("the member that connects from " + addr)
		}
	}
}

// checkFloor returns an error if another control member runs an earlier program, unless the map is known to be raised.
// failures are those of the probes, by address.
func (m *Member) checkFloor(self msg.Standing, others []msg.Standing, failures []error) error {
	isRaised := func(s msg.Standing) bool { return s.ClusterVersion >= shardmap.FloorClusterVersion }
	if isRaised(self) || slices.ContainsFunc(others, isRaised) {
		return nil
	}
	for _, s := range others {
		if s.RunsBelowFloor() {
			return shardmap.StillRuns("the control member at " + s.Address)
		}
	}
	if i := slices.IndexFunc(failures, wire.IsEarlierProtocol); i >= 0 {
		return shardmap.StillRuns("the control member at " + m.env.Control[i])
	}
	return nil
}
