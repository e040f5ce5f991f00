package replica

import (
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/pb"
	"github.com/shardlight/shardlight/internal/shardmap"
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
}

func (s *state) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.version)
	pb.Struct(c, 2, &s.config)
	pb.NumberMap(c, 3, &s.known)
	pb.List(c, 4, (*[]link)(&s.chain), func(c *pb.Codec, l *link) {
		pb.Uint(c, 1, &l.incarnation)
		pb.Uint(c, 2, &l.start)
	})
	pb.Map(c, 5, &s.cursors, func(k *msg.Cursor) { pb.Struct(c, 2, k) })
	pb.Bool(c, 6, &s.lost)
	pb.Uint(c, 7, &s.end)
	pb.Map(c, 8, &s.whole, func(k *msg.Cursor) { pb.Struct(c, 2, k) })
	pb.Uint(c, 9, &s.hole)
}

// loadState reads a record. With none, the disk is new, or was emptied.
func loadState(record []byte) (state, error) {
	s := state{
		known:   map[shardmap.NodeID]msg.Incarnation{},
		cursors: map[shardmap.NodeID]msg.Cursor{},
		whole:   map[shardmap.NodeID]msg.Cursor{},
	}
	if len(record) == 0 {
		s.version, s.lost = stateVersion, true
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

// link says that an incarnation found the log ending at start.
type link struct {
	incarnation msg.Incarnation
	start       line.Pos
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
func (c chain) extend(floor msg.Incarnation, random uint32, start line.Pos) chain {
	next := (max(c.last(), floor)>>32+1)<<32 | msg.Incarnation(random)
	return append(c[max(0, len(c)+1-maxChain):], link{next, start})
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
	}
	return pos
}
