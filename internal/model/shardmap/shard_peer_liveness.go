package shardmap

import "slices"

// PeerLiveness is what a member's fellows say of it. Control needs that for a member
// that it does not hear, since the fault may be in control's own network.
type PeerLiveness uint8

// What the fellows may say.
const (
	// Unknown means that none hears the member, but not all have reported.
	Unknown PeerLiveness = iota
	// Answering means that a fellow gets answers from the member.
	Answering
	// Gone means that every fellow has reported, and none gets answers from it.
	Gone
)

// PeerLiveness sums up the reports of a member's fellows. One whose disk is failing has
// no say, since it may have stopped asking.
func (s Shard) PeerLiveness(member NodeID, reports Reports) PeerLiveness {
	slot := slices.Index(s.Members, member)
	if slot < 0 {
		return Unknown
	}
	absent, missing := 0, 0
	for _, n := range s.Members {
		report := reports[n]
		switch {
		case n == member || report.Proven && report.Failing:
		case !s.Proven(n, reports):
			absent++
		case report.Unanswered>>slot&1 == 0:
			return Answering
		default:
			missing++
		}
	}
	if absent == 0 && missing > 0 {
		return Gone
	}
	return Unknown
}
