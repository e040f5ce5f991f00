package explore

import (
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// rememberedBatches bounds the shards' lists of shown batches together, and so the cursor, to about 150 KB.
	rememberedBatches = 8192
	// Of the settled batches, they keep pastBatches with the latest timestamps that
	// have come, and aheadBatches with the earliest that have not.
	pastBatches, aheadBatches = 1024, 2048
	// Those whose time comes within aheadSoon also have whatever room is spare, as lines on time will soon bear their timestamps.
	aheadSoon = 10 * time.Minute
	// strandedBatches is how many stranded batches a flood cannot push out of the lists.
	strandedBatches = 2048
	// maxForgotten bounds the logs by which a shard's other batches of one kind are known.
	// It allows for three replicas that restart twice before anything settles.
	maxForgotten = 9
	// Those dated ahead have up to aheadSpans for each log, where they lie over aheadSpansApart from each other.
	aheadSpans, aheadSpansApart = 4, time.Minute
)

func wasShown(f msg.Forgotten) bool { return f.Kind == msg.ShownPast || f.Kind == msg.ShownAhead }

// mayHaveExpired reports whether a batch could be one that was shown and forgotten, and has since expired or gone cold.
func (p *progress) mayHaveExpired(shard line.ShardID, b *msg.TailedBatch, horizon msg.LogHorizon) bool {
	if p.began-p.early >= horizon.Arrival {
		return false
	}
	for _, f := range p.spansOf(shard, b, true) {
		if earliestArrival(f, b) < horizon.Arrival-horizon.ColdMillis || b.Time <= horizon.Arrival {
			return true
		}
	}
	return false
}

// earliestArrival bounds when a copy of b had arrived, if it is in f.
func earliestArrival(f msg.Forgotten, b *msg.TailedBatch) int64 { return b.Time - 1<<f.Lead }

// settle notes that a live log has long held some prefixes, of which the first is its own.
// From now on their batches are known by that one.
func (s *shardProgress) settle(prefixes []msg.Cursor) {
	s.changeForgotten(func(f *msg.Forgotten) {
		if f.In.Within(prefixes) {
			f.In, f.Settled = prefixes[0], true
		}
	})
	for i := range s.shown {
		if b := &s.shown[i]; b.from.Within(prefixes) {
			b.from, b.settled = prefixes[0], true
		}
	}
}

// adopt finds a new place for the batches whose prefix is not among those that the log being
// read holds. The tail has just read it to its end, after a barrier, so all that two replicas held lie before that.
// A batch that never settled may have had one copy, which its replica or its sender can bring back at any time.
func (s *shardProgress) adopt(held []msg.Cursor, now int64) {
	unheld := func(place msg.Cursor) bool { return place.Incarnation != 0 && !place.Within(held) }
	s.changeForgotten(func(f *msg.Forgotten) {
		if unheld(f.In) && (f.Kind == msg.JumpedOver || f.Settled && now-f.At >= uncertainFor.Milliseconds()) {
			f.In = s.bookmarks[0]
		}
	})
	for i := range s.shown {
		if b := &s.shown[i]; b.settled && unheld(b.from) {
			b.from = s.bookmarks[0]
		}
	}
}

// unplace drops the places of the batches that were shown, after a loss. A
// restore or a sender may bring any of them back, at a new position.
func (s *shardProgress) unplace() {
	s.changeForgotten(func(f *msg.Forgotten) {
		if f.Kind != msg.JumpedOver {
			f.In = msg.Cursor{}
		}
	})
	for i := range s.shown {
		s.shown[i].from, s.shown[i].settled = msg.Cursor{}, true
	}
}

func (s *shardProgress) changeForgotten(change func(*msg.Forgotten)) {
	old := s.forgotten
	s.forgotten = nil
	for _, f := range old {
		change(&f)
		s.forget(f)
	}
}

func (s *shardProgress) forget(f msg.Forgotten) {
	if g := s.spanFor(f); g != nil {
		g.In.Pos, g.First, g.Last, g.At = max(g.In.Pos, f.In.Pos), min(g.First, f.First), max(g.Last, f.Last), max(g.At, f.At)
		g.Lead = max(g.Lead, f.Lead)
		return
	}
	s.forgotten = append(s.forgotten, f)
	var logs []msg.Incarnation
	for _, g := range s.forgotten {
		if g.Kind == f.Kind && g.In.Incarnation != 0 && !slices.Contains(logs, g.In.Incarnation) {
			logs = append(logs, g.In.Incarnation)
		}
	}
	if len(logs) > maxForgotten { // only times are kept of the log that is longest gone
		s.changeForgotten(func(g *msg.Forgotten) {
			if g.Kind == f.Kind && g.In.Incarnation == logs[0] {
				g.In = msg.Cursor{}
			}
		})
	}
}

// spanFor returns the entry that should take in f, or nil. Each wrong clock gets
// a span of its own if there is room, since the present will pass between them.
func (s *shardProgress) spanFor(f msg.Forgotten) (nearest *msg.Forgotten) {
	apart := func(g *msg.Forgotten) int64 { return max(g.First-f.Last, f.First-g.Last) }
	spans := 0
	for i := range s.forgotten {
		if g := &s.forgotten[i]; g.Kind == f.Kind && g.Diverted == f.Diverted && g.Settled == f.Settled && g.In.Incarnation == f.In.Incarnation {
			spans++
			if nearest == nil || apart(g) < apart(nearest) {
				nearest = g
			}
		}
	}
	if nearest != nil && f.Kind == msg.ShownAhead && spans < aheadSpans && apart(nearest) > aheadSpansApart.Milliseconds() {
		return nil
	}
	return nearest
}

