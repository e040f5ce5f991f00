package control

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/cluster/placement"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/storage/store"
)

const (
	// quietAfter is two and a half heartbeats. A node that has been silent for
	// so long, or whose connection has closed, is not up.
	quietAfter = 2500 * time.Millisecond
	// regroupTime is how long members may take to find a controller again.
	regroupTime = 8 * time.Second
	// gatewayMemory is how long a silent gateway stays listed.
	gatewayMemory = 5 * time.Minute
	// A disk with less than both of these free gets no more replicas.
	minFreePercent, minFreeBytes = 5, 4 << 30
	// marginPercent is the most of a disk that a copy must leave free. It is
	// where status starts to warn, which leaves the replicas room to grow.
	marginPercent = 20
	// grownMarginPercent must be left once they have grown.
	grownMarginPercent = 10
)

// session is the controller's record of one node or gateway.
type session struct {
	conn  *wire.Conn      // nil once closed
	beat  *msg.Heartbeat  // the latest
	node  shardmap.NodeID // 0 for a gateway, or a node that is not in the map yet
	heard time.Duration
	up    bool
	// incumbent says that the member had been accepted before it made this connection.
	incumbent bool
	// counted is the RepairMillis of its first heartbeat, which came at joined.
	counted int64
	joined  time.Duration

	// The member's map.
	version   uint64 // the last one sent, or 0 if it needs a whole map
	updatedAt time.Duration
	// concerned is set if the map has changed since version in a way that this member must hear of at once.
	concerned bool
	nextWant  time.Duration
	// ahead is set if its map was last asked for because it surely has something that control lacks.
	ahead bool
}

// roster tracks who is up and what they report.
type roster struct {
	// now counts the time for which this controller has been listening.
	now time.Duration
	// calm is now, less the times when control itself was in doubt: just after
	// an election, and after most nodes fell silent or came back at once.
	calm         time.Duration
	doubtUntil   time.Duration
	mostlySilent bool
	// reserved is set once this controller has left room for forgotten nodes.
	reserved bool
	// founded is set if this controller created the cluster, so that there was no earlier one.
	founded bool

	current  *shardmap.Map
	ids      map[string]shardmap.NodeID // of the nodes not removed
	nodes    map[string]*session        // by name
	gateways map[string]*session        // by name and address
	byConn   map[*wire.Conn]*session
	reports  []shardmap.Reports // by shard, from the nodes that are up
	lastUp   []time.Duration    // by node ID, on the calm clock

	slowGateways slowGateways
}

func newRoster() *roster {
	return &roster{
		doubtUntil: regroupTime, mostlySilent: true, slowGateways: slowGateways{},
		nodes: map[string]*session{}, gateways: map[string]*session{}, byConn: map[*wire.Conn]*session{},
	}
}

// adopt follows a new map.
func (r *roster) adopt(m *shardmap.Map) {
	r.current, r.ids = m, make(map[string]shardmap.NodeID, len(m.Nodes))
	for len(r.reports) < len(m.Shards) {
		r.reports = append(r.reports, shardmap.Reports{})
	}
	for len(r.lastUp) <= len(m.Nodes) {
		r.lastUp = append(r.lastUp, r.calm)
	}
	for _, n := range m.Nodes {
		if n.State != shardmap.Removed {
			r.ids[n.Name] = n.ID
		}
	}
	for name, s := range r.nodes {
		if s.node == 0 {
			s.node = r.ids[name]
		} else if s.node != r.ids[name] {
			r.silence(s)
			delete(r.nodes, name)
			delete(r.byConn, s.conn)
		}
	}
}

// record takes an accepted heartbeat. fresh means that it is the connection's first.
func (r *roster) record(conn *wire.Conn, beat *msg.Heartbeat) (s *session, fresh bool) {
	s = r.byConn[conn]
	if s == nil {
		sessions, key := r.nodes, beat.Name
		if beat.Gateway {
			sessions, key = r.gateways, gatewayKey(beat)
		}
		if old := sessions[key]; old != nil && old.conn != nil {
			old.conn.Close()
			r.disconnect(old.conn)
		}
		s, fresh = &session{conn: conn, beat: beat, incumbent: beat.Accepted, counted: beat.RepairMillis, joined: r.now}, true
		if !beat.Gateway {
			s.node = r.ids[beat.Name]
		}
		sessions[key], r.byConn[conn] = s, s
	}
	r.silence(s)
	s.beat, s.heard, s.up = beat, r.now, true
	for _, report := range beat.Reports {
		if s.node != 0 && int(report.Shard) < len(r.reports) {
			r.reports[report.Shard][s.node] = report
		}
	}
	return s, fresh
}

