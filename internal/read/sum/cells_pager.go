package sum

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/diverted"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// A later page's credit lies between leastPageBytes and maxPageBytes.
	leastPageBytes, maxPageBytes = 256 << 10, 1 << 20
	// The pagers that need later pages share half of the pool, and each gets between leastPagerBytes and maxPagerBytes.
	// A quarter of that is credit, and the rest is for the table.
	leastPagerBytes, maxPagerBytes = 4 << 20, 48 << 20
)

// pager is the gathering of a pass whose cells come in pages. It is the fanout.Asker for later pages.
type pager struct {
	*pass
	call   *Call
	rounds Rounds
	part   int
	turn   *sumTurn
	// firsts gathers the first pages. Until it has settled, none is merged before mergeFrom.
	firsts    *counter
	mergeFrom scatter.Time
	// stopAt, if set, is when the sum must be given up, so that there is time to answer without the rest.
	stopAt scatter.Time
	shards []pagedShard
	// table has the range at hand, and arrived the pages that are yet to be merged into it.
	table   *agg.Table
	arrived []shardCells
	census  []agg.Census
	leaders agg.Leaders
	memory  reservation
	// largeBytes is how far large cells take the pages that have been asked for, and not yet merged, past their credit. largeMemory covers that.
	largeBytes  int
	largeMemory reservation
	// sharing is set once the pager counts among the gateway's pagers.
	sharing bool
	// mustStartOver is set by a page that disagrees with its shard's first. In the lastTry that shard is excluded instead.
	mustStartOver, lastTry bool
	// ranges counts those that are done, and bestSpeed is that of the quickest, in hashes a nanosecond.
	ranges    int
	bestSpeed float64
	// rangeBegan is when the range at hand did. lacksGroups is set if the later ranges are given up.
	rangeBegan  scatter.Time
	lacksGroups bool
}

// pagedShard is one shard's part in a pager.
type pagedShard struct {
	// first is its first page, once that has been merged. request then asks for later ones.
	first   *msg.Counts
	request *msg.Count
	// joined says that the first page is in the range at hand. The table then has all the shard's cells before next, or will once they are merged.
	joined bool
	next   agg.Place
	// nextBytes is the size of the cell at next, if that is large. askedBytes is the awaited page's part of largeBytes.
	nextBytes, askedBytes int
	// short says that a range lacks some of its cells.
	short bool
}

type shardCells struct {
	shard line.ShardID
	cells []byte
	// largeBytes is the page's part of the pager's.
	largeBytes int
}

// shareBytes is the memory that the pager may use now.
func (p *pager) shareBytes() int {
	g := p.call.Gateway
	most := cmp.Or(g.config.PagerBytes, maxPagerBytes)
	if !p.sharing || p.onePage {
		return min(leastPagerBytes, most)
	}
	return min(max(g.config.MemoryBytes/2/g.Pagers(), leastPagerBytes), most)
}

func (p *pager) tableBytes() int { return p.shareBytes() / 4 * 3 }

func (p *pager) beginSharing() {
	if !p.sharing {
		p.sharing = true
		p.call.Gateway.pagers.Add(1)
	}
}

// sumRange is the step that fills the table with the cells of every shard that answers.
func (p *pager) sumRange() (until scatter.Time, done bool, err error) {
	c := p.call
	if err := p.mergeSome(); err != nil {
		return 0, false, err
	}
	until = p.spareLaterRanges()
	if !p.firsts.settle() && p.firsts.ledger.StartedOver() { // What the new first pages say will serve the next try too.
		return c.Budget.Deadline(), false, nil
	}
	if err := p.joinFirstPages(); err != nil {
		return 0, false, err
	}
	queued := p.turn.wanted && !p.turn.take()
	if !queued {
		if err := p.ask(); err != nil {
			return 0, false, err
		}
	}
	switch now, idle := fanout.Now(), p.firsts.ledger.Settled() && p.rounds.Owed(p.part) == 0; {
	case p.stopAt != 0 && now >= p.stopAt:
		return 0, false, ErrOverdue
	case len(p.arrived) > 0:
		until = min(until, now)
	case idle && queued:
		// A sum that starts must have the time to end.
		if err := p.turn.await(p.rounds, c.Budget.Arrival+c.Budget.Timeout/2); err != nil {
			return 0, false, err
		}
		return p.sumRange()
	case idle:
		return 0, true, p.endRange()
	case !p.firsts.ledger.Settled() && now < p.mergeFrom:
		until = min(until, p.mergeFrom)
	}
	return min(until, cmp.Or(p.stopAt, until)), false, nil
}

