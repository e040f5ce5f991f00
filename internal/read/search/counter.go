package search

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// counter gathers one count. Every number that it returns is exact.
//
// It asks a shard again for two reasons, and replaces that shard's reply. Its
// ledger may need to know who holds a diverted batch. A shard whose
// values outgrew its credit takes part in a second pass: it gives them all if
// there is room, and otherwise its counts of the values that lead so far.
// Neither waits for a slow shard.
type counter struct {
	call    *Call
	group   *Group
	part    int
	request msg.Count
	limits  CountLimits
	// ledger keeps the replies.
	ledger *diverted.Ledger
	shards []countShard
	// dictionary is nil unless counts may be packed.
	dictionary *dictionaryUse
	// heard counts the shards that have replied.
	heard int
	// held is the bytes taken from the pool for replies to come, and forced those by which replies passed that.
	held, forced int

	// undercount is how short the first replies may have been for any one value.
	undercount uint64
	// planned is set once the second pass has begun.
	planned bool
	// only, if set, is the values of the second pass. No other has over unlisted lines.
	only     []string
	unlisted uint64

	err   error
	cells []msg.Cell // scratch space
	large bool       // it has a permit for one of the large tallies
}

// countShard says whether a shard's latest question, and that of its reply, are of the second pass.
type countShard struct{ askedSecond, answeredSecond bool }

const reasonManyDiverted = "the shard has too many values in diverted batches to count them in time: ask again, or narrow the time range"

func (g *Group) newCounter(request msg.Count, limits CountLimits) *counter {
	c, m := g.call, g.call.service.cluster.Map()
	n := &counter{call: c, group: g, request: request, limits: limits, held: limits.prepaid, shards: make([]countShard, c.Shards)}
	config := diverted.Config{Map: m, Shards: c.Shards, Request: &n.request, WallClock: c.service.Now(), Halfway: c.Budget.Arrival + c.Budget.Timeout/2}
	n.ledger = c.service.diversions.Open(config, fanout.Now())
	if limits.Packed {
		c.service.dictionaries.large.Store(m.ClusterVersion >= shardmap.VersionLargeDictionaries)
		n.dictionary = c.service.dictionaries.open(request.By, len(n.shards), m.DeleteCount(), fanout.Now())
	}
	n.part = g.add(n)
	g.counters = append(g.counters, n)
	n.askAll()
	return n
}

// isNarrowed reports whether a shard's reply has only the values of the second pass.
func (n *counter) isNarrowed(shard line.ShardID) bool {
	return n.shards[shard].answeredSecond && n.only != nil
}

// isCutShort reports whether a shard's reply lacks values that the count needs.
func (n *counter) isCutShort(shard line.ShardID) bool {
	reply := n.ledger.Reply(shard)
	return reply != nil && reply.MaxUndercount > 0 && !n.isNarrowed(shard)
}

// owes reports whether a shard's reply is absent, or will not do.
func (n *counter) owes(shard line.ShardID) bool {
	return n.ledger.Owes(shard) || n.isCutShort(shard) && (n.planned || n.ledger.Settled())
}

func (n *counter) askAll() {
	for i := range n.shards {
		n.askIfOwed(line.ShardID(i))
	}
}

// askIfOwed also brings up to date a question that is still waiting for its round.
func (n *counter) askIfOwed(shard line.ShardID) {
	if !n.ledger.Settled() && !n.ledger.Overflowed(shard) && n.owes(shard) && !n.group.isOpen(n.part, shard) {
		n.ledger.Ask(shard)
		n.shards[shard].askedSecond = n.planned
		n.group.want(n.part, shard)
	}
}

func (n *counter) Request(shard line.ShardID) msg.Request {
	r := &n.request
	n.ledger.Fill(shard, r)
	r.Only, r.Bytes = nil, math.MaxInt32
	switch {
	case n.shards[shard].askedSecond:
		r.Only = n.only
	case r.By != "":
		r.Bytes = n.limits.firstBytes(len(n.shards))
	}
	r.Dictionary = msg.Dictionary{}
	if r.Only == nil {
		r.Dictionary = n.dictionary.request(shard)
	}
	return r
}

func (n *counter) Reason(shard line.ShardID) critpath.Reason {
	switch s := &n.shards[shard]; {
	case s.askedSecond && !s.answeredSecond:
		return critpath.Values
	case n.ledger.AsksAgain(shard):
		return critpath.Diverted
	}
	return ""
}

