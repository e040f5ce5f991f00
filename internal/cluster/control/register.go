package control

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	// takeoverAfter is how long a node must be silent before another address
	// may use its name.
	takeoverAfter = 5 * time.Second
	// gatherTime is how long a controller that is behind collects the members'
	// maps before it issues one. The first to be offered need not be the newest.
	gatherTime = 3 * time.Second
	// lastNodesPatience is how long creation waits for the last few nodes, after the latest has joined.
	lastNodesPatience = 15 * time.Second
	// wantInterval spaces the requests for one member's map.
	wantInterval = 2 * time.Second
	// maxKnownSums is far more than there are members, each of which has one sum.
	maxKnownSums = 1 << 16
)

// RemovedNotice is part of the error with which a removed node exits.
const RemovedNotice = "has been removed from the cluster"

var errRecovering = errors.New("control is recovering the shard map from the nodes; try again in a few seconds")

// hear answers a heartbeat.
func (c *controller) hear(conn *wire.Conn, beat *msg.Heartbeat) *msg.HeartbeatReply {
	if refusal, final := c.refusal(conn, beat); refusal != "" {
		return &msg.HeartbeatReply{Refusal: refusal, Final: final}
	}
	s, fresh := c.roster.record(conn, beat)
	// A member has forked if its map is not the one that this controller issued under that version.
	ours, ok := c.feed.recent[beat.Version]
	forked := ok && (fresh && ours.sum != beat.Sum || c.offered == nil && ours.commonSum != beat.CommonSum)
	if fresh {
		s.concerned = true
		if ok && !forked {
			s.version = beat.Version
		}
	}
	c.update(s)
	if (forked || c.knowsMore(beat)) && c.roster.now >= s.nextWant {
		s.nextWant, s.ahead = c.roster.now+wantInterval, forked || c.isAhead(beat)
		return &msg.HeartbeatReply{WantMap: true}
	}
	reply := &msg.HeartbeatReply{Uncreated: beat.Gateway && c.current == nil && c.formerCluster() == ""}
	if beat.Gateway {
		reply.Lease = c.mayLease()
		reply.Unsure = !reply.Lease || c.mayHaveForgotten()
	}
	reply.Controls = c.controlAddresses
	if beat.Gateway && c.current != nil {
		reply.Allowances = c.quotas.hear(c.current.Settings, beat, c.roster.now)
		reply.Slow = c.roster.slowGateways.hear(gatewayKey(beat), beat.Delay, c.roster.now)
	}
	return reply
}

// refusal says why the member may not be part of the cluster, if it may not.
func (c *controller) refusal(conn *wire.Conn, beat *msg.Heartbeat) (why string, final bool) {
	if cluster := c.clusterID(); beat.Cluster != "" && cluster != "" && beat.Cluster != cluster {
		return identity.OtherCluster(beat.Cluster, cluster), true
	}
	if err := beat.ClusterVersion.SupportedBy(c.supports); err != nil {
		c.wrongRelease = err // Control has lost its state, and was started again with an earlier release.
		return "the controller runs too old a release", false
	}
	if beat.Supports < shardmap.FloorClusterVersion {
		return c.refuseBelowFloor(beat)
	}
	if m := cmp.Or(c.offered, c.current); m != nil {
		if err := m.ClusterVersion.SupportedBy(beat.Supports); err != nil {
			return err.Error(), true
		}
	}
	if beat.Gateway {
		return "", false
	}
	if old := c.roster.nodes[beat.Name]; old != nil && old.conn != conn && old.beat.Run != beat.Run {
		// A node that restarts where it was has closed its connection, or has been quiet for as long as a machine takes to boot.
		running := old.up || old.beat.Address != beat.Address && c.roster.now-old.heard < takeoverAfter
		// A clone may be the first to find a new controller.
		reclaims := beat.Accepted && !old.incumbent && c.roster.now < regroupTime
		if running && !reclaims {
			return fmt.Sprintf("a node named %s is already running at %s; give this one its own --name", beat.Name, old.beat.Address), false
		}
	}
	if c.current == nil {
		return "", false
	}
	if n := c.current.Node(beat.Node); n != nil && n.Reserved() && c.roster.ids[beat.Name] == 0 {
		return "", false // control had forgotten it, and asks for its map
	}
	if n := c.current.Node(beat.Node); n != nil && (n.Reserved() || n.Name == beat.Name && c.displaced(n)) {
		return fmt.Sprintf("control lost its state, and gave the name %s to another node; keep this directory, since it may hold saved lines that others lack", beat.Name), true
	}
	if n := c.current.Node(beat.Node); n != nil && n.Name != beat.Name {
		return fmt.Sprintf("control lost its state, and gave the ID of node %s to %s; keep this directory, since it may hold saved lines that others lack", beat.Name, n.Name), true
	}
	if n := c.current.Node(beat.Node); n != nil && n.State == shardmap.Removed {
		return fmt.Sprintf("node %s %s; to join again, start it with an empty directory", beat.Name, RemovedNotice), true
	}
	n := c.current.Node(c.roster.ids[beat.Name])
	if n == nil && len(c.roster.ids) >= MaxNodes {
		return fmt.Sprintf("the cluster already has %d nodes, which is the most it can", MaxNodes), true
	}
	// Just after an election the name's owner may not have been heard yet.
	mayBeTaken := n != nil && (n.Address != beat.Address || c.roster.nodes[beat.Name] == nil && c.roster.now < quietAfter)
	if mayBeTaken && beat.Node == 0 && c.roster.calm-c.roster.lastUp[n.ID] < takeoverAfter && !n.Down {
		return fmt.Sprintf("the name %s belongs to the node at %s; give this one its own --name", beat.Name, n.Address), false
	}
	return "", false
}

