package search

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// counter gathers one count. Every number that it returns is exact.
//
// It asks a shard again for two reasons, and replaces that shard's reply. A
// diverted batch may lie on two shards: see count_diverted.go. A shard whose
// values outgrew its credit takes part in a second pass: it gives them all if
// there is room, and otherwise its counts of the values that lead so far.
// Neither waits for a slow shard.
type counter struct {
	call    *Call
	group   *Group
	part    int
	request msg.Count
	limits  CountLimits
	shards  []countShard
	// dictionary is nil unless counts may be packed.
	dictionary *dictionaryUse
	// heard counts the shards that have replied.
	heard int
	// held is the bytes taken from the pool for replies to come, and forced those by which replies passed that.
	held, forced int
	// known has the diverted batches that earlier counts met, and diverted those that stand-ins counted apart.
	known     *knownDiversions
	diverted  map[line.BatchID]*divertedBatch
	conflicts []conflict
	// dated is the question for the shards that are diverting.
	dated msg.DatedBatches

	// undercount is how short the first replies may have been for any one value.
	undercount uint64
	// planned is set once the second pass has begun, and settled once no more is asked.
	planned, settled bool
	// restarts counts the times that it has started over.
	restarts int
	// only, if set, is the values of the second pass. No other has over unlisted lines.
	only     []string
	unlisted uint64

	err   error
	cells []msg.Cell // scratch space
	large bool       // it has a permit for one of the large tallies
}

// countShard is one shard's part in a count.
type countShard struct {
	reply *msg.Counts // the latest
	// diverted is from its first reply, or the first without folding. A batch that turns up only later was not saved when the count began.
	diverted []msg.DivertedCounts
	// holds lists the newly met diverted batches whose home it is. It owes a verdict on them.
	holds []line.BatchRef
	// mustUnfold is set by a conflict.
	mustUnfold bool
	// lacksLists counts the replies in which a replica has said that it does.
	lacksLists int
	// diverting and youngLists are set by askForDated and sendYoungLists.
	diverting, youngLists bool
	// asked is its latest question, and answered that of reply.
	asked, answered countQuestion
	// late says that some of its diverted batches had to be left out.
	late bool
	// overflowed says that it had too many to count apart, and gave no counts.
	overflowed bool
	// named is the batches that it then gave. omitted are those that it is told to leave out, after an earlier try.
	named   []msg.DivertedCounts
	omitted []line.BatchRef
}

// countQuestion is what differs between a count's requests.
type countQuestion struct {
	holds, lackedLists int
	secondPass, fold   bool
}

func (g *Group) newCounter(request msg.Count, limits CountLimits) *counter {
	m := g.call.service.cluster.Map()
	request.Strays = m.StraysToCount()
	g.call.service.diversions.follow(m, &request.Strays, request.From-request.Compare)
	n := &counter{
		call: g.call, group: g, request: request, limits: limits, held: limits.prepaid,
		shards: make([]countShard, g.call.Shards), diverted: map[line.BatchID]*divertedBatch{},
		known: g.call.service.diversions.known(fanout.Now()),
	}
	if limits.Packed {
		g.call.service.dictionaries.large.Store(m.ClusterVersion >= shardmap.VersionLargeDictionaries)
		n.dictionary = g.call.service.dictionaries.open(request.By, len(n.shards), m.DeleteCount(), fanout.Now())
	}
	n.part = g.add(n)
	g.counters = append(g.counters, n)
	n.askAboutUnpublished()
	n.askForDated(m, fanout.Now())
	n.sendYoungLists(fanout.Now())
	for i := range n.shards {
		n.askIfOwed(line.ShardID(i))
	}
	return n
}

// isCutShort reports whether a shard's reply lacks values that the count needs.
func (n *counter) isCutShort(s *countShard) bool {
	return s.reply != nil && s.reply.MaxUndercount > 0 && (!s.answered.secondPass || n.only == nil)
}

// owes reports whether a shard's reply is absent, or will not do.
func (n *counter) owes(s *countShard) bool {
	unresolved := s.answered.holds < len(s.holds) || s.answered.fold && s.mustUnfold
	return s.reply == nil || s.late || unresolved && !n.settled || n.isCutShort(s) && (n.planned || n.settled)
}

// askIfOwed also brings up to date a question that is still waiting for its round.
func (n *counter) askIfOwed(shard line.ShardID) {
	s := &n.shards[shard]
	if !n.settled && !s.overflowed && n.owes(s) && !n.group.isOpen(n.part, shard) {
		s.asked = countQuestion{holds: len(s.holds), secondPass: n.planned, fold: !s.mustUnfold, lackedLists: s.lacksLists}
		n.group.want(n.part, shard)
	}
}