// spareLaterRanges gives up on dead shards after a quarter of the timeout, if other ranges wait for this one. It returns when to look again.
func (p *pager) spareLaterRanges() (next scatter.Time) {
	budget := p.call.Budget
	if p.table.To != agg.LastPlace {
		if impatient := budget.Arrival + budget.Timeout/4; fanout.Now() < impatient {
			return impatient
		}
		p.rounds.ExcludeUnreachable()
	}
	return budget.Deadline()
}

// joinFirstPages takes the first pages that are due into the range at hand.
func (p *pager) joinFirstPages() error {
	n, settled, eager := p.firsts, p.firsts.ledger.Settled(), fanout.Now() >= p.mergeFrom
	for i := range p.shards {
		s, reply := &p.shards[i], n.ledger.Reply(line.ShardID(i))
		unresolved := !settled && n.owes(line.ShardID(i))
		switch {
		case p.mustStartOver || s.first != nil && (s.first != reply || unresolved):
			return errStartOver
		case s.joined || reply == nil || unresolved:
			continue
		case reply.Outcome != msg.Counted:
			return refusalIn(reply)
		case !settled && (!eager || reply.Next == agg.LastPlace):
			continue
		}
		s.first, s.joined, s.next = reply, true, p.table.From
		p.leaders.Cutoff.Raise(reply.Cutoff)
		p.turn.wanted = p.turn.wanted || isOfLargeSum(reply)
		s.nextBytes = max(s.nextBytes, reply.NeedBytes)
		if s.next.Before(reply.Next) {
			s.next, p.arrived = reply.Next, append(p.arrived, shardCells{shard: line.ShardID(i), cells: reply.States})
		}
	}
	return nil
}

// ask gives out the credit that is free.
func (p *pager) ask() error {
	for i := range p.shards {
		s, shard := &p.shards[i], line.ShardID(i)
		if !s.joined || !s.next.Before(p.table.To) || p.rounds.Owes(p.part, shard) {
			continue
		}
		p.beginSharing()
		credit := p.shareBytes() - p.tableBytes()
		pageBytes := min(max(credit/p.call.shareOf(shard)/2, leastPageBytes), maxPageBytes)
		if (p.rounds.Owed(p.part)+len(p.arrived))*pageBytes+p.largeBytes >= max(credit, 1) {
			return nil
		}
		s.askedBytes = max(s.nextBytes-pageBytes, 0)
		p.largeBytes += s.askedBytes
		if err := p.largeMemory.grow(p.largeBytes); err != nil {
			return err
		}
		if s.request == nil {
			s.request = new(*p.firsts.Request(shard).(*msg.Count))
		}
		page := &s.request.Page
		page.Later, page.From, page.To, page.Bytes, page.MaxCells = true, s.next, p.table.To, pageBytes, 0
		p.rounds.Want(p.part, shard)
	}
	return nil
}

func (p *pager) Request(shard line.ShardID) msg.Request { return p.shards[shard].request }

func (*pager) Reason(line.ShardID) critpath.Reason { return critpath.Values }

func (p *pager) Excluded(shard line.ShardID) { p.stopAwaiting(&p.shards[shard]) }

func (p *pager) stopAwaiting(s *pagedShard) {
	p.largeBytes, s.askedBytes = p.largeBytes-s.askedBytes, 0
}