// drop forgets the first n of the listed batches that are chosen.
func (s *shardProgress) drop(n int, now int64, chosen func(shownBatch) bool) {
	s.shown = slices.DeleteFunc(s.shown, func(b shownBatch) bool {
		if n <= 0 || !chosen(b) {
			return false
		}
		f := msg.Forgotten{In: b.from, First: b.time, Last: b.time, At: now, Lead: b.lead, Settled: b.settled}
		f.Diverted = b.from.Incarnation == 0 && !b.settled
		if b.time > now {
			f.Kind = msg.ShownAhead
		}
		s.forget(f)
		n--
		return true
	})
}

// trim holds the lists to their bounds.
func (p *progress) trim(now int64) {
	past := func(b shownBatch) bool { return b.settled && b.time <= now }
	ahead := func(b shownBatch) bool { return b.settled && b.time > now }
	soon := func(b shownBatch) bool { return ahead(b) && b.time-now <= aheadSoon.Milliseconds() }
	// A shard that lags may have diverted lines as old as its lag, and one that is down has its late lines diverted.
	lags := func(s shardProgress) bool {
		return s.caughtUp != 0 && now-1000*s.caughtUp > rememberFor.Milliseconds()/2
	}
	keepPast := p.listed(past)
	if !slices.ContainsFunc(p.shards, lags) {
		keepPast = min(keepPast, pastBatches)
	}
	spare := rememberedBatches - keepPast - p.listed(func(b shownBatch) bool { return !b.settled })
	p.keepNearest(max(aheadBatches, min(spare, p.listed(soon))), now, ahead)
	others := p.listed(func(b shownBatch) bool { return !past(b) })
	p.keepNearest(min(keepPast, max(0, rememberedBatches-others)), now, past)
	if others > rememberedBatches {
		p.cutLongest(now)
	}
}

// cutLongest cuts the longest lists, so that all fit in rememberedBatches. It spares the oldest stranded batches.
func (p *progress) cutLongest(now int64) {
	mostStranded := p.fairShare(strandedBatches, func(s *shardProgress) int { return count(s.shown, s.isStranded) })
	spared, room := make([][]shownBatch, len(p.shards)), rememberedBatches
	for i := range p.shards {
		s := &p.shards[i]
		s.shown = slices.DeleteFunc(s.shown, func(b shownBatch) bool {
			spare := len(spared[i]) < mostStranded && s.isStranded(b)
			if spare {
				spared[i], room = append(spared[i], b), room-1
			}
			return spare
		})
	}
	most := p.fairShare(room, func(s *shardProgress) int { return len(s.shown) })
	for i := range p.shards { // Batches dated ahead keep up to half of the room.
		s := &p.shards[i]
		isAhead := func(b shownBatch) bool { return b.time > now }
		s.drop(min(len(s.shown)-most, count(s.shown, isAhead)-most/2), now, isAhead)
		s.drop(len(s.shown)-most, now, func(b shownBatch) bool { return !isAhead(b) })
		s.shown = slices.Insert(s.shown, 0, spared[i]...)
	}
}

// isStranded reports whether a batch has yet to settle in a log that the tail has left, and the one that it reads is not known to hold it.
// If that log is gone it never will, and to forget it would leave its timestamp in doubt for good.
func (s *shardProgress) isStranded(b shownBatch) bool {
	return !b.settled && b.from.Incarnation != 0 && len(s.bookmarks) > 0 && b.from.Incarnation != s.bookmarks[0].Incarnation && !b.from.Within(s.held)
}

// keepNearest keeps the n chosen batches whose timestamps are nearest to now, and forgets the other chosen ones.
func (p *progress) keepNearest(n int, now int64, chosen func(shownBatch) bool) {
	distance := func(b shownBatch) int64 { return max(b.time-now, now-b.time) }
	var distances []int64
	for i := range p.shards {
		for _, b := range p.shards[i].shown {
			if chosen(b) {
				distances = append(distances, distance(b))
			}
		}
	}
	if len(distances) <= n {
		return
	}
	slices.Sort(distances)
	limit := distances[n]
	nearer, _ := slices.BinarySearch(distances, limit)
	ties := n - nearer // how many at the limit may stay
	for i := range p.shards {
		p.shards[i].drop(math.MaxInt, now, func(b shownBatch) bool {
			if chosen(b) && distance(b) == limit && ties > 0 {
				ties--
				return false
			}
			return chosen(b) && distance(b) >= limit
		})
	}
}

// fairShare returns the length to which the shards' longest lists must be cut, for all to fit in room.
func (p *progress) fairShare(room int, lengthOf func(*shardProgress) int) (most int) {
	lengths := make([]int, len(p.shards))
	for i := range p.shards {
		lengths[i] = lengthOf(&p.shards[i])
	}
	slices.Sort(lengths)
	for i, length := range lengths {
		most = room / (len(lengths) - i)
		room -= min(length, most)
	}
	return most
}

// listed counts the chosen batches in all of the lists.
func (p *progress) listed(chosen func(shownBatch) bool) (n int) {
	for i := range p.shards {
		n += count(p.shards[i].shown, chosen)
	}
	return n
}

func count(batches []shownBatch, chosen func(shownBatch) bool) (n int) {
	for _, b := range batches {
		if chosen(b) {
			n++
		}
	}
	return n
}
