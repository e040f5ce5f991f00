package shardmap

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// A map's version orders it only among the maps of one unbroken control. A
// control that has lost its state starts from some member's old map, and counts
// on from there. So each setting has an order of its own, and never goes back.

// SetRetention changes the retention. now is in Unix nanoseconds.
func (m *Map) SetRetention(retention time.Duration, now int64) {
	m.Retention, m.RetentionSet = retention, max(now, m.RetentionSet+1)
}

// keepSettings takes each of other's settings that is later than m's.
func (m *Map) keepSettings(other *Map) {
	if other.RetentionSet > m.RetentionSet {
		m.Retention, m.RetentionSet = other.Retention, other.RetentionSet
	}
	if other.RatesSet > m.RatesSet {
		m.Rates, m.RatesSet = other.Rates, other.RatesSet
	}
	if other.GrowthStep() > m.GrowthStep() {
		m.Growths = other.Growths
	}
	m.keepDeletions(other)
	m.Horizon = max(m.Horizon, other.Horizon)
	if other.Present > m.Present {
		m.Present, m.Tally = other.Present, other.Tally
	}
	if !slices.Equal(m.Revoked, other.Revoked) {
		m.Revoked = slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.Revoked, other.Revoked))))
	}
}

// Unexpired returns arrival, unless that is before the horizon. Then it returns
// the arrival of a line that comes now.
func (m *Map) Unexpired(arrival, now int64) int64 {
	if arrival >= m.Horizon {
		return arrival
	}
	return max(now, m.Present, m.Horizon)
}

// Extent measures the parts of a map that only grow. Each heartbeat carries it,
// so control notices a member that knows more, whatever the versions say.
type Extent struct {
	RetentionSet, Horizon int64
	RatesSet              int64
	Nodes, Revoked        int
	GrowthStep            uint64
	Deletions             int
}

// Extent returns the map's extent.
func (m *Map) Extent() Extent {
	return Extent{
		RetentionSet: m.RetentionSet, Horizon: m.Horizon, Nodes: len(m.Nodes), Revoked: len(m.Revoked), GrowthStep: m.GrowthStep(), RatesSet: m.RatesSet,
		Deletions: len(m.Deletions),
	}
}

// Exceeds reports whether e is greater than other in any part.
func (e Extent) Exceeds(other Extent) bool {
	return e.RetentionSet > other.RetentionSet || e.Horizon > other.Horizon || e.Nodes > other.Nodes || e.Revoked > other.Revoked ||
		e.GrowthStep > other.GrowthStep || e.RatesSet > other.RatesSet || e.Deletions > other.Deletions
}

// Walk implements pb.Walker.
func (e *Extent) Walk(c *pb.Codec) {
	pb.Int(c, 1, &e.RetentionSet)
	pb.Int(c, 2, &e.Horizon)
	pb.Uint(c, 3, &e.Nodes)
	pb.Uint(c, 4, &e.Revoked)
	pb.Uint(c, 8, &e.GrowthStep)
	pb.Int(c, 9, &e.RatesSet)
	pb.Uint(c, 30, &e.Deletions)
}

// BeginRecovery records that m was pieced together from members' maps, so that
// any node may yet know more.
func (m *Map) BeginRecovery() {
	m.MayLackNodes = true
	for i := range m.Nodes {
		m.Nodes[i].Unheard = !m.Nodes[i].Reserved()
	}
}

// Unheard names the nodes that have not reported since a recovery began.
func (m *Map) Unheard() (names []string) {
	for _, n := range m.Nodes {
		if n.Unheard && n.State != Removed {
			names = append(names, n.Name)
		}
	}
	return names
}

// Expiring reports whether the horizon may advance. It may not while a node is
// unheard, since that node may be the only one to know of a later retention.
func (m *Map) Expiring() bool { return m.Retention > 0 && len(m.Unheard()) == 0 }
