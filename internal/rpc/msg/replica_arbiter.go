package msg

import (
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// These go between the members of a pair and its arbiter, on the urgent lane. Each request
// names a term, and is refused by a node that has another. A refusal is a PeerRefusal.

func init() {
	register(
		func() Message { return new(PollMember) },
		func() Message { return new(PollAnswer) },
		func() Message { return new(Plea) },
		func() Message { return new(Ruling) },
	)
}

// HeldMarks is what an arbiter holds against a rollback of one member.
type HeldMarks struct {
	// Marks are that member's, as the two members last gave them.
	Marks shardmap.Marks
	// Saved are the latest lists that gateways have shown, each as in ShowMarks.
	Saved []shardmap.Marks
}

func (h *HeldMarks) walk(c *pb.Codec) {
	h.Marks.Field(c, 20)
	shardmap.MarkLists(c, 21, &h.Saved)
}

// PollMember is the arbiter's question to a member, which answers with a PollAnswer only if it would vouch in a barrier.
type PollMember struct {
	Route
	Term shardmap.Epoch
	HeldMarks
}

// Kind implements Message.
func (*PollMember) Kind() Kind { return 21 }

// Walk implements Message.
func (m *PollMember) Walk(c *pb.Codec) {
	m.Route.walk(c)
	pb.Uint(c, 6, &m.Term)
	m.HeldMarks.walk(c)
}

// PollAnswer is what a proven member knows of the pair.
type PollAnswer struct {
	Route
	// Known is the newest incarnation of each of the term's Pair.
	Known [2]Incarnation
	Marks shardmap.Marks // as in Pull
}

// Kind implements Message.
func (*PollAnswer) Kind() Kind { return 22 }

// Walk implements Message.
func (m *PollAnswer) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Known[0])
	pb.Uint(c, 7, &m.Known[1])
	m.Marks.Field(c, 20)
}

// Plea is a member's request to the arbiter, which grants it with a Ruling.
// An appeal asks whether Run is still the member's latest. A registration says that it is.
type Plea struct {
	Route
	Term shardmap.Epoch
	// Run is the incarnation in which the member caught up with the other, during this term.
	Run       Incarnation
	Registers bool
}

// Kind implements Message.
func (*Plea) Kind() Kind { return 23 }

// Walk implements Message.
func (m *Plea) Walk(c *pb.Codec) {
	m.walk(c)
	pb.Uint(c, 6, &m.Term)
	pb.Uint(c, 7, &m.Run)
	pb.Bool(c, 8, &m.Registers)
}

// Ruling grants a Plea. Only an appeal's has marks.
type Ruling struct {
	Route
	HeldMarks
}

// Kind implements Message.
func (*Ruling) Kind() Kind { return 24 }

// Walk implements Message.
func (m *Ruling) Walk(c *pb.Codec) {
	m.Route.walk(c)
	m.HeldMarks.walk(c)
}
