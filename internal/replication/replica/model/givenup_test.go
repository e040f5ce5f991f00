package model

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// givenUp models a loss that is accepted across a cut, with the real transitions.
// A and B are given up, and either may go on confirming the batch in the old epoch
// until it hears of a later one. C and D start the shard over.
type givenUp struct {
	without rule
	epochs  []shardmap.Shard
	// next is the epoch that follows another, given what C and D report as recovered.
	next map[recovery]uint8
}

type recovery struct {
	epoch     uint8
	recovered [2]set // by C and by D
}

type givenUpState struct {
	recovery
	heard            [nodes]uint8
	holds, confirmed set
}

const firstMember = 2

func newGivenUp(without rule) *givenUp {
	m := &givenUp{without: without, next: map[recovery]uint8{}}
	accepted, _ := firstEpoch().Accept([]shardmap.NodeID{id(2), id(3)}, shardmap.Doubt{Until: 1})
	m.epochs = []shardmap.Shard{firstEpoch(), accepted}
	for at := 1; at < len(m.epochs); at++ {
		for both := range set(16) {
			m.follow(recovery{uint8(at), [2]set{both & 3, both >> 2}})
		}
	}
	return m
}

// follow notes the step, if any, that control takes on these reports.
func (m *givenUp) follow(r recovery) {
	s, reports := m.epochs[r.epoch], shardmap.Reports{}
	for i, recovered := range r.recovered {
		if m.without == recoveryByEveryMember {
			recovered = r.recovered[0] | r.recovered[1]
		}
		report := shardmap.Report{Epoch: s.Epoch, Proven: true, Synced: true}
		for bit, n := range s.GivenUp {
			if recovered.has(int(n - 1)) {
				report.Recovered |= 1 << bit
			}
		}
		reports[id(firstMember+i)] = report
	}
	next, ok := s.Commit(reports)
	if !ok {
		next, ok = s.Recover(reports)
	}
	if !ok {
		return
	}
	at := slices.IndexFunc(m.epochs, func(o shardmap.Shard) bool { return o.Epoch == next.Epoch && slices.Equal(o.GivenUp, next.GivenUp) })
	if at < 0 {
		at, m.epochs = len(m.epochs), append(m.epochs, next)
	}
	m.next[r] = uint8(at)
}

func (m *givenUp) start() givenUpState { return givenUpState{} }

func (m *givenUp) steps(s givenUpState, visit func(givenUpState, step)) {
	next := s
	if s.epoch == 0 {
		next.epoch = 1
		visit(next, step{format: "the operator gives up A and B"})
	} else if to, ok := m.next[s.recovery]; ok {
		next.recovery = recovery{epoch: to}
		visit(next, step{format: "control issues epoch %n", b: int(m.epochs[to].Epoch)})
	}
	for a := range nodes {
		next = s
		next.heard[a] = s.epoch
		visit(next, step{format: "%a gets the map", a: a})
	}
	for a := range firstMember {
		m.oldSide(s, a, visit)
		for member := firstMember; member < nodes; member++ {
			m.recover(s, member, a, visit)
		}
	}
}

func (m *givenUp) oldSide(s givenUpState, a int, visit func(givenUpState, step)) {
	if s.heard[a] == 0 {
		s.holds, s.confirmed = s.holds|1<<a, s.confirmed|1<<a
		visit(s, step{format: "%a confirms in the old epoch", a: a})
		return
	}
	heard := m.epochs[s.heard[a]]
	heard.Retired = nil // a release can come at any time
	if !heard.Holds(id(a)) || m.without == givenUpKeepsFiles {
		s.holds &^= 1 << a
		visit(s, step{format: "%a deletes its files", a: a})
	}
}

func (m *givenUp) recover(s givenUpState, member, from int, visit func(givenUpState, step)) {
	if s.heard[member] != s.epoch || !slices.Contains(m.epochs[s.epoch].GivenUp, id(from)) {
		return
	}
	if m.without != recoveryAdoptsEpoch {
		s.heard[from] = s.epoch
	}
	if s.holds.has(from) {
		s.holds |= 1 << member
	}
	s.recovered[member-firstMember] |= 1 << from
	visit(s, step{"%a pulls from %b", member, from})
}

func (m *givenUp) wrong(s givenUpState) string {
	const oldSide, members set = 0b0011, 0b1100
	shard := m.epochs[s.epoch]
	switch {
	case s.epoch == 0:
	case !shard.InDoubt():
		return "the informed side answers complete, with no acknowledgement"
	case s.confirmed != oldSide:
	case s.holds == 0:
		return "a saved batch is gone"
	case len(shard.GivenUp) == 0 && s.holds&members != members:
		return "nobody is looked for, and a member lacks a saved batch"
	}
	return ""
}
