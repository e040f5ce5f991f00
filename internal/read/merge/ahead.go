package merge

import (
	"cmp"
	"iter"

	"github.com/shardlight/shardlight/internal/base/rank"
	"github.com/shardlight/shardlight/internal/model/line"
)

// A merge with no small limit moves at most as many bytes in a round trip as it has asked for. It cannot know which
// shards hold its next lines, but it will need them in the order of their watermarks. So it gives credit in that order, until
// its budget is spent. The watermark of one of the first shards that get none is the horizon:
//
//	shard 0  ====|---------->:          ==== lines that the merge holds
//	shard 1  =======|------->:          |    a watermark
//	shard 2  ================|          ---> what is asked for
//	shard 3  ================:=====|    :    the horizon
//
// Lines past the horizon would only lie in memory, so a shard stops there, and the rest of its credit comes back.
// journal/searching/exports.md has the measurements.

const (
	// firstBudgetBytes is doubled, up to the merge's share, while the reader has to wait for the shards.
	firstBudgetBytes = 4 << 20
	// A round costs as much as dozens of lines. So one part in leastPart of the budget is
	// divided among the shards, and each may fill a frame of that size even past the horizon.
	leastPart = 3
	// The horizon lies so many shards further on, since those are asked in a moment.
	horizonShards = 4
	// Grants go out together, once one part in wavePart of the budget is free.
	wavePart = 16
	// maxAheadBytes is as much as one shard needs to be ahead of the reader.
	maxAheadBytes = 3 * maxFrameBytes
)

// readAhead is the state of a merge's credit, unless the merge is narrow.
type readAhead struct {
	budget int
	// emittedBytes is the merge's output so far. grewAt is what it was when the budget last grew.
	emittedBytes, grewAt int64
	// usualBytes is a moving average of the frames' sizes.
	usualBytes int
	// burstBytes is as given to LimitBurst, or 0.
	burstBytes int
	waiting    []entrant
}

// LimitBurst has each Ask stop once it has given out so much credit.
func (m *Merge) LimitBurst(bytes int) { m.ahead.burstBytes = bytes }

// askAhead is Ask, once every shard has had its first grant.
func (m *Merge) askAhead(dst []line.ShardID) []line.ShardID {
	a := &m.ahead
	blocker, _ := m.front()
	if blocker.lines > 0 {
		blocker = nil
	}
	if blocker != nil && a.emittedBytes-a.grewAt >= int64(a.budget/4) {
		a.budget, a.grewAt = 2*a.budget, a.emittedBytes
	}
	// The rest of the share is for the shard that holds the merge back.
	a.budget = min(max(a.budget, firstBudgetBytes, 2*m.config.LeastBytes()), m.memory.Share()/8*7)
	if a.budget-m.held < a.budget/wavePart && (blocker == nil || blocker.asked) {
		return dst
	}

	first, horizon, heldBefore := len(dst), m.config.End, m.held
	passedOver := 0
	for _, e := range m.byWatermark() {
		s := &m.streams[e.stream]
		if passedOver == 0 && (a.burstBytes <= 0 || m.held-heldBefore < a.burstBytes) && m.issueAhead(s, s == blocker) {
			dst = append(dst, line.ShardID(e.stream))
			continue
		}
		horizon = s.watermark
		passedOver++
		if passedOver > horizonShards {
			break
		}
	}
	for _, shard := range dst[first:] {
		m.streams[shard].grant.Horizon = horizon
	}
	return dst
}

// byWatermark lists the shards that could be asked, in the order in which the merge will need them.
func (m *Merge) byWatermark() iter.Seq2[int, *entrant] {
	order, waiting := m.config.Order, m.ahead.waiting[:0]
	front, _ := m.tree.winner()
	for i := range m.streams {
		if s := &m.streams[i]; !s.asked && s.open() && s.bytes <= maxAheadBytes && order.Before(&s.watermark, &m.config.End) {
			waiting = append(waiting, entrant{order.rank(s.watermark.Time), int32(i)})
		}
	}
	m.ahead.waiting = waiting
	// The front shard stays ahead of those with the same watermark.
	turn := func(e *entrant) int { return (int(e.stream) - front + len(m.streams)) % len(m.streams) }
	return rank.Sorted(waiting, func(a, b *entrant) int {
		if a.rank != b.rank {
			return cmp.Compare(a.rank, b.rank)
		}
		byKey := m.streams[a.stream].watermark.Compare(m.streams[b.stream].watermark)
		if order == Descending {
			byKey = -byKey
		}
		return cmp.Or(byKey, turn(a)-turn(b))
	})
}

// issueAhead gives a stream its next grant, but for the Horizon, if the budget has room.
func (m *Merge) issueAhead(s *stream, blocking bool) bool {
	a := &m.ahead
	least := frameBytes(a.budget/leastPart/len(m.streams), a.budget)
	want := max(least, 2*a.usualBytes)
	if s.nextBytes > 0 {
		want = max(want, s.gaveBytes*3/2)
	}
	g := Grant{
		Start: s.watermark, End: m.config.End, Lines: maxWindowLines, Likely: true,
		Bytes: max(frameBytes(want, a.budget/8), s.nextBytes), LeastBytes: least, Overdraw: blocking && s.nextBytes > 0,
	}
	if s.remote { // Its pace is one frame for each round trip.
		g.Bytes, g.LeastBytes = max(frameBytes(maxFrameBytes, a.budget/4), s.nextBytes), 0
	}
	// A shard that has had no line out lately may have none for long, and must not take the memory of those that do.
	room := a.budget
	if s.emittedAt == 0 || a.emittedBytes-s.emittedAt > int64(a.budget/4) {
		room = a.budget / 8 * 7
	}
	if !blocking && m.held+g.Bytes > room {
		return false
	}
	return m.reserve(s, g, blocking)
}
