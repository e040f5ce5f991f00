package sum

import (
	"errors"
	"fmt"
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/admit"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// counter gathers one reply from each shard, and keeps them whole. Every number in them is exact.
//
// It asks a shard again for two reasons, and then replaces that shard's reply. The ledger may need to know who
// holds a diverted batch. Or the shard's values outgrew its credit, and it is recounted: it gives them all if
// there is room, and otherwise its counts of the values that lead so far. Neither reason waits for a slow shard.
type counter struct {
	call    *Call
	rounds  Rounds
	part    int
	request msg.Count
	limits  Limits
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
	// planned is set once the recount has begun.
	planned bool
	// only, if set, is the values of the recount. No other has over unlisted lines.
	only     []string
	unlisted uint64

	err   error
	cells []msg.Cell // scratch space
	// large is a turn among the large tallies.
	large turn
}

// countShard says whether a shard's latest question, and that of its reply, are of the recount.
type countShard struct{ askedRecount, answeredRecount bool }

const reasonManyDiverted = "the shard has too many values in diverted batches to count them in time: ask again, or narrow the time range"

func (c *Call) newCounter(rounds Rounds, request msg.Count, limits Limits) *counter {
	g, m := c.Gateway, c.Gateway.config.Map()
	n := &counter{call: c, rounds: rounds, large: turn{of: g.largeTallies}, request: request, limits: limits, held: limits.prepaid, shards: make([]countShard, c.Sources)}
	config := diverted.Config{Map: m, Shards: c.Sources - c.Remotes, Remotes: c.Remotes, Request: &n.request, Halfway: c.Budget.Arrival + c.Budget.Timeout/2}
	n.ledger = g.Diversions.Open(config, fanout.Now())
	if limits.Packed && config.Shards > 0 {
		g.dictionaries.large.Store(m.ClusterVersion >= shardmap.VersionLargeDictionaries)
		n.dictionary = g.dictionaries.open(request.By, config.Shards, m.DeleteCount(), fanout.Now())
	}
	n.planned, n.only = limits.only != nil, limits.only
	n.part = rounds.Add(n)
	n.askAll()
	return n
}

// isNarrowed reports whether a shard's reply has only the values of the recount.
func (n *counter) isNarrowed(shard line.ShardID) bool {
	return n.shards[shard].answeredRecount && n.only != nil
}

// isCutShort reports whether a shard's reply lacks values that the count needs.
func (n *counter) isCutShort(shard line.ShardID) bool {
	reply := n.ledger.Reply(shard)
	return reply != nil && reply.MaxUndercount > 0 && !n.isNarrowed(shard) && !n.limits.takesCut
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
	if !n.ledger.Settled() && !n.ledger.Overflowed(shard) && n.owes(shard) && !n.rounds.IsOpen(n.part, shard) {
		n.ledger.Ask(shard)
		n.shards[shard].askedRecount = n.planned
		n.rounds.Want(n.part, shard)
	}
}

func (n *counter) Request(shard line.ShardID) msg.Request {
	r := &n.request
	n.ledger.Fill(shard, r)
	r.Only, r.Bytes = nil, math.MaxInt32
	switch {
	case n.shards[shard].askedRecount:
		r.Only = n.only
	case r.By != "":
		r.Bytes = n.limits.firstBytes(n.call.shareOf(shard))
	}
	r.Dictionary = msg.Dictionary{}
	if r.Only == nil {
		r.Dictionary = n.dictionaryOf(shard).request(shard)
	}
	if n.limits.paged {
		r.Page.Bytes = min(firstCountBytes/n.call.shareOf(shard), maxPageBytes)
	}
	if n.limits.remotePlan != "" && n.call.isRemote(shard) {
		r = new(*r)
		r.Plan = n.limits.remotePlan
	}
	return r
}

// dictionaryOf returns nil for a remote, which spells every value.
func (n *counter) dictionaryOf(source line.ShardID) *dictionaryUse {
	if n.call.isRemote(source) {
		return nil
	}
	return n.dictionary
}

func (n *counter) Reason(shard line.ShardID) critpath.Reason {
	switch s := &n.shards[shard]; {
	case s.askedRecount && !s.answeredRecount:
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
		if n.call.isRemote(shard) {
			return errors.New("the cluster has not settled its own diverted batches")
		}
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
	n.rounds.Received(shard, 0, size)
	if err := n.charge(size); err != nil {
		n.rounds.Refuse(err)
		return err
	}
	s := &n.shards[shard]
	s.answeredRecount = s.askedRecount
	if n.ledger.Reply(shard) == nil {
		n.heard++
	}
	if !n.isNarrowed(shard) {
		n.dictionaryOf(shard).note(shard, m, &n.cells)
	}
	if !s.answeredRecount {
		n.undercount += m.MaxUndercount
		if n.only != nil { // The leaders were chosen without this reply.
			n.unlisted += largest + m.MaxUndercount
		}
	} else if n.only == nil && m.MaxUndercount > 0 {
		// Values can grow before the recount. The counts would then be short.
		return errors.New("the shard's values outgrew their credit")
	}
	return nil
}

// maxUncreditedBytes bounds what a count's replies may bring beyond their credit. Each has at least one value or line, and all of its diverted batches.
const maxUncreditedBytes = 384 << 20

var errLongValues = fmt.Errorf("the shards' replies take over %d MiB: narrow the query, or leave out its longest values", maxUncreditedBytes>>20)

// charge has the pool count a reply. What passes the credit, and what the call was admitted with, needs room like any other memory.
func (n *counter) charge(size int) error {
	c, excess := n.call, max(size-n.held, 0)
	switch {
	case n.forced+excess <= max(c.AdmittedBytes(), firstCountBytes)+reserveAtOnce:
		c.Force(excess)
	case n.forced+excess > maxUncreditedBytes:
		return errLongValues
	case !c.Overdraw(excess):
		return admit.ErrBusy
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
	packed, packedErr := m.Packed.Check(n.dictionaryOf(shard).places())
	return size + len(m.Packed), largest + packed, errors.Join(err, packedErr)
}

func (n *counter) Excluded(shard line.ShardID) { n.ledger.Exclude(shard) }

// settle does what the replies so far allow, and reports whether it is now settled which of them count.
func (n *counter) settle() bool {
	for !n.ledger.Settled() && n.rounds.Owed(n.part) == 0 {
		n.Advance()
		switch {
		case n.rounds.Owed(n.part) > 0:
		case n.ledger.StartOver(fanout.Now()):
			clear(n.shards)
			n.heard, n.undercount, n.planned, n.only, n.unlisted, n.err = 0, 0, n.limits.only != nil, n.limits.only, 0, nil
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
		return n.rounds.Unfinished(shard)
	}
	return ""
}

// grow waits for a turn among the large tallies, for as long as the deadline allows.
func (n *counter) grow() error { return n.large.await(n.rounds, n.call.Budget.Stop()) }
