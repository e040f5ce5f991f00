package search

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/sum"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Group lets several questions about one range share a call's rounds. A shard's
// first round carries all of them. After that its lines come first: its other
// questions wait until it owes no more lines, and then go together.
type Group struct {
	call  *Call
	parts []fanout.Asker
	// planners are the parts that ask by the clock, and not only after a reply.
	planners []sum.Planner
	// scanners are the last parts, and scans has their bits. A scanner leaves both once its page has ended.
	scanners []*scanner
	scans    partSet
	// ended holds the scanners that have left, whose open rounds may still be asked again.
	ended []*scanner

	shards []groupShard
	// waiting lists the shards that have a part wanted.
	waiting []line.ShardID
	// owed counts, for each part, the shards that have it wanted or open.
	owed    [maxParts]int
	asks    []line.ShardID
	several msg.Several
	// refusal is why a reply could not be kept. It ends a call that has sent nothing yet. In any other, that shard is missing.
	refusal error
}

// partSet has a bit for each of a Group's parts.
type partSet uint16

const maxParts = 16

// groupShard is what a Group has yet to get from one shard.
type groupShard struct {
	// wanted are the parts to be asked, and open those of the round under way.
	wanted, open partSet
	// putOff are those that its node has left out of a reply, and has yet to answer.
	putOff partSet
	// asked is set by its first round, listed while it is in waiting, and ended once it will answer no more.
	asked, listed, ended bool
}

// NewGroup makes an empty Group the Asker of the call's Fanout.
func (c *Call) NewGroup() *Group {
	g := &Group{call: c, shards: make([]groupShard, c.Sources())}
	c.Fanout.Use(g)
	return g
}

// add takes in a part, and returns its number.
func (g *Group) add(part fanout.Asker) int {
	g.parts = append(g.parts, part)
	if planner, plans := part.(sum.Planner); plans {
		g.planners = append(g.planners, planner)
	}
	for i := range g.shards {
		if g.shards[i].ended {
			part.Excluded(line.ShardID(i))
		}
	}
	return len(g.parts) - 1
}

// AskAll adds a question that each shard is to answer once, and returns its number for Await.
func (g *Group) AskAll(part fanout.Asker) int {
	number := g.add(part)
	for i := range g.shards {
		g.want(number, line.ShardID(i))
	}
	return number
}

// want has a part asked of a shard, in the next round that can take it.
func (g *Group) want(part int, shard line.ShardID) {
	s := &g.shards[shard]
	if s.ended || g.owes(part, shard) {
		return
	}
	s.wanted |= 1 << part
	g.owed[part]++
	if !s.listed {
		s.listed = true
		g.waiting = append(g.waiting, shard)
	}
}

func (g *Group) owes(part int, shard line.ShardID) bool {
	return (g.shards[shard].wanted|g.shards[shard].open)&(1<<part) != 0
}

func (g *Group) isOpen(part int, shard line.ShardID) bool { return g.shards[shard].open&(1<<part) != 0 }

// dispatch starts the rounds that are due.
func (g *Group) dispatch() {
	g.asks = g.asks[:0]
	waiting := g.waiting[:0]
	for _, shard := range g.waiting {
		s := &g.shards[shard]
		if s.open == 0 {
			s.open = g.due(shard)
			s.wanted &^= s.open
			if s.open != 0 {
				s.asked = true
				g.asks = append(g.asks, shard)
			}
		}
		s.listed = s.wanted != 0
		if s.listed {
			waiting = append(waiting, shard)
		}
	}
	g.waiting = waiting
	g.call.Fanout.Ask(g.asks...)
}

// due returns the parts for a shard's next round.
func (g *Group) due(shard line.ShardID) partSet {
	s := &g.shards[shard]
	if !s.asked {
		return s.wanted
	}
	if lines := s.wanted & g.scans; lines != 0 {
		return lines
	}
	for _, scanner := range g.scanners {
		if !scanner.merge.Settled(shard) {
			return 0
		}
	}
	return s.wanted
}