// displaced reports whether a merge has removed a node that a shard still needs, which an operator cannot do.
func (c *controller) displaced(n *shardmap.Node) bool {
	return n.State == shardmap.Removed && slices.ContainsFunc(c.current.Shards, func(s shardmap.Shard) bool {
		return slices.Contains(s.Sources(), n.ID) || slices.Contains(s.GivenUp, n.ID)
	})
}

func (c *controller) clusterID() string {
	if m := cmp.Or(c.current, c.offered); m != nil {
		return m.Cluster
	}
	return c.member.cluster()
}

// knowsMore reports whether the member may have seen changes that etcd has not, as it has if most of the
// control members were rolled back or emptied. A sum that is new to this controller counts, until the member has offered its map.
func (c *controller) knowsMore(beat *msg.Heartbeat) bool {
	_, known := c.known[beat.CommonSum]
	return beat.Version > 0 && !known || c.isAhead(beat)
}

// isAhead reports whether a heartbeat alone shows that the member has seen such changes.
func (c *controller) isAhead(beat *msg.Heartbeat) bool {
	m := cmp.Or(c.offered, c.current)
	if m == nil {
		return beat.Version > 0
	}
	if n := m.Node(beat.Node); n != nil && n.Reserved() && beat.Version > 0 {
		return true
	}
	return beat.Version > m.Version || beat.Horizon > m.LatestHorizon() || beat.Nodes > len(m.Nodes) ||
		slices.ContainsFunc(beat.Reports, func(r shardmap.Report) bool {
			return int(r.Shard) < len(m.Shards) && r.Epoch > m.Shards[r.Shard].Epoch
		})
}

// know adds to c.known. A sum that is forgotten only costs an offer.
func (c *controller) know(sum, issuedIn uint64) {
	if len(c.known) >= maxKnownSums {
		c.known = map[uint64]uint64{}
		if m := c.current; m != nil {
			c.known[m.CommonSum()] = m.Version
		}
	}
	c.known[sum] = max(c.known[sum], issuedIn)
}

// takeOffer takes the map that the reply to a session's last heartbeat asked for.
func (c *controller) takeOffer(s *session, update *msg.MapUpdate) {
	var delta shardmap.Delta
	if s == nil || pb.Decode(update.Delta, &delta) != nil {
		return
	}
	theirs, err := delta.Apply(nil)
	if cluster := c.clusterID(); err != nil || cluster != "" && cluster != theirs.Cluster {
		return
	}
	c.know(s.beat.CommonSum, 0) // The member's map has only gained since that heartbeat.
	c.know(theirs.CommonSum(), 0)
	if !s.ahead && c.current != nil && shardmap.Merge(c.current, theirs).CommonSum() == c.current.CommonSum() {
		return // It had only missed a change that an earlier controller made.
	}
	c.keepLosses(theirs)
	if c.current != nil && theirs.Version == c.current.Version && theirs.Sum() != c.current.Sum() {
		c.offeredRival = true
	}
	if c.offered == nil {
		c.offered, c.offeredAt = theirs, c.roster.now
	} else {
		c.offered = shardmap.Merge(c.offered, theirs)
	}
}

