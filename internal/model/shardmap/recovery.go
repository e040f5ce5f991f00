package shardmap

import (
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
)

// A map's version orders it only among the maps of one unbroken control. A control that has lost
// its state starts from some member's old map, and counts on from there. So the parts that
// are common to every member each have an order of their own, and never go back.

// mergeCommon takes each of those parts from other, where that is further on.
func (m *Map) mergeCommon(other *Map) {
	m.ClusterVersion = max(m.ClusterVersion, other.ClusterVersion)
	m.Settings = settings.Merge(m.Settings, other.Settings)
	m.ClaimedEra = max(m.ClaimedEra, other.ClaimedEra)
	if other.GrowthStep() > m.GrowthStep() {
		m.Growths = other.Growths
	}
	m.keepDeletions(other)
	m.Horizon = max(m.Horizon, other.Horizon)
	m.Horizons, _ = m.Horizons.Raise(other.Horizons...)
	if other.Present > m.Present {
		m.Present, m.RetentionClock = other.Present, other.RetentionClock
	}
}

// CommonSum is a hash of the cluster version, the settings, the growths and the deletes. Every node saves a change
// of it at once, so that it outlives control's disks. Each heartbeat carries it, so control notices a member that may know more.
func (m *Map) CommonSum() uint64 { return xxh3.Hash(pb.Append(nil, (*commonParts)(m))) }

type commonParts Map

func (p *commonParts) Walk(c *pb.Codec) {
	sum, step := p.Settings.Sum(), (*Map)(p).GrowthStep()
	pb.Uint(c, 1, &p.ClusterVersion)
	pb.Uint(c, 2, &sum)
	pb.Uint(c, 3, &step)
	pb.List(c, 4, &p.Deletions, func(c *pb.Codec, d *Deletion) {
		pb.Array(c, 1, d.ID[:])
		pb.Bool(c, 2, &d.Lost)
	})
	pb.Uint(c, 5, &p.ClaimedEra)
}

// BeginRecovery records that m was pieced together from members' maps, so that
// any node may yet know more.
func (m *Map) BeginRecovery() {
	m.MayLackNodes = true
	m.noteGap()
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