// endScan asks no more for a scanner.
func (g *Group) endScan(s *scanner) {
	g.scanners = slices.DeleteFunc(g.scanners, func(other *scanner) bool { return other == s })
	g.scans &^= 1 << s.part
	g.ended = append(g.ended, s)
	for _, shard := range g.waiting {
		g.shards[shard].wanted &^= 1 << s.part
	}
}

// Close cancels the open rounds, and frees the scanners. It may be called again.
func (g *Group) Close() {
	if g.parts == nil {
		return
	}
	g.call.Fanout.Use(nil)
	for _, s := range slices.Concat(g.scanners, g.ended) {
		s.free()
	}
	g.parts, g.planners, g.scanners, g.ended = nil, nil, nil, nil
}

// wait is Call.Wait, after doing what the parts have due.
func (g *Group) wait(until scatter.Time) error {
	// The first scanner is the one that is being read, which asks for itself.
	for i := 1; i < len(g.scanners); i++ {
		g.scanners[i].ask()
	}
	g.dispatch()
	for _, part := range g.planners {
		until = min(until, part.Advance())
	}
	g.dispatch()
	err := g.call.Wait(until)
	if errors.Is(err, fanout.ErrDeadline) {
		g.abandon()
	}
	if g.refusal != nil && !g.call.out.started {
		return g.refusal
	}
	return err
}

// Await runs the rounds until a part has all its answers, or the deadline comes.
func (g *Group) Await(part int) error {
	for g.owed[part] > 0 {
		err := g.wait(g.call.Budget.Deadline())
		if err != nil && !errors.Is(err, fanout.ErrDeadline) {
			return err
		}
	}
	return nil
}

// abandon notes that no more answers will come.
func (g *Group) abandon() {
	for i := range g.shards {
		g.shards[i] = groupShard{ended: true}
	}
	g.owed = [maxParts]int{}
}

// Request implements fanout.Asker.
func (g *Group) Request(shard line.ShardID) msg.Request {
	parts := g.several.Parts[:0]
	for open := g.shards[shard].open; open != 0; open &= open - 1 {
		parts = append(parts, g.parts[open.first()].Request(shard))
	}
	g.several.Parts = parts
	if len(parts) == 1 {
		return parts[0]
	}
	for _, part := range parts {
		*part.Asking() = msg.Ask{}
	}
	diverted.AskOnce(parts)
	return &g.several
}

func (s partSet) first() int { return bits.TrailingZeros16(uint16(s)) }

// Reason implements fanout.Explainer. Of several parts, the first speaks for the round.
func (g *Group) Reason(shard line.ShardID) critpath.Reason {
	s := &g.shards[shard]
	if s.open&s.putOff != 0 {
		return critpath.PutOff
	}
	if part, ok := g.parts[s.open.first()].(fanout.Explainer); ok {
		return part.Reason(shard)
	}
	return ""
}

// Reply implements fanout.Asker.
func (g *Group) Reply(shard line.ShardID, reply msg.Reply) error {
	s := &g.shards[shard]
	replies := []msg.Reply{reply}
	if several, ok := reply.(*msg.SeveralReplies); ok {
		replies = several.Parts
	}
	asked := bits.OnesCount16(uint16(s.open))
	if len(replies) != asked {
		return fmt.Errorf("%d questions got %d answers", asked, len(replies))
	}
	diverted.ShareAnswers(replies)
	for _, reply := range replies {
		part := s.open.first()
		s.open &^= 1 << part
		g.owed[part]--
		if _, putOff := reply.(*msg.ReadRefused); putOff {
			s.putOff |= 1 << part
			g.want(part, shard)
			continue
		}
		s.putOff &^= 1 << part
		if err := g.parts[part].Reply(shard, reply); err != nil {
			return err
		}
	}
	return nil
}

// Excluded implements fanout.Asker.
func (g *Group) Excluded(shard line.ShardID) {
	s := &g.shards[shard]
	for owed := s.wanted | s.open; owed != 0; owed &= owed - 1 {
		g.owed[owed.first()]--
	}
	s.wanted, s.open, s.ended = 0, 0, true
	for _, part := range g.parts {
		part.Excluded(shard)
	}
}
