package model

import (
	"fmt"
	"math/bits"
	"strings"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// set is a set of nodes.
type set uint8

func (s set) has(n int) bool { return s&(1<<n) != 0 }

func setOf(ids []shardmap.NodeID) (s set) {
	for _, id := range ids {
		s |= 1 << (id - 1)
	}
	return s
}

// epoch is one configuration in the tree of all that control could issue. A
// state names one by its index, and a later epoch has a higher index.
type epoch struct {
	shardmap.Shard
	parent           uint8
	members, sources set
	moves            []move
}

// move is a step that control may take, once some nodes have reported synced.
type move struct {
	to     uint8
	synced set
	step   step
}

// A swap always brings in D.
const (
	entrant    = 3
	swapFormat = "swaps %a for D"
)

// grow builds the tree. It gives the real transitions every set of reports, and
// keeps the least that each accepts. Whether a stayer is proven, or a
// learner ready, bears only on progress, so those reports are always granted.
func (m *protocol) grow(s shardmap.Shard, parent uint8, changes int) uint8 {
	at := uint8(len(m.epochs))
	m.epochs = append(m.epochs, epoch{Shard: s, parent: parent, members: setOf(s.Members), sources: setOf(s.Sources())})
	if changes == 0 {
		return at
	}
	try := func(format string, node int, transition func(shardmap.Reports) (shardmap.Shard, bool)) {
		if m.script != "" && strings.Split(m.script, ", ")[m.changes-changes] != (step{format: format, a: node}).String() {
			return
		}
		var to uint8
		for size := 0; size <= nodes && to == 0; size++ {
			for synced := range set(1 << nodes) {
				if bits.OnesCount8(uint8(synced)) != size {
					continue
				}
				reports := shardmap.Reports{}
				for n := range nodes {
					granted := !s.IsMember(id(n)) && len(s.Members) > 1 || !m.keeps(commitAwaitsSync) || format == swapFormat
					reports[id(n)] = shardmap.Report{Epoch: s.Epoch, Proven: true, Incarnation: 1, Synced: granted || synced.has(n)}
				}
				if next, ok := transition(reports); ok {
					how := step{format: fmt.Sprintf("control %s (epoch %d)", format, next.Epoch), a: node}
					if to == 0 {
						to = m.grow(next, at, changes-1)
					}
					m.epochs[at].moves = append(m.epochs[at].moves, move{to, synced, how})
				}
			}
		}
	}
	try("commits", 0, s.Commit)
	try("restores", 0, func(shardmap.Reports) (shardmap.Shard, bool) { return s.Restore() })
	for n := range m.nodes {
		if at != 0 || n == 2 { // at first the three members are alike
			try("drops %a", n, func(r shardmap.Reports) (shardmap.Shard, bool) { return s.Shrink(id(n), 0, r) })
		}
		learning, ok := s.Learn(id(entrant))
		if ok && m.script != "" { // beside every other change, swaps would need too much memory
			try(swapFormat, n, func(r shardmap.Reports) (shardmap.Shard, bool) { return learning.Swap(id(n), r) })
		}
		if !m.keeps(pairNeverShrinks) {
			try("drops %a", n, func(r shardmap.Reports) (shardmap.Shard, bool) { return s.Abandon(id(n), r) })
		}
		if learning, ok := s.Learn(id(n)); ok {
			try("adds %a", n, learning.Add)
		}
	}
	return at
}

func id(node int) shardmap.NodeID { return shardmap.NodeID(node + 1) }

// firstEpoch is a formed shard on A, B and C.
func firstEpoch() shardmap.Shard {
	s := shardmap.NewShard(0, []shardmap.NodeID{1, 2, 3})
	s.Forming = false
	return s
}