func gatewayKey(beat *msg.Heartbeat) string { return beat.Name + " " + beat.Address }

// silence marks the member as not up, and withdraws its reports.
func (r *roster) silence(s *session) {
	for _, report := range s.beat.Reports {
		if s.up && int(report.Shard) < len(r.reports) {
			delete(r.reports[report.Shard], s.node)
		}
	}
	s.up = false
}

func (r *roster) disconnect(conn *wire.Conn) {
	if s := r.byConn[conn]; s != nil {
		r.silence(s)
		s.conn = nil
		delete(r.byConn, conn)
	}
}

// disconnectAll sends every member looking for the next controller.
func (r *roster) disconnectAll() {
	for conn := range r.byConn {
		conn.Close()
	}
}

// advance moves the clocks on, and notices silence.
func (r *roster) advance(elapsed time.Duration) {
	r.now += elapsed
	for _, s := range r.byConn {
		if r.now-s.heard > quietAfter {
			r.silence(s)
		}
	}
	maps.DeleteFunc(r.gateways, func(_ string, s *session) bool { return s.conn == nil && r.now-s.heard > gatewayMemory })
	if r.current == nil {
		return
	}

	expected, up := 0, 0
	for name, id := range r.ids {
		s := r.nodes[name]
		if s != nil && s.up {
			r.lastUp[id] = r.calm
			up++
			expected++
		} else if !r.current.Node(id).Down && !r.isDrained(id) {
			expected++
		}
	}
	mostlySilent := 2*up < expected
	if mostlySilent != r.mostlySilent {
		r.mostlySilent, r.doubtUntil = mostlySilent, r.now+regroupTime
	}
	if up == expected || r.now < r.doubtUntil && !mostlySilent && r.regrouped() {
		r.doubtUntil = 0
	}
	if r.now >= r.doubtUntil {
		r.calm += elapsed
	}
}

// isDrained reports whether a node may well have been switched off, since an operator has emptied it.
func (r *roster) isDrained(id shardmap.NodeID) bool {
	return r.current.Node(id).State == shardmap.Draining && !slices.ContainsFunc(r.current.Shards, func(s shardmap.Shard) bool { return s.Holds(id) })
}

// regrouped reports whether nobody is left to wait for: each member of a shard has
// been heard, was down already, or is missed by its peers too.
func (r *roster) regrouped() bool {
	for i := range r.current.Shards {
		shard := &r.current.Shards[i]
		for _, id := range shard.Members {
			node := r.current.Node(id)
			s := r.nodes[node.Name]
			heard := s != nil && s.up
			if !heard && !node.Down && shard.PeerLiveness(id, r.reports[i]) != shardmap.Gone {
				return false
			}
		}
	}
	return true
}

// view returns what the planner needs to know.
func (r *roster) view() placement.View {
	v := placement.View{Map: r.current, Nodes: make([]placement.Condition, len(r.current.Nodes)+1), Reports: r.reports}
	v.ShardBytes, v.LeftBytes = make([]uint64, len(r.current.Shards)), make([]map[int]uint64, len(v.Nodes))
	v.ShardGrowth = make([]uint64, len(r.current.Shards))
	var stored, replicas uint64
	for _, s := range r.nodes {
		if !s.up {
			continue
		}
		stored, replicas = stored+s.beat.Stored, replicas+uint64(len(s.beat.Reports))
		for _, size := range s.beat.Sizes {
			switch {
			case int(size.Shard) >= len(v.ShardBytes):
			case r.current.Shards[size.Shard].IsMember(s.node):
				v.ShardBytes[size.Shard] = max(v.ShardBytes[size.Shard], size.Bytes)
				v.ShardGrowth[size.Shard] = max(v.ShardGrowth[size.Shard], size.Growth)
			case v.LeftBytes[s.node] == nil:
				v.LeftBytes[s.node] = map[int]uint64{int(size.Shard): size.Bytes}
			default:
				v.LeftBytes[s.node][int(size.Shard)] = size.Bytes
			}
		}
	}
	v.ReplicaBytes = stored / max(1, replicas)
	for _, s := range r.nodes {
		if s.up && s.node != 0 {
			failing := s.beat.FailingDisk || slices.ContainsFunc(s.beat.Reports, func(r shardmap.Report) bool { return r.Failing })
			free := s.beat.DiskTotal - s.beat.DiskUsed
			full := free < min(minFreeBytes, s.beat.DiskTotal*minFreePercent/100)
			// A copy that filled the disk would stop the node's other replicas too.
			margin := min(s.beat.DiskTotal*marginPercent/100, max(minFreeBytes, v.ReplicaBytes))
			crowded := store.RefusesWrites(s.beat.DiskUsed+margin/4, s.beat.DiskTotal)
			v.Nodes[s.node] = placement.Condition{
				Up: true, Unfit: failing || full, Slow: s.beat.SlowDisk, Fetching: s.beat.Fetching,
				Crowded: crowded, SpareBytes: free - min(free, margin), ReplicaRoomBytes: s.beat.Stored + free - min(free, s.beat.DiskTotal*grownMarginPercent/100), Busy: s.beat.Busy,
				Reaches: s.beat.Reaches, Unreachable: s.beat.Unreachable, Run: s.beat.Run,
			}
		}
	}
	for _, id := range r.lateNodes() {
		v.Nodes[id].Late = true
	}
	return v
}