func (n *counter) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Counts)
	if !ok {
		return fmt.Errorf("a count was answered with a %T", reply)
	}
	switch m.Outcome {
	case msg.Counted, msg.TooManySteps, msg.TooLarge, msg.ManyCells: // refusalIn reports those, if this is still the shard's reply by then.
		if err := n.accept(shard, m); err != nil {
			return err
		}
	case msg.LacksLists, msg.ManyDiverted:
	default:
		return fmt.Errorf("a count had the unknown outcome %d", m.Outcome)
	}
	for _, concerned := range n.ledger.Add(shard, m, fanout.Now()) {
		n.askIfOwed(concerned)
	}
	return nil
}

// accept checks a reply's counts, has the pool count them, and notes how short they may be.
func (n *counter) accept(shard line.ShardID, m *msg.Counts) error {
	size, largest, err := n.check(shard, m)
	if err != nil {
		return fmt.Errorf("the replica's counts cannot be read: %w", err)
	}
	n.call.Fanout.Received(shard, 0, size)
	if err := n.charge(size); err != nil {
		n.group.refusal = err
		return err
	}
	s := &n.shards[shard]
	s.answeredSecond = s.askedSecond
	if n.ledger.Reply(shard) == nil {
		n.heard++
	}
	if !n.isNarrowed(shard) {
		n.dictionary.note(shard, m, &n.cells)
	}
	if !s.answeredSecond {
		n.undercount += m.MaxUndercount
		if n.only != nil { // The leaders were chosen without this reply.
			n.unlisted += largest + m.MaxUndercount
		}
	} else if n.only == nil && m.MaxUndercount > 0 {
		// Values can grow between the passes. The counts would then be short.
		return errors.New("the shard's values outgrew their credit")
	}
	return nil
}

// maxUncreditedBytes bounds what a count's replies may bring beyond their credit. Each has at least one value or line, and all of its diverted batches.
const maxUncreditedBytes = 384 << 20

var errLongValues = fmt.Errorf("the shards' replies take over %d MiB: narrow the query, or leave out its longest values", maxUncreditedBytes>>20)

// charge has the pool count a reply. What passes the credit, and what the call was admitted with, needs room like any other memory.
func (n *counter) charge(size int) error {
	permit, excess := n.call.permit, max(size-n.held, 0)
	switch {
	case n.forced+excess <= max(permit.search.LeastBytes, firstCountBytes)+reserveAtOnce:
		permit.Force(excess)
	case n.forced+excess > maxUncreditedBytes:
		return errLongValues
	case !permit.takeOrOverdraw(excess):
		return ErrBusy
	}
	n.held, n.forced = n.held+excess-size, n.forced+excess
	return nil
}

// check refuses a reply that could not be summed, so that its shard alone goes missing.
// It returns the size of the reply's tables, and the most lines that they can give one value.
func (n *counter) check(shard line.ShardID, m *msg.Counts) (size int, largest uint64, err error) {
	if err := n.ledger.Check(shard, m); err != nil {
		return 0, 0, err
	}
	largest, err = m.Table.Largest(&n.cells)
	size = len(m.Table) + len(m.States)
	for i := 0; i < len(m.Diverted) && err == nil; i++ {
		var most uint64
		most, err = m.Diverted[i].Table.Largest(&n.cells)
		size += len(m.Diverted[i].Table) + len(m.Diverted[i].States)
		largest += most
	}
	packed, packedErr := m.Packed.Check(n.dictionary.places())
	return size + len(m.Packed), largest + packed, errors.Join(err, packedErr)
}

func (n *counter) Excluded(shard line.ShardID) { n.ledger.Exclude(shard) }

// advance begins the second pass if that is due, and returns when to look again. The pass
// waits for every first reply, but once a quarter of the time has gone, for only half of them.
func (n *counter) advance() (next scatter.Time) {
	budget := n.call.Budget
	if n.planned || n.ledger.Settled() || n.undercount == 0 || n.limits.onePass {
		return budget.Deadline()
	}
	if owed := n.group.owed[n.part]; owed > 0 {
		impatient := budget.Arrival + budget.Timeout/4
		if fanout.Now() < impatient {
			return impatient
		}
		if n.heard < owed {
			return budget.Deadline()
		}
	}
	n.planned = true
	if n.err = n.planSecondPass(); n.err == nil {
		n.askAll()
	}
	return budget.Deadline()
}

