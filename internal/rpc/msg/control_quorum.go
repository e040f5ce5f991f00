package msg

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Probe) },
		func() Message { return new(Standing) },
		func() Message { return new(Rejoin) },
		func() Message { return new(Founding) },
	)
}

// Probe asks a control member for its Standing.
type Probe struct{}

func (*Probe) Kind() Kind     { return 80 }
func (*Probe) Walk(*pb.Codec) {}

// ControlMember identifies a control member to the others.
type ControlMember struct {
	Name    string
	Address string
	PeerURL string // of its etcd
	// Nonce is random, and new each time that the member looks for a quorum.
	Nonce string
}

// Walk implements pb.Walker.
func (m *ControlMember) Walk(c *pb.Codec) {
	pb.String(c, 1, &m.Name)
	pb.String(c, 2, &m.Address)
	pb.String(c, 3, &m.PeerURL)
	pb.String(c, 4, &m.Nonce)
}

// Standing is what a control member knows of the quorum.
type Standing struct {
	ControlMember
	// Cluster is the one that the member's directory belongs to, if any.
	Cluster string
	Empty   bool // it has no etcd data
	Voting  bool // its etcd runs, and is not a learner
	Leading bool // it leads a quorum, and has just checked
	Claims  bool // it takes itself for the leader, checked or not
	// Founding is the last one that the member took part in.
	Founding Founding
	// EtcdID is new each time that the member founds or rejoins. It is 0 unless
	// its etcd runs.
	EtcdID uint64
	// Release is the version of the member's program.
	Release string
	// ClusterVersion is that of its copy of the map, or 0. Supports is the highest that its program does.
	ClusterVersion, Supports shardmap.ClusterVersion
	// Sure means that it is the controller, and has no reason to think that control has forgotten a delete.
	Sure      bool
	Testimony Testimony
	// Revision is etcd's, if the member is Leading.
	Revision int64
	// Bequeathed comes from the controller.
	Bequeathed Legacy
	Heirloom   Heirloom
}

// Testimony is what a control member remembers, if its etcd has run without a break since it followed a controller that was sure.
type Testimony struct {
	// Term is the last of etcd's terms that it has taken part in, or 0 if it has nothing to tell.
	Term uint64
	// Deletions is the most deletes that it had known of by then.
	Deletions int
}

func (*Standing) Kind() Kind { return 81 }
func (m *Standing) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &m.ControlMember)
	pb.String(c, 2, &m.Cluster)
	pb.Bool(c, 3, &m.Empty)
	pb.Bool(c, 4, &m.Voting)
	pb.Bool(c, 5, &m.Leading)
	pb.Struct(c, 6, &m.Founding)
	pb.Uint(c, 7, &m.EtcdID)
	pb.Bool(c, 8, &m.Claims)
	pb.String(c, 9, &m.Release)
	pb.Bool(c, 10, &m.Sure)
	pb.Uint(c, 11, &m.Testimony.Term)
	pb.Uint(c, 12, &m.Testimony.Deletions)
	pb.Uint(c, 13, &m.ClusterVersion)
	pb.Uint(c, 14, &m.Supports)
	pb.Int(c, 15, &m.Revision)
	pb.Struct(c, 16, &m.Bequeathed)
	pb.Struct(c, 17, &m.Heirloom)
}

// Rejoin asks the leader to forget the member and add it again as a learner.
// The reply is a Founding.
type Rejoin struct{ ControlMember }

func (*Rejoin) Kind() Kind { return 82 }

// Founding lists the members with which an empty etcd starts.
type Founding struct {
	Members []ControlMember
}

func (*Founding) Kind() Kind         { return 83 }
func (m *Founding) Walk(c *pb.Codec) { pb.Structs(c, 1, &m.Members) }

// RunsBelowFloor reports whether the member is of an earlier release, and runs a cluster that this program cannot join.
func (m *Standing) RunsBelowFloor() bool {
	const floor = shardmap.FloorClusterVersion
	return m.Supports < floor || m.Supports == floor && m.ClusterVersion != 0 && m.ClusterVersion < floor
}