func (n *counter) Request(shard line.ShardID) msg.Request {
	s, r := &n.shards[shard], &n.request
	r.Holds, r.Only, r.Bytes = s.holds[:s.asked.holds], nil, math.MaxInt32
	r.Known, r.Fold, r.Omit = n.diversionsFor(shard), s.asked.fold, s.omitted
	r.Strays.Shard, r.Dated = shard, msg.DatedBatches{}
	if s.diverting {
		r.Dated = n.dated
	}
	switch {
	case s.asked.secondPass:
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
	case s.asked.secondPass && !s.answered.secondPass:
		return critpath.Values
	case s.reply != nil || s.lacksLists > 0 || len(s.omitted) > 0:
		return critpath.Diverted
	}
	return ""
}

func (n *counter) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Counts)
	if !ok {
		return fmt.Errorf("a count was answered with a %T", reply)
	}
	s := &n.shards[shard]
	switch m.Outcome {
	case msg.Counted, msg.TooManySteps, msg.TooLarge, msg.ManyCells: // refusalIn reports those, if this is still the shard's reply by then.
	case msg.LacksLists:
		s.lacksLists++
		n.askIfOwed(shard)
		return nil
	case msg.ManyDiverted:
		n.noteOverflow(shard, m.Diverted)
		return nil
	default:
		return fmt.Errorf("a count had the unknown outcome %d", m.Outcome)
	}
	size, largest, err := n.check(shard, m)
	if err != nil {
		return fmt.Errorf("the replica's counts cannot be read: %w", err)
	}
	n.call.Fanout.Received(shard, 0, size)
	if err := n.charge(size); err != nil {
		n.group.refusal = err
		return err
	}
	first, unfolded := s.reply == nil, s.answered.fold && !s.asked.fold
	s.reply, s.answered = m, s.asked
	if first {
		n.heard++
	}
	if first || unfolded {
		s.diverted = m.Diverted
		n.noteDiverted(shard, m.Diverted)
	}
	n.noteHeld(shard, m)
	if !s.answered.secondPass || n.only == nil {
		n.dictionary.note(shard, m, &n.cells)
	}
	if !s.answered.secondPass {
		n.undercount += m.MaxUndercount
		if n.only != nil { // The leaders were chosen without this reply.
			n.unlisted += largest + m.MaxUndercount
		}
	} else if n.only == nil && m.MaxUndercount > 0 {
		// Values can grow between the passes. The counts would then be short.
		return errors.New("the shard's values outgrew their credit")
	}
	n.settleByDated(shard)
	n.askIfOwed(shard)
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
	if !allBelow(m.Held, n.shards[shard].asked.holds) || !allBelow(m.HeldAway, len(n.known.of(shard).Away)) {
		return 0, 0, errors.New("they name a batch that was not asked about")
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

func allBelow(indexes []int, length int) bool {
	return !slices.ContainsFunc(indexes, func(i int) bool { return i < 0 || i >= length })
}

func (n *counter) Excluded(line.ShardID) {}

// advance begins the second pass if that is due, and returns when to look again. The pass
// waits for every first reply, but once a quarter of the time has gone, for only half of them.
func (n *counter) advance() (next scatter.Time) {
	budget := n.call.Budget
	if n.planned || n.settled || n.undercount == 0 || n.limits.onePass {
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
	n.err = n.planSecondPass()
	for i := 0; i < len(n.shards) && n.err == nil; i++ {
		n.askIfOwed(line.ShardID(i))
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
		if reply := n.shards[i].reply; reply != nil && reply.MaxUndercount > 0 {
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
		switch s := &n.shards[i]; {
		case len(s.diverted) > 0 || s.reply != nil && !s.reply.WholeRows:
			return 0
		case s.reply != nil:
			least = min(least, s.reply.MaxUndercount)
		}
	}
	return least
}

// settle does what the replies so far allow, and reports whether it is now settled which of them count.
func (n *counter) settle() bool {
	for !n.settled && n.group.owed[n.part] == 0 {
		if n.advance(); n.group.owed[n.part] > 0 {
			break
		}
		if n.restarts+1 < maxCountTries && n.startOver() {
			continue
		}
		n.settled = true
		n.settleDiverted()
		n.dictionary.learn()
	}
	return n.settled
}

// missing says why a shard did not answer, or is "" if it did.
func (n *counter) missing(shard line.ShardID) string {
	if n.shards[shard].overflowed {
		return reasonManyDiverted
	}
	if n.owes(&n.shards[shard]) {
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
		_, err = t.add(n.dictionary.sum(n.shards, t.has, largest))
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
