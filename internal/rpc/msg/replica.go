package msg

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() {
	register(
		func() Message { return new(Write) },
		func() Message { return new(Confirm) },
		func() Message { return new(Refuse) },
		func() Message { return new(ShowMarks) },
	)
}

// Write asks a replica to save a batch. The reply, under the same request ID,
// is a Confirm or a Refuse. Sending a batch again is always safe.
//
// It names no epoch. The replica confirms in its own, so a gateway whose map is
// a little ahead or behind loses nothing.
type Write struct {
	Shard line.ShardID
	Batch line.Batch
	// Marks are as in ShowMarks.
	Marks shardmap.Marks
	// Since is the earliest arrival of a copy that may stand for Batch. A replica replaces an earlier one.
	Since int64
	// GrowthStep is that of the map by which the batch was given its home.
	GrowthStep uint64
	Unless     Unless
}

// Unless has a node refuse a batch that its gateway made in ignorance of something.
type Unless struct {
	// Deletes, unless 0, refuses it if the replica's epoch demands that many deletes, or more.
	Deletes int
	// Ruled refuses it if the node has later rules at ingest than Rules.
	Ruled bool
	Rules settings.Revision
}

// Kind implements Message.
func (*Write) Kind() Kind { return 10 }

// Walk implements Message.
func (m *Write) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	pb.Batch(c, 2, &m.Batch)
	m.Marks.Field(c, 8)
	pb.Int(c, 15, &m.Since)
	pb.Uint(c, 16, &m.GrowthStep)
	pb.Uint(c, 17, &m.Unless.Deletes)
	pb.Bool(c, 18, &m.Unless.Ruled)
	pb.Uint(c, 19, &m.Unless.Rules.Era)
	pb.Int(c, 20, &m.Unless.Rules.At)
}

// ShowMarks shows a replica the marks of those that confirmed the gateway's latest
// saved batches. A gateway sends it when a connection opens. It has no reply.
type ShowMarks struct {
	Shard line.ShardID
	Marks shardmap.Marks
	// WithEnded, if set, is Marks with those of members that have restarted since they last confirmed.
	WithEnded shardmap.Marks
	// Gateway, if set, is the only field that is. It says that the gateway with that ID has now shown all of its marks.
	Gateway uint64
}

// Kind implements Message.
func (*ShowMarks) Kind() Kind { return 29 }

// Walk implements Message.
func (m *ShowMarks) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Shard)
	m.Marks.Field(c, 2)
	m.WithEnded.Field(c, 3)
	pb.Uint(c, 4, &m.Gateway)
}

// Incarnation tells a replica's runs apart. A later run has a higher one.
type Incarnation uint64

// Confirm says that a batch is durable and visible on one replica. Only
// replica.Quorum can tell when confirmations amount to an acknowledgement.
type Confirm struct {
	Epoch shardmap.Epoch
	// Slot is the sender's index among the members of that epoch.
	Slot uint32
	// Known is the newest incarnation that the sender knows of each of that
	// epoch's Sources, which begin with its members.
	Known []Incarnation
	// The sender's log is durable at least up to End, which is no earlier than the batch, and Tag, Arrived and Dataset are as in shardmap.Mark.
	End     line.Pos
	Tag     uint32
	Arrived shardmap.RoughTime
	Dataset shardmap.RoughDataset
	// Until is the arrival of the sender's copy, which it keeps until the horizon passes that.
	Until int64
	// Machine is where the sender runs. The node fills it in.
	Machine Machine
	// Relieves, unless 0, is the node that is leaving. The sender has caught up in this epoch, and so holds all that was saved there.
	Relieves shardmap.NodeID
}

// Kind implements Message.
func (*Confirm) Kind() Kind { return 11 }

// Walk implements Message.
func (m *Confirm) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &m.Epoch)
	pb.Uint(c, 2, &m.Slot)
	pb.Uints(c, 3, &m.Known)
	pb.Uint(c, 8, &m.End)
	pb.Uint(c, 9, &m.Tag)
	pb.Int(c, 10, &m.Until)
	pb.Uint(c, 12, &m.Arrived)
	pb.Uint(c, 13, &m.Dataset)
	pb.Uint(c, 15, &m.Machine)
	pb.Uint(c, 16, &m.Relieves)
}

// Refuse says that a replica will not do what was asked.
type Refuse struct {
	Reason Reason
}

// Kind implements Message.
func (*Refuse) Kind() Kind { return 12 }

// Walk implements Message.
func (m *Refuse) Walk(c *pb.Codec) { pb.Uint(c, 1, &m.Reason) }

// Reason is why a replica refuses a write, a read or a peer.
type Reason uint8

// The zero Reason is no refusal.
const (
	// ReasonBusy means that a queue is full: the replica is well, so wait and retry.
	ReasonBusy Reason = iota + 1
	// ReasonNotMember means that the asker's map, or the node's, is stale.
	ReasonNotMember
	// ReasonUnproven means that the replica is still catching up after a start.
	ReasonUnproven
	// ReasonForming means that the shard has no quorum of members yet.
	ReasonForming
	// ReasonDisk means that the disk is full, failing or damaged.
	ReasonDisk
	// ReasonBehind means that too much is missing to fetch within a search.
	ReasonBehind
	// ReasonAlone means that no peer would vouch for the replica in time.
	ReasonAlone
	// ReasonEpoch means that two peers are in different epochs.
	ReasonEpoch
	// ReasonSuperseded means that the asker has a later incarnation.
	ReasonSuperseded
	// ReasonStopping means that the node is shutting down.
	ReasonStopping
	// ReasonInvalid means that the batch is malformed. A retry cannot help.
	ReasonInvalid
	// ReasonDeletes means that the batch was named without knowledge of a delete, which may list that name.
	ReasonDeletes
	// ReasonRules means that the batch was made by earlier rules than the node knows of.
	ReasonRules
	// ReasonRecovering means that the replica has yet to find its lines in the archive.
	ReasonRecovering
)

var reasonText = [...]string{
	0:                "ok",
	ReasonBusy:       "busy",
	ReasonNotMember:  "not a member of the shard",
	ReasonUnproven:   "catching up after a restart",
	ReasonForming:    "shard is forming",
	ReasonDisk:       "disk is full or failing",
	ReasonBehind:     "far behind its peers",
	ReasonAlone:      "no second replica could be reached",
	ReasonEpoch:      "membership is changing",
	ReasonSuperseded: "superseded by a later start",
	ReasonStopping:   "shutting down",
	ReasonInvalid:    "malformed batch",
	ReasonDeletes:    "the gateway has missed a delete",
	ReasonRecovering: "not yet recovered from the archive; `shardlight status` shows any failure",
	ReasonRules:      "the gateway has missed a change of the rules",
}

func (r Reason) String() string {
	if int(r) < len(reasonText) {
		return reasonText[r]
	}
	return "refused"
}