// heard returns the latest heartbeat of each node that is up, in order of name.
func (r *roster) heard(keep func(*session) bool) []*msg.Heartbeat {
	var beats []*msg.Heartbeat
	for _, s := range r.nodes {
		if s.up && (keep == nil || keep(s)) {
			beats = append(beats, s.beat)
		}
	}
	slices.SortFunc(beats, func(a, b *msg.Heartbeat) int { // n2 before n10
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), strings.Compare(a.Name, b.Name))
	})
	return beats
}

// updateNodes brings the map's nodes into line with what has been heard.
func (r *roster) updateNodes(d *draft, downAfter time.Duration) {
	for _, n := range d.base.Nodes {
		now := n
		if s := r.nodes[n.Name]; s != nil && s.up && s.node == n.ID {
			now.Address, now.Zone, now.Machine, now.Down = s.beat.Address, s.beat.Zone, s.beat.Machine, false
		} else if !r.mostlySilent && r.calm-r.lastUp[n.ID] >= downAfter {
			now.Down = true
		}
		if now != n {
			d.edit().Nodes[n.ID-1] = now
		}
	}
}

// addNewcomers gives IDs to the nodes that have none. inDoubt says that control may be behind, though the map does not show it.
func (r *roster) addNewcomers(d *draft, inDoubt bool) {
	// A node that already has an ID is waiting for control to recover its state.
	for _, beat := range r.heard(func(s *session) bool { return s.node == 0 && s.beat.Node == 0 }) {
		m := d.edit()
		if m.MayLackNodes || inDoubt && !r.reserved {
			m.ReserveIDs()
			r.reserved = true
		}
		m.Nodes = append(m.Nodes, nodeFrom(beat, len(m.Nodes)+1))
	}
}

func nodeFrom(beat *msg.Heartbeat, id int) shardmap.Node {
	return shardmap.Node{ID: shardmap.NodeID(id), Name: beat.Name, Address: beat.Address, Zone: beat.Zone, Machine: beat.Machine}
}

// agreedTime returns the earlier of this member's clock and the median of the
// nodes', so that no one machine's clock can move it forward.
func (r *roster) agreedTime() (nanos int64, ok bool) {
	median, ok := r.medianClock()
	return min(time.Now().UnixNano(), median), ok
}

func (r *roster) medianClock() (nanos int64, ok bool) {
	return r.median(r.clockOf)
}

func (r *roster) clockOf(s *session) int64 { return s.beat.Clock + int64(r.now-s.heard) }

// median returns the lower median of a value among the machines that are up, if there are at least two.
func (r *roster) median(of func(*session) int64) (median int64, ok bool) {
	return lowerMedian(r.sorted(of))
}

// nodeMedian is median among the nodes that are up, whichever machines they name.
func (r *roster) nodeMedian(of func(*session) int64) (median int64, ok bool) {
	var values []int64
	for _, s := range r.nodes {
		if s.up {
			values = append(values, of(s))
		}
	}
	slices.Sort(values)
	return lowerMedian(values)
}

func lowerMedian(values []int64) (median int64, ok bool) {
	if len(values) < 2 {
		return 0, false
	}
	return values[(len(values)-1)/2], true
}

// sorted returns the highest value among the nodes that are up on each machine, in ascending order. Those share a clock.
func (r *roster) sorted(of func(*session) int64) []int64 {
	highest := map[string]int64{}
	for name, s := range r.nodes {
		if !s.up {
			continue
		}
		machine, value := cmp.Or(s.beat.Machine, name), of(s)
		if other, seen := highest[machine]; !seen || value > other {
			highest[machine] = value
		}
	}
	return slices.Sorted(maps.Values(highest))
}