// recoverFromMembers returns a map that holds all that was offered, when it is
// time. A node saves a map before it acts on it, so every epoch that any replica
// has used is in some node's map.
func (c *controller) recoverFromMembers() *shardmap.Map {
	if c.roster.now-c.offeredAt < gatherTime {
		return nil
	}
	m := shardmap.Merge(cmp.Or(c.current, c.offered), c.offered)
	rival := c.offeredRival
	c.rejoinRivals(m)
	c.fenceLate(&draft{base: c.current, changed: m})
	c.offered, c.offeredLosses, c.offeredRival = nil, nil, false
	if c.current != nil && m.Sum() == c.current.Sum() && !rival {
		return nil
	}
	c.member.env.Log.Warn("control's map was behind the members'; recovered theirs", "version", m.Version)
	m.BeginRecovery()
	m.Version++
	c.recoveredAt, c.recoveredVersion, c.era = c.roster.now, m.Version, era{}
	c.feed.restart()
	for _, s := range c.roster.byConn {
		s.version = 0
	}
	return m
}

// fewestToCreate is how many of the wanted nodes will do, once no more are joining. Of very many,
// some are always dead or silent. Any that come later get their share of the replicas then.
func fewestToCreate(wanted int) int { return wanted - wanted/100 }

func (c *controller) createIfDue(d *draft) {
	// A member of an earlier cluster may have outlived every other disk. It asks for the controller about once a second.
	const formerMembersWait = 1500 * time.Millisecond
	config := c.member.config
	if len(c.roster.nodes) > c.namesHeard {
		c.namesHeard, c.newNameAt = len(c.roster.nodes), c.roster.now
	}
	needed := config.Nodes
	if c.roster.now-c.newNameAt >= lastNodesPatience {
		needed = fewestToCreate(config.Nodes)
	}
	if up := len(c.roster.heard(nil)); config.Nodes != 0 && c.roster.now >= formerMembersWait && up >= needed {
		_ = c.create(d, cmp.Or(config.Shards, min(max(up, config.Nodes), MaxShards))) // status says what is in the way
	}
}

// creationObstacle says why the cluster cannot be created now, or is nil.
func (c *controller) creationObstacle() error {
	if former := c.formerCluster(); former != "" {
		return fmt.Errorf("cluster %s already exists, and control is waiting for one of its nodes to supply the shard map", former)
	}
	if machines := placement.Machines(c.joined()); machines < shardmap.Copies {
		return fmt.Errorf("a cluster needs nodes on %d machines, and has them on %d (machines cloned from one image need their own --machine)", shardmap.Copies, machines)
	}
	return nil
}

// formerCluster returns the cluster to which this or any connected member belongs.
func (c *controller) formerCluster() string {
	former := c.member.cluster()
	for _, s := range c.roster.byConn {
		former = cmp.Or(former, s.beat.Cluster)
	}
	return former
}

func (c *controller) joined() []shardmap.Node {
	var nodes []shardmap.Node
	for i, beat := range c.roster.heard(nil) {
		nodes = append(nodes, nodeFrom(beat, i+1))
	}
	return nodes
}

// create makes the first map, from the nodes that are up.
func (c *controller) create(d *draft, shards int) error {
	if err := c.creationObstacle(); err != nil {
		return err
	}
	nodes := c.joined()
	placed, err := placement.Initial(nodes, cmp.Or(shards, min(len(nodes), MaxShards)))
	if err != nil {
		return err
	}
	c.roster.founded = true
	var id [8]byte
	rand.Read(id[:])
	d.changed = &shardmap.Map{
		Cluster: hex.EncodeToString(id[:]), ClusterVersion: c.supportedByAll(), Nodes: nodes, Shards: placed,
		Created: time.Now().UnixNano(), OneMachine: c.member.config.OneMachine,
	}
	return nil
}
