package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Heartbeat) },
		func() Message { return new(HeartbeatReply) },
		func() Message { return new(MapUpdate) },
		func() Message { return new(Locate) },
		func() Message { return new(Redirect) },
		func() Message { return new(AskNode) },
		func() Message { return new(NodeAnswer) },
		func() Message { return new(Admin) },
		func() Message { return new(AdminReply) },
	)
}

// LeaseTime is how long a gateway takes its map to lack no confirmed change, from when it asked the controller or the nodes.
const LeaseTime = 2 * time.Second

// Heartbeat goes from a node or a gateway to the controller, every second and
// whenever a report changes. The first one on a connection registers the member.
type Heartbeat struct {
	Gateway bool
	Name    string
	Address string
	Zone    string
	Machine string
	// Run is drawn when the member starts. It tells a member that reconnects from a clone of it.
	Run uint64
	// Accepted says that the last controller to answer this run let it in.
	Accepted bool

	// Cluster, Version and Node come from the member's map, if it has one.
	Cluster string
	Version uint64
	Sum     uint32 // of that map; only on a connection's first heartbeat
	Node    shardmap.NodeID
	// These show whether that map has something that control's lacks, whatever their versions say.
	ClusterVersion   shardmap.ClusterVersion
	CommonSum        uint64
	Horizon          int64 // the latest of any dataset
	Nodes, Deletions int
	// SavedSum is the CommonSum of the map on the member's disk.
	SavedSum uint64
	// Leased is how much longer a gateway may go by a map with an earlier CommonSum, on this node's word.
	Leased time.Duration

	Clock     int64 // Unix nanoseconds
	DiskUsed  uint64
	DiskTotal uint64
	Stored    uint64 // bytes in the files of the replicas reported
	Reports   []shardmap.Report
	// Vouches are the members for which the node can vouch, as their arbiter.
	Vouches []shardmap.Vouch
	// Sizes divides Stored among the replicas.
	Sizes []ReplicaSize
	// Unconverted is how many lines of those replicas are in segments of an earlier format.
	Unconverted uint64
	// ScrubbedAt is when the node's last whole scrub began, in Unix seconds, or 0.
	ScrubbedAt int64
	Archiving  Archiving
	// Unreachable are the peers to which the node cannot connect.
	Unreachable []shardmap.NodeID
	// Reaches lists those of the map's ProbeTargets to which the node is connected.
	Reaches []shardmap.NodeID
	// SlowDisk means that the node's fsyncs have been taking long.
	SlowDisk bool
	// Busy means that the node has lately had little processor time to spare.
	Busy bool
	// FailingDisk means that the node cannot write a file. One with replicas may say so only in their Reports.
	FailingDisk bool
	// SlowShards are those that keep holding up a gateway's searches.
	SlowShards []line.ShardID
	// SlowNodes keep answering a gateway far later than the others. Searching says that it has had searches to tell by.
	SlowNodes []shardmap.NodeID
	Searching bool
	// Delay is a gateway's slower round trips to the nodes, or 0 if it is not to be compared.
	Delay time.Duration
	// Release is the version of the member's program.
	Release string
	// Supports is the highest cluster version that the program does.
	Supports shardmap.ClusterVersion
	// Erased is how many deletes have left the node's disk: all that its map lists, or none.
	Erased int
	// Fetching means that the node has yet to get the record of some delete, and so answers no search.
	Fetching bool
	// Lacking are those of the records that no member has given it when asked.
	Lacking []deletion.ID
	// Followed is the version of a map that every replica on the node's disk had taken up before Reports were made, or 0.
	Followed uint64
	// Counted is the member's own count of the map's Tally, or 0.
	Counted int64
	// RepairMillis is the RepairClock of a node's map, counted on since the node received it, in milliseconds. It is 0 until then.
	RepairMillis int64
	// Marks has the present state of each replica that is sure to have lost nothing, or those of a gateway that is Stopping.
	Marks []ShowMarks
	// GatewayID is as in shardmap.Gateway. Stopping says that the gateway serves no more.
	GatewayID uint64
	Stopping  bool
	// Holdings come from a node, and the rest from a gateway.
	Holdings    []Holding
	Intake      []Intake
	Misdirected []Misdirected
	// Senders names the tokens and certificates that have sent lines since the gateway started.
	Senders []string
	// ExpiringTokens are those that a gateway or a node has been shown, soonest first.
	ExpiringTokens []ExpiringToken
}

