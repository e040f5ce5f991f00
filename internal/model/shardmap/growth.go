package shardmap

import (
	"math"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// Growth is one raising of the number of shards. No line moves, so a batch
// must keep the home that it had. Its earliest timestamp therefore decides which
// number applies to it. A growth passes through these stages:
//
//	forming    the new shards are in the map, and nobody uses them
//	searched   gateways search them, while they are still empty
//	fenced     the old shards tell stale gateways so, and list the times that they hold from From on
//	open       the new shards take writes
//
// A fence that takes too long is lifted, and the growth is searched again.
type Growth struct {
	// Before and After are the numbers of shards.
	Before, After int
	// Step is 0 while forming, odd while searched, even while fenced, and at last openStep.
	Step uint32
	// From is the earliest timestamp of a batch that may have its home on a new shard.
	From int64
	// Kept are the times after From for which the old shards already held batches.
	Kept []Span
}

const (
	// MaxShards is the most that a cluster can have.
	MaxShards = 4096

	// openStep is above every other, so no merge of two maps closes a growth that has opened.
	openStep     = math.MaxUint32
	maxKeptSpans = 16
)

// Forming reports whether the new shards are not yet searched.
func (g Growth) Forming() bool { return g.Step == 0 }

// Fenced reports whether control is waiting for the old shards' surveys.
func (g Growth) Fenced() bool { return g.Step > 0 && g.Step%2 == 0 }

// Open reports whether the growth has ended.
func (g Growth) Open() bool { return g.Step == openStep }

// keeps reports whether batches with that earliest timestamp stay on the old shards.
func (g Growth) keeps(minTime int64) bool {
	return minTime < g.From || slices.ContainsFunc(g.Kept, func(s Span) bool { return s.Has(minTime) })
}

// LastGrowth returns the latest growth. For a cluster that has had none, it returns an open one that adds nothing.
func (m *Map) LastGrowth() Growth {
	if len(m.Growths) == 0 {
		return Growth{Before: len(m.Shards), After: len(m.Shards), Step: openStep}
	}
	return m.Growths[len(m.Growths)-1]
}

// GrowthStep orders maps by their growths, even across a loss of control's state. It is at least 1.
func (m *Map) GrowthStep() uint64 {
	if len(m.Growths) == 0 {
		return 1
	}
	return uint64(len(m.Growths))<<32 | uint64(m.LastGrowth().Step)
}

// Searched returns how many shards a search must ask.
func (m *Map) Searched() int {
	g := m.LastGrowth()
	if g.Forming() {
		return g.Before
	}
	return g.After
}

// Written returns how many shards take writes.
func (m *Map) Written() int {
	g := m.LastGrowth()
	if g.Open() {
		return g.After
	}
	return g.Before
}

// HomesFor returns the number of shards over which batches with that earliest
// timestamp are spread. No later map gives another. It reports false while that is being decided.
func (m *Map) HomesFor(minTime int64) (shards int, decided bool) {
	shards = len(m.Shards)
	for _, g := range slices.Backward(m.Growths) {
		kept := g.keeps(minTime)
		if g.Fenced() && !kept {
			return 0, false
		}
		if g.Open() && !kept {
			return g.After, true
		}
		shards = g.Before
	}
	return shards, true
}

// StraysToTail is StraysEver, and has the growths even if there are no strays. A survey
// cannot see a batch that has expired, so a tail may meet that again under another home.
func (m *Map) StraysToTail() Strays {
	s := m.StraysEver()
	s.Growths = m.openGrowths()
	return s
}

// BeginGrowth adds shards, which are forming. The last growth must be open.
func (m *Map) BeginGrowth(added []Shard) {
	before := m.Written()
	m.Shards = slices.Concat(m.Shards, added)
	m.Growths = append(slices.Clone(m.Growths), Growth{Before: before, After: len(m.Shards)})
}

// SearchNewShards makes gateways search the new shards. It also lifts a fence.
func (m *Map) SearchNewShards() {
	g := m.LastGrowth()
	g.Step++
	g.From = 0
	m.setGrowth(g)
	m.endSurveys()
}

// FenceOldShards gives each old shard a new epoch with a Fence. Batches
// dated from `from` on then wait, until the growth opens or the fence is lifted.
func (m *Map) FenceOldShards(from int64) {
	g := m.LastGrowth()
	g.Step++
	g.From = from
	m.setGrowth(g)
	for i := range g.Before {
		s := &m.Shards[i]
		s.nextEpoch()
		s.Fence = Fence{Shards: g.After, Step: m.GrowthStep(), Epoch: s.Epoch, SurveyFrom: from}
	}
}

// Surveyed returns the times that the old shards hold from the fence's From on. It reports
// false until every node with their files has said so, in the epoch of the fence. A batch that was never
// acknowledged may lie on just one of them, and its sender is the likeliest to try again.
func (m *Map) Surveyed(reports []Reports) (times []Span, done bool) {
	for i, s := range m.Shards[:m.LastGrowth().Before] {
		for _, node := range s.Keepers() {
			report := reports[i][node]
			if s.Epoch != s.Fence.Epoch || report.Epoch != s.Epoch || !report.Surveyed {
				return nil, false
			}
			for _, span := range report.Ahead.All() {
				times = AddSpan(times, span, maxKeptSpans)
			}
		}
	}
	return times, true
}

// CannotSurvey lists the nodes with the shard's files that could not answer a fence now. Each
// must be heard, and able to store the fence's epoch. A member must also be proven.
func (s Shard) CannotSurvey(reports Reports) []NodeID {
	return slices.DeleteFunc(s.Keepers(), func(n NodeID) bool {
		report, heard := reports[n]
		return heard && !report.Failing && (!s.IsMember(n) || s.Proven(n, reports))
	})
}

// GrowthAwaits lists the nodes that hold up the last growth, in order. That must be unfinished.
func (m *Map) GrowthAwaits(reports []Reports) (nodes []NodeID) {
	g := m.LastGrowth()
	nodes = m.Unchecked()
	for i, s := range m.Shards {
		switch {
		case i < g.Before:
			nodes = append(nodes, s.CannotSurvey(reports[i])...)
		case g.Forming() && !s.Available(reports[i]):
			nodes = append(nodes, slices.DeleteFunc(slices.Clone(s.Members), func(n NodeID) bool { return reports[i][n].Proven })...)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

// OpenNewShards ends a growth that is fenced. kept is the result of Surveyed.
func (m *Map) OpenNewShards(kept []Span) {
	g := m.LastGrowth()
	g.Step, g.Kept = openStep, kept
	m.setGrowth(g)
	m.endSurveys()
}

func (m *Map) setGrowth(g Growth) {
	m.Growths = slices.Clone(m.Growths)
	m.Growths[len(m.Growths)-1] = g
}

func (m *Map) endSurveys() {
	for i := range m.Shards {
		m.Shards[i].Fence.SurveyFrom = 0
	}
}

// Walk implements pb.Walker.
func (g *Growth) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &g.Before)
	pb.Uint(c, 2, &g.After)
	pb.Uint(c, 3, &g.Step)
	pb.Int(c, 4, &g.From)
	pb.Structs(c, 5, &g.Kept)
}

// Fence is what a shard's replicas know of the cluster's growth. It comes with an
// epoch, so a replica that passes a barrier has it, whatever its node's map says.
type Fence struct {
	// Shards is the number that a complete answer needs, or 0 if the cluster has not grown since the shard was made.
	Shards int
	// Step is the least GrowthStep by which a batch may have been sent here.
	Step uint64
	// Epoch is the one in which the fence was set.
	Epoch Epoch
	// SurveyFrom, unless it is 0, asks which batches the replicas hold from that time on. It is cleared without a new epoch.
	SurveyFrom int64
}

// Walk implements pb.Walker.
func (f *Fence) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &f.Shards)
	pb.Uint(c, 2, &f.Step)
	pb.Uint(c, 3, &f.Epoch)
	pb.Int(c, 4, &f.SurveyFrom)
}
