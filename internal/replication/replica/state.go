package replica

import (
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const stateVersion = 1

// state is the replica's record, which the store keeps beside the batches and
// never ahead of them. Being proven is not part of it.
type state struct {
	version int
	config  shardmap.Shard
	// known is the newest incarnation heard of, for each of the other sources.
	known   map[shardmap.NodeID]msg.Incarnation
	chain   chain
	cursors map[shardmap.NodeID]msg.Cursor
	// lost is set from when the replica knows that it has lost batches until it
	// has got them back. Two lost replicas cannot prove each other.
	lost bool
	// hole, unless 0, is a position past which a lost replica has lost nothing.
	hole line.Pos
	// end is the last position appended.
	end line.Pos
	// whole is each cursor as it last stood while its peer was not lost.
	whole map[shardmap.NodeID]msg.Cursor
	storedEvidence
	// unannounced means that no peer has been told of this disk since it was empty, or joined while it was lost.
	unannounced bool
	// alone is the configuration's Lone, as it was when the replica was last proven.
	alone shardmap.Epoch
	// unpooled means that a loss was accepted, and that the members are not known to have copied this disk since.
	unpooled bool
	// damagedIn is the last incarnation in which damage was found.
	damagedIn msg.Incarnation
	history   milestones
	// saves counts the times that the record has been stored.
	saves uint64
	// recoveredBefore is the last RecoverBefore for which the log has taken in the archive.
	recoveredBefore int64
	// caughtUpAs is the incarnation that pulled all of the other member's log during the configuration's term, or 0.
	// A later one keeps it only if it starts intact.
	caughtUpAs msg.Incarnation
}

func (s *state) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.version)
	pb.Struct(c, 2, &s.config)
	pb.NumberMap(c, 3, &s.known)
	pb.List(c, 4, (*[]link)(&s.chain), func(c *pb.Codec, l *link) {
		pb.Uint(c, 1, &l.incarnation)
		pb.Uint(c, 2, &l.start)
		pb.Uint(c, 3, &l.epoch)
		pb.Uint(c, 4, &l.copied)
		pb.Bool(c, 5, &l.disowns)
	})
	pb.Map(c, 5, &s.cursors, func(k *msg.Cursor) { pb.Struct(c, 2, k) })
	pb.Bool(c, 6, &s.lost)
	pb.Uint(c, 7, &s.end)
	pb.Map(c, 8, &s.whole, func(k *msg.Cursor) { pb.Struct(c, 2, k) })
	pb.Uint(c, 9, &s.hole)
	s.seen.Field(c, 14)
	pb.Uint(c, 15, &s.repaired)
	s.charges.Field(c, 16)
	msg.Histories(c, 17, (*[]shardmap.Marks)(&s.repairedFrom))
	pb.Structs(c, 18, &s.proofs)
	pb.Structs(c, 19, &s.peersProofs)
	shardmap.MarkLists(c, 20, &s.accusers)
	s.evidence.Field(c, 21)
	pb.Bool(c, 22, &s.unannounced)
	pb.Uint(c, 23, &s.alone)
	pb.Bool(c, 24, &s.unpooled)
	pb.Uint(c, 25, &s.damagedIn)
	s.history.walk(c)
	pb.Uint(c, 28, &s.saves)
	pb.Int(c, 30, &s.recoveredBefore)
	pb.Uint(c, 31, &s.caughtUpAs)
}

// CheckRecord returns why a stored record, which may be empty, cannot be read.
func CheckRecord(record []byte) error {
	_, err := loadState(record)
	return err
}

// loadState reads a record. With none, the disk is new, or was emptied.
func loadState(record []byte) (state, error) {
	s := state{
		known:   map[shardmap.NodeID]msg.Incarnation{},
		cursors: map[shardmap.NodeID]msg.Cursor{},
		whole:   map[shardmap.NodeID]msg.Cursor{},
	}
	if len(record) == 0 {
		s.version, s.lost, s.unannounced = stateVersion, true, true
		return s, nil
	}
	if err := pb.Decode(record, &s); err != nil {
		return s, fmt.Errorf("the replica's record: %w", err)
	}
	if s.version != stateVersion {
		return s, fmt.Errorf("the replica's record has version %d, and this release reads %d", s.version, stateVersion)
	}
	return s, nil
}

// chain is the incarnations that wrote a log, oldest first.
type chain []link

// link says that an incarnation found the log ending at start, and the record in this epoch.
type link struct {
	incarnation msg.Incarnation
	start       line.Pos
	epoch       shardmap.Epoch // 0 if it is not known
	// copied is where the log ended when a lost peer last pulled from this incarnation.
	copied line.Pos
	// disowns means that no cursor into an earlier incarnation can be trusted.
	disowns bool
}

func (c chain) last() msg.Incarnation {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].incarnation
}

func (c chain) index(n msg.Incarnation) int {
	return slices.IndexFunc(c, func(l link) bool { return l.incarnation == n })
}

// extend adds an incarnation above both the chain and floor. Its high half
// counts. Its low half is random, so that two starts from the same old disk,
// which count alike, still differ.
func (c chain) extend(floor msg.Incarnation, random uint32, start line.Pos, epoch shardmap.Epoch) chain {
	next := (count(max(c.last(), floor))+1)<<32 | msg.Incarnation(random)
	return append(c[max(0, len(c)+1-maxChain):], link{incarnation: next, start: start, epoch: epoch})
}

// count is the half of an incarnation that counts.
func count[I ~uint64](incarnation I) I { return incarnation >> 32 }

// precedes reports whether a run, if it confirmed anything, did so before another was proven. A proof raises
// its count above that of every run that its peers know, so of two that count alike, only one is ever proven.
func precedes[I ~uint64](run, proven I) bool {
	return run != proven && count(run) <= count(proven)
}

// resume returns the position up to which a peer's cursor still describes this
// log. After a rollback, later positions name other batches than the peer saw.
func (c chain) resume(cursor msg.Cursor) line.Pos {
	i := c.index(cursor.Incarnation)
	if i < 0 {
		return 0
	}
	pos := cursor.Pos
	for _, later := range c[i+1:] {
		pos = min(pos, later.start)
		if later.disowns {
			return 0
		}
	}
	return pos
}