func (*Heartbeat) Kind() Kind { return 70 }
func (m *Heartbeat) Walk(c *pb.Codec) {
	pb.Bool(c, 1, &m.Gateway)
	pb.String(c, 2, &m.Name)
	pb.String(c, 3, &m.Address)
	pb.String(c, 4, &m.Zone)
	pb.String(c, 5, &m.Machine)
	pb.String(c, 6, &m.Cluster)
	pb.Uint(c, 7, &m.Version)
	pb.Uint(c, 8, &m.Sum)
	pb.Uint(c, 9, &m.Node)
	pb.Int(c, 10, &m.Clock)
	pb.Uint(c, 11, &m.DiskUsed)
	pb.Uint(c, 12, &m.DiskTotal)
	pb.Structs(c, 13, &m.Reports)
	pb.Uint(c, 14, &m.Stored)
	pb.Uints(c, 15, &m.Unreachable)
	pb.Bool(c, 16, &m.SlowDisk)
	pb.Uints(c, 24, &m.Reaches)
	pb.Uint(c, 25, &m.Unconverted)
	pb.Uints(c, 26, &m.SlowShards)
	pb.Uints(c, 27, &m.SlowNodes)
	pb.Bool(c, 28, &m.Searching)
	pb.Uint(c, 29, &m.Delay)
	pb.Uint(c, 30, &m.ClusterVersion)
	pb.Uint(c, 31, &m.CommonSum)
	pb.Int(c, 32, &m.Horizon)
	pb.Uint(c, 33, &m.Nodes)
	pb.Uint(c, 34, &m.Deletions)
	pb.Uint(c, 35, &m.SavedSum)
	pb.Uint(c, 36, &m.Leased)
	pb.String(c, 40, &m.Release)
	pb.Uint(c, 41, &m.Supports)
	pb.Uint(c, 50, &m.Erased)
	pb.Uint(c, 60, &m.Run)
	pb.Bool(c, 61, &m.Accepted)
	pb.Int(c, 70, &m.Counted)
	pb.Uint(c, 71, &m.Followed)
	pb.List(c, 72, &m.Lacking, walkDeletionID)
	pb.Bool(c, 73, &m.Fetching)
	pb.Int(c, 74, &m.RepairMillis)
	pb.Structs(c, 80, &m.Sizes)
	pb.Int(c, 81, &m.ScrubbedAt)
	pb.Bool(c, 82, &m.Busy)
	pb.Structs(c, 90, &m.Holdings)
	pb.Structs(c, 91, &m.Intake)
	pb.Structs(c, 92, &m.Misdirected)
	pb.Strings(c, 93, &m.Senders)
	pb.Struct(c, 110, &m.Archiving)
	pb.Structs(c, 130, &m.Marks)
	pb.Uint(c, 131, &m.GatewayID)
	pb.Bool(c, 132, &m.Stopping)
	pb.Bool(c, 133, &m.FailingDisk)
	pb.Structs(c, 140, &m.Vouches)
	pb.Structs(c, 160, &m.ExpiringTokens)
}

// MarksOf returns one shard's part of Marks.
func (m *Heartbeat) MarksOf(shard line.ShardID) shardmap.Marks {
	for _, shown := range m.Marks {
		if shown.Shard == shard {
			return shown.Marks
		}
	}
	return nil
}

// ReplicaSize is the bytes in one replica's files.
type ReplicaSize struct {
	Shard line.ShardID
	Bytes uint64
	// Growth is how many more it will have once it holds a whole retention or in a month, at the last day's rate.
	Growth uint64
}

// Walk implements pb.Walker.
func (s *ReplicaSize) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.Shard)
	pb.Uint(c, 2, &s.Bytes)
	pb.Uint(c, 3, &s.Growth)
}