func (p *pager) Reply(shard line.ShardID, reply msg.Reply) error {
	s := &p.shards[shard]
	defer p.stopAwaiting(s)
	switch m, ok := reply.(*msg.Counts); {
	case !ok:
		return fmt.Errorf("a count was answered with a %T", reply)
	case m.Outcome == msg.LacksLists:
		s.request.Known = p.firsts.ledger.WholeLists(shard)
	case m.Outcome == msg.TooLarge:
		return errTooLarge
	case m.Outcome != msg.Counted || !diverted.Agree(m, s.first):
		if p.lastTry {
			return errStartOver
		}
		p.mustStartOver = true
	case !s.next.Before(m.Next):
		return errors.New("the replica's page ends where it began")
	default:
		p.rounds.Received(shard, 0, len(m.States))
		s.next, p.arrived = m.Next, append(p.arrived, shardCells{shard, m.States, s.askedBytes})
		s.nextBytes, s.askedBytes = m.NeedBytes, 0
		p.leaders.Cutoff.Raise(m.Cutoff)
		p.census = agg.MergeCensuses(p.census, m.Census)
	}
	return nil
}

// mergeSome merges up to a third of the credit, so that the shards go on working, and the rounds never wait long.
func (p *pager) mergeSome() error {
	pages, most := 0, (p.shareBytes()-p.tableBytes())/3
	for bytes := 0; pages < len(p.arrived) && bytes < most; pages++ {
		bytes += len(p.arrived[pages].cells)
		p.largeBytes -= p.arrived[pages].largeBytes
	}
	err := p.merge(p.arrived[:pages]...)
	p.arrived = slices.Delete(p.arrived, 0, pages)
	return err
}

// merge takes a little of each page in turn. Pages that come together have mostly the same groups
// in the same order, so the part of the table that they need stays in the processor's cache.
func (p *pager) merge(pages ...shardCells) error {
	const turns = 64
	readers := make([]*agg.CellReader, len(pages))
	for i, page := range pages {
		readers[i] = p.plan.NewCellReader(page.cells)
	}
	for left := turns - 1; left >= 0; left-- {
		for i, page := range pages {
			switch err := readers[i].MergeUntil(len(page.cells)*left/turns, p.table, p.prepare); {
			case errors.Is(err, ErrOverdue):
				return err
			case err != nil:
				p.shards[page.shard].short = true
				p.rounds.Exclude("the replica's cells cannot be read: "+err.Error(), page.shard)
			}
		}
		if err := p.fit(); err != nil {
			return err
		}
	}
	return nil
}

// prepare moves a cell to its step of the answer, if there is time left to merge it.
func (p *pager) prepare(cell agg.EncodedCell) (agg.EncodedCell, error) {
	if p.stepOf != nil {
		cell.Step = p.stepOf(cell.Step)
	}
	if p.call.Overdue(ValueWork/4 + len(cell.States)/BytesPerWork) {
		return cell, ErrOverdue
	}
	return cell, nil
}

// fit narrows the range until the table is within its memory, and has the pool charged.
func (p *pager) fit() error {
	if p.table.Bytes() > p.tableBytes() {
		p.beginSharing()
	}
	share, room := p.shareBytes(), p.tableBytes()
	for p.table.Bytes() > room && p.table.NarrowByGroup() {
		p.stopEarly()
	}
	switch bytes := p.table.Bytes(); {
	case bytes > query.MaxHeldBytes:
		return errTooLarge
	case bytes > room: // It has only one group.
		return p.memory.grow(bytes)
	case p.sharing:
		p.memory.force(bytes + share/4)
	}
	return nil
}

// endRange adds the diverted batches, and notes the shards that did not get to the end.
func (p *pager) endRange() error {
	for i := range p.shards {
		s := &p.shards[i]
		s.short = s.short || s.next.Before(p.table.To)
	}
	for holder, d := range p.firsts.ledger.Apart {
		if err := p.merge(shardCells{shard: holder, cells: d.States}); err != nil {
			return err
		}
	}
	return nil
}