// planSecondPass takes memory for all values, or else chooses those to count.
func (n *counter) planSecondPass() (err error) {
	defer n.shrink()
	if n.limits.leaders != nil {
		n.only, err = n.limits.leaders(n)
		return err
	}
	need, possible := 0, true
	for i := range n.shards {
		if reply := n.ledger.Reply(line.ShardID(i)); reply != nil && reply.MaxUndercount > 0 {
			need += max(reply.NeedBytes, len(reply.Table))
			possible = possible && reply.NeedBytes > 0
		}
	}
	need += need / n.heard * (len(n.shards) - n.heard)
	first, err := n.tally(msg.MaxDictionaryValues)
	if err != nil {
		return err
	}
	worthwhile := n.limits.Values > shortList || first.values.Len() <= manyValues
	if possible && worthwhile && need <= n.limits.SecondBytes && n.call.permit.Take(need) {
		n.held = need
		return nil
	}
	n.only, n.unlisted, err = first.leaders(max(n.limits.Candidates, 1), n.takeForLeaders()/len(n.shards))
	n.unlisted = max(n.unlisted+n.undercount-n.leastUndercount(), n.undercount)
	return err
}

// takeForLeaders takes what memory the pool can spare for the second pass, whose requests list the leading values.
func (n *counter) takeForLeaders() int {
	bytes := min(secondCountBytes, maxLeaderBytes*len(n.shards))
	for ; bytes > maxLeaderBytes; bytes /= 2 {
		if n.call.permit.Take(bytes) {
			n.held += bytes
			break
		}
	}
	return bytes
}

// leastUndercount returns how much of the undercount surely does not apply to a value that some shard has listed.
func (n *counter) leastUndercount() uint64 {
	least := n.undercount
	for i := range n.shards {
		switch reply := n.ledger.Reply(line.ShardID(i)); {
		case n.ledger.HasApart(line.ShardID(i)) || reply != nil && !reply.WholeRows:
			return 0
		case reply != nil:
			least = min(least, reply.MaxUndercount)
		}
	}
	return least
}

// settle does what the replies so far allow, and reports whether it is now settled which of them count.
func (n *counter) settle() bool {
	for !n.ledger.Settled() && n.group.owed[n.part] == 0 {
		switch n.advance(); {
		case n.group.owed[n.part] > 0:
		case n.ledger.StartOver(fanout.Now()):
			clear(n.shards)
			n.heard, n.undercount, n.planned, n.only, n.unlisted, n.err = 0, 0, false, nil, 0, nil
			n.askAll()
		default:
			n.ledger.Settle()
			n.ledger.SettleShort(n.isCutShort)
			n.dictionary.learn()
		}
	}
	return n.ledger.Settled()
}

// missing says why a shard did not answer, or is "" if it did.
func (n *counter) missing(shard line.ShardID) string {
	if n.ledger.Overflowed(shard) {
		return reasonManyDiverted
	}
	if n.owes(shard) {
		return n.call.Fanout.Unfinished(shard)
	}
	return ""
}

// grow waits for a permit for one of the large tallies, for as long as the deadline allows.
func (n *counter) grow() error {
	permits := n.call.service.largeTallies
	select {
	case permits <- struct{}{}:
	default:
		select {
		case permits <- struct{}{}:
		case <-n.call.ctx.Done():
			return n.call.ctx.Err()
		case <-time.After(n.call.Budget.Stop() - fanout.Now()):
			if len(n.group.scanners)+len(n.group.ended) == 0 {
				return ErrBusy
			}
			n.call.gaveUp = true // The lines have been sent, so it is too late to refuse.
			return errOverdue
		}
	}
	n.large = true
	return nil
}

func (n *counter) shrink() {
	if n.large {
		n.large = false
		<-n.call.service.largeTallies
	}
}

// tally sums the latest replies, with each diverted batch once. It may leave out values that are not among so many of the largest.
func (n *counter) tally(largest int) (*tally, error) {
	t := newTally(n.only, n.grow, n.call.overdue)
	t.expectSteps(n.request.From, n.request.To, n.request.Step)
	err := n.eachPart(func(part countPart) error {
		lines, err := t.add(part.table)
		if part.reply != nil { // Its table may have been cut.
			lines = part.reply.Total
		}
		t.total += lines
		return err
	})
	if err == nil {
		_, err = t.add(n.dictionary.sum(n.ledger.Reply, t.has, largest))
	}
	if err != nil {
		return nil, err
	}
	t.finish()
	if t.width(absentSeries) > msg.MaxCountSteps {
		return nil, errTooManySteps
	}
	return t, nil
}
