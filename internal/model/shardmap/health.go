package shardmap

import "slices"

// Health is how well a shard serves, as `status` and the metrics both tell it.
type Health uint8

// The grades, worst first.
const (
	// Unavailable shards cannot be written, and perhaps not searched.
	Unavailable Health = iota
	// Diverted shards cannot be written either, but one member and the arbiter answer searches in full.
	Diverted
	// Degraded shards work, but the loss of one more machine could stop or slow them.
	Degraded
	Healthy
)

// Health grades one of m's shards.
func (m *Map) Health(s Shard, reports Reports) Health {
	writes := func(n NodeID) bool { return reports[n].Proven && !reports[n].Failing }
	if !s.Serving() || !m.TwoMachines(s.Members, writes) {
		if !s.Available(reports) && slices.ContainsFunc(s.Members, func(n NodeID) bool { return s.AnswersAlone(n, reports) }) {
			return Diverted
		}
		return Unavailable
	}
	// Where every disk is slow, the shard is as well as its hardware lets it be.
	slow := slices.ContainsFunc(s.Members, func(n NodeID) bool { return reports[n].Slow })
	quick := slices.ContainsFunc(s.Members, func(n NodeID) bool { return !reports[n].Slow })
	unreached := slices.ContainsFunc(s.Members, func(n NodeID) bool { return reports[n].Unreached })
	if !s.Healthy(reports) || m.SharesMachine(s) || unreached || slow && quick {
		return Degraded
	}
	return Healthy
}

// FailuresTolerated returns how many more of the shard's machines may fail, whichever they are, and leave its searches complete.
// A shard can spare one if it has three members that are caught up, or two and an arbiter that vouches for each.
func (m *Map) FailuresTolerated(s Shard, reports Reports) int {
	unready := func(n NodeID) bool { return reports[n].Unreached || reports[n].Recovering }
	arbitrated := !slices.ContainsFunc(s.Members, func(n NodeID) bool { return !reports[n].Proven || !s.AnswersAlone(n, reports) })
	if !s.Healthy(reports) && !arbitrated || m.SharesMachine(s) || slices.ContainsFunc(s.Members, unready) {
		return 0
	}
	return Copies - 2
}

// TwoMachines reports whether the nodes that count are on at least two machines.
func (m *Map) TwoMachines(nodes []NodeID, counts func(NodeID) bool) bool {
	var first NodeID
	for _, n := range nodes {
		switch {
		case !counts(n):
		case first == 0:
			first = n
		case !m.sameMachine(first, n):
			return true
		}
	}
	return false
}

// SharesMachine reports whether two of the shard's members are on one machine.
func (m *Map) SharesMachine(s Shard) bool {
	for i, n := range s.Members {
		if slices.ContainsFunc(s.Members[:i], func(other NodeID) bool { return m.sameMachine(n, other) }) {
			return true
		}
	}
	return false
}

func (m *Map) sameMachine(a, b NodeID) bool {
	one, other := m.Node(a), m.Node(b)
	return one != nil && other != nil && one.Machine != "" && one.Machine == other.Machine
}