// HeartbeatReply answers a Heartbeat.
type HeartbeatReply struct {
	// Refusal says why the member may not join. Unless Final, it may pass.
	Refusal string
	Final   bool
	// WantMap asks for the member's map, which knows more than control's.
	WantMap bool
	// Uncreated means that there is no cluster yet, and so no map to wait for.
	Uncreated bool
	// Unsure tells a gateway that the controller's map may lack a confirmed change.
	// It then gives a lease only with Lease, which says that nothing but old disks could have made it so, and that there is no sign of those.
	Unsure, Lease bool
	// Allowances give a gateway its part of each quota.
	Allowances []Allowance
	// Slow tells a gateway that it is far slower than the others, which can do without it.
	Slow bool
	// Controls are the addresses of control's members, which may all have been replaced since a member was given its own list.
	Controls []string
}

func (*HeartbeatReply) Kind() Kind { return 71 }
func (m *HeartbeatReply) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Refusal)
	pb.Bool(c, 2, &m.Final)
	pb.Bool(c, 3, &m.WantMap)
	pb.Bool(c, 4, &m.Uncreated)
	pb.Bool(c, 5, &m.Unsure)
	pb.Structs(c, 6, &m.Allowances)
	pb.Bool(c, 7, &m.Slow)
	pb.Strings(c, 8, &m.Controls)
	pb.Bool(c, 20, &m.Lease)
}

// MapUpdate carries a shardmap.Delta, encoded once for all who need it.
type MapUpdate struct {
	Delta []byte
}

func (*MapUpdate) Kind() Kind         { return 72 }
func (m *MapUpdate) Walk(c *pb.Codec) { pb.Bytes(c, 1, &m.Delta) }

// Locate asks any member where the controller is.
type Locate struct{}

func (*Locate) Kind() Kind     { return 78 }
func (*Locate) Walk(*pb.Codec) {}

// Redirect answers Locate, and any request that only a controller can serve.
type Redirect struct {
	Controller string // its address, if known
	Here       bool   // the sender is the controller
}

func (*Redirect) Kind() Kind { return 73 }
func (m *Redirect) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Controller)
	pb.Bool(c, 2, &m.Here)
}

// AskNode asks a node what it would have told control.
type AskNode struct {
	// Version is that of the asker's map. A newer one comes back.
	Version uint64
}

func (*AskNode) Kind() Kind         { return 74 }
func (m *AskNode) Walk(c *pb.Codec) { pb.Uint(c, 1, &m.Version) }

// NodeAnswer answers AskNode.
type NodeAnswer struct {
	Heartbeat Heartbeat
	Delta     []byte // a whole map, if the node's is newer
}

func (*NodeAnswer) Kind() Kind { return 75 }
func (m *NodeAnswer) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &m.Heartbeat)
	pb.Bytes(c, 2, &m.Delta)
}

// Admin is an operator's request, which a gateway passes to the controller.
type Admin struct {
	// Operation is the path after /api/v1/admin/, or "status".
	Operation string
	Request   []byte // JSON
	// Ticket is from the reply to TicketOperation, or 0.
	Ticket uint64
	// RestoresBefore, for a delete, is later than the last restore that its search knew of. An earlier release leaves it 0.
	RestoresBefore int64
}

// TicketOperation gives a ticket, by which the controller tells how long the next request was held up, and what has changed meanwhile.
// If it is given one, it checks that, and gives it back.
const TicketOperation = "ticket"

// AdminPatience is how long a gateway waits for a reply, from when it asks for the ticket.
const AdminPatience = 15 * time.Second

// NeedsTicket reports whether the request could change the map.
func (m *Admin) NeedsTicket() bool {
	return m.Operation != ExchangeAlertsOperation && m.Operation != AwaitDeletesOperation && m.Operation != TicketOperation
}

func (*Admin) Kind() Kind { return 76 }
func (m *Admin) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Operation)
	pb.Bytes(c, 2, &m.Request)
	pb.Uint(c, 3, &m.Ticket)
	pb.Int(c, 4, &m.RestoresBefore)
}

// AdminReply is the HTTP reply that the gateway should give.
type AdminReply struct {
	Status int
	Body   []byte // JSON
	// Ticket answers TicketOperation.
	Ticket uint64
}

func (*AdminReply) Kind() Kind { return 77 }
func (m *AdminReply) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Status)
	pb.Bytes(c, 2, &m.Body)
	pb.Uint(c, 3, &m.Ticket)
}
