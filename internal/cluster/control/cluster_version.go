package control

import (
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// raiseClusterVersion takes the cluster to the highest version that every member supports. A member that
// is down might return with an earlier program, which could then not start, so it holds the version back.
func (c *controller) raiseClusterVersion(d *draft) {
	m := d.read()
	// Until the members have regrouped, some gateways may have yet to find this controller.
	if m.ClusterVersion == c.supports || c.roster.now < regroupTime || c.isBehind() {
		return
	}
	if len(c.controls) < c.controlsExpected || c.controlsExpected == 0 || len(c.roster.heard(func(s *session) bool { return s.node != 0 })) < m.NodesInUse() {
		return
	}
	for _, s := range c.roster.gateways {
		if !s.up {
			return
		}
	}
	if version := c.supportedByAll(); version > m.ClusterVersion {
		c.raiseTo(d, version)
	}
}

func (c *controller) raiseTo(d *draft, version shardmap.ClusterVersion) {
	m := d.edit()
	m.Settings, m.ClusterVersion = shardmap.WithUpgrade(m.Settings, m.ClusterVersion, version, c.changeTime()), version
}

// supportedByAll returns the highest cluster version that every member which has been heard supports.
func (c *controller) supportedByAll() shardmap.ClusterVersion {
	version := c.supports
	for _, supported := range c.controls {
		version = min(version, supported)
	}
	for _, s := range c.roster.byConn {
		version = min(version, s.beat.Supports)
	}
	return max(version, shardmap.FloorClusterVersion)
}

// hearControls takes the standings of the control members that have just answered, this one's included.
func (c *controller) hearControls(answers []msg.Standing) {
	controls, members := map[uint64]shardmap.ClusterVersion{}, c.etcd.Server.Cluster().Members()
	for _, s := range answers {
		for _, each := range members {
			if uint64(each.ID) == s.EtcdID {
				controls[s.EtcdID] = s.Supports
			}
		}
	}
	var addresses []string
	for _, each := range members {
		addresses = append(addresses, addressOf(each))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.controls, c.controlsExpected, c.controlAddresses = controls, len(members), addresses
}
