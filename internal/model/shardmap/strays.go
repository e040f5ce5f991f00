package shardmap

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// A shard that started over on a map which had missed a growth goes on taking keyed batches by the
// old number of shards. Once the growth is back those are strays: their homes are elsewhere, and may hold
// them too. They are not marked as diverted, so each count tells the nodes how to know them.

// strayMargin is how long a fence may take to reach the replicas, and stop further strays.
const strayMargin = 10 * time.Minute

// leastTimedEpoch is below every epoch that follows a loss. It is in Unix seconds, which earlier builds took.
const leastTimedEpoch = 1e9

// MissedGrowth reports whether a growth has opened without fencing the shard. before is the map that m follows, or nil.
func (m *Map) MissedGrowth(s *Shard, before *Map) bool {
	open := m.openGrowths()
	if len(open) == 0 || int(s.ID) >= open[len(open)-1].Before {
		return false
	}
	// Its fence may be one that was lifted. No growth opens on a fence that a loss has followed.
	justOpened := before != nil && before.Written() < m.Written()
	lostSinceFence := justOpened && s.Doubted > s.Fence.Epoch && int(s.ID) < len(before.Shards) && before.Shards[s.ID].Doubted > before.Shards[s.ID].Fence.Epoch
	return s.Fence.Shards < m.Written() || lostSinceFence
}

// FenceLate gives a shard that has missed a growth its fence, in a new epoch. now is in Unix nanoseconds.
func (m *Map) FenceLate(s Shard, now int64) Shard {
	s.nextEpoch()
	s.Fence = Fence{Shards: m.Written(), Step: uint64(len(m.openGrowths()))<<32 | openStep, Epoch: s.Epoch}
	s.Strayed = max(s.Strayed, now+int64(strayMargin))
	return s
}

// NoteUnsurveyed marks a shard as strayed if a disk has come back with lost lines that a growth's survey could not see.
func (m *Map) NoteUnsurveyed(s Shard, reports Reports) (Shard, bool) {
	until := m.unsurveyedUntil(&s)
	for _, report := range reports {
		if report.Unpooled && s.Strayed < until {
			s.Strayed = until
			return s, true
		}
	}
	return s, false
}

// unsurveyedUntil returns the latest arrival of a batch that the shard may have lost before a growth's survey, or 0.
func (m *Map) unsurveyedUntil(s *Shard) int64 {
	if len(s.Doubts) == 0 || !m.mayHaveLostBeforeFence(*s) {
		return 0
	}
	// Such lines arrived before both the loss and the fence. A later time would make unkeyed batches pass for strays.
	var fenced int64
	for _, g := range m.Growths {
		fenced = max(fenced, g.From)
	}
	return min(s.LastDoubt().Until, fenced)
}

// mayHaveLostBeforeFence cannot go by the doubts alone, since an acknowledgement keeps only the last. But a loss
// leaves its time in every later epoch, unless release 0.1.0 accepted it or the clock was decades behind.
func (m *Map) mayHaveLostBeforeFence(s Shard) bool {
	lastWasLoss := s.Fence.Epoch > s.Doubted && s.LastDoubt().Kind != DoubtRestore
	return s.Fence.Epoch >= leastTimedEpoch || lastWasLoss || s.Fence.Epoch != 0 && m.OldLossNoted
}

func (m *Map) openGrowths() []Growth {
	if m.LastGrowth().Open() {
		return m.Growths
	}
	return m.Growths[:len(m.Growths)-1]
}

// Strays says which of a shard's batches may have been given their homes by a map that lacked a growth.
type Strays struct {
	Shard line.ShardID
	// Until is the latest Strayed of any shard, or 0 if there are no strays.
	Until int64
	// Growths are those that have opened.
	Growths []Growth
	// Unsurveyed, unless 0, adds the batches that arrived by then, and before the From of a growth that has not kept their times.
	// They were lost at its survey, and have come back.
	Unsurveyed int64 `json:"-"`
}

// Any reports whether the rule may apply to some batch.
func (s *Strays) Any() bool { return s.Until != 0 || s.Unsurveyed != 0 }

// Strays returns the rule for every shard, with Shard yet to be set. All must apply it, so that the copies of a batch agree on its home.
func (m *Map) Strays() Strays {
	if s := m.StraysEver(); s.Any() && m.EarliestHorizon()-int64(m.Retentions().Longest) <= s.Until {
		return s
	}
	return Strays{}
}

// StraysToCount is Strays, and allows for a lost disk that is back before control has heard of it.
func (m *Map) StraysToCount() Strays {
	s := m.Strays()
	if len(m.Growths) == 0 || len(m.openGrowths()) == 0 {
		return s
	}
	for i := range m.Shards {
		s.Unsurveyed = max(s.Unsurveyed, m.unsurveyedUntil(&m.Shards[i]))
	}
	if s.Unsurveyed != 0 {
		s.Growths = m.openGrowths()
	}
	return s
}

// StraysEver is Strays, and goes on once they have all expired.
func (m *Map) StraysEver() Strays {
	if len(m.Growths) == 0 {
		return Strays{}
	}
	var until int64
	for i := range m.Shards {
		until = max(until, m.Shards[i].Strayed)
		if m.MissedGrowth(&m.Shards[i], nil) { // A member has merged the two maps before control has.
			until = math.MaxInt64
		}
	}
	if until == 0 {
		return Strays{}
	}
	return Strays{Until: until, Growths: m.openGrowths()}
}

// Rehome corrects a stray's Home and Diverted. An unkeyed batch may pass for one, which only makes a count ask a shard that lacks it.
func (s *Strays) Rehome(b *line.Batch) {
	// Copies differ in their arrivals, so the timestamp settles all that it can.
	if min(b.MinTime, b.Arrival) > s.Until && !s.mayBeUnsurveyed(b) {
		return
	}
	if homes := s.Homes(b.BatchRef); slices.Contains(homes, b.Home) && b.Home != homes[0] {
		b.Home = homes[0]
		b.Diverted = b.Home != s.Shard
	}
}

func (s *Strays) mayBeUnsurveyed(b *line.Batch) bool {
	return b.Arrival <= s.Unsurveyed && slices.ContainsFunc(s.Growths, func(g Growth) bool { return b.Arrival <= g.From && !g.keeps(b.MinTime) })
}

// Homes returns a keyed batch's true home, and then the others that a map without some growth would give it.
// It returns none if the batch's time lies before every growth.
func (s *Strays) Homes(b line.BatchRef) (homes []line.ShardID) {
	shards, _ := (&Map{Growths: s.Growths}).HomesFor(b.MinTime)
	for _, g := range s.Growths {
		if g.Before <= 0 || g.Before >= shards {
			continue
		}
		if homes == nil {
			homes = append(homes, Home(b.ID, shards))
		}
		if former := Home(b.ID, g.Before); !slices.Contains(homes, former) {
			homes = append(homes, former)
		}
	}
	return homes
}

// Walk implements pb.Walker.
func (s *Strays) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.Shard)
	pb.Int(c, 2, &s.Until)
	pb.Structs(c, 3, &s.Growths)
	pb.Int(c, 4, &s.Unsurveyed)
}
