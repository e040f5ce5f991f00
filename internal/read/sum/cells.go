package sum

import (
	"errors"
	"math/rand/v2"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The shards give the cells of a stats stage in pages, in the order of their agg.Places. The gateway merges each page into one
// table as it comes, and drops it. So its memory follows the number of groups, and not that of the shards.
//
// A shard's next page starts where its last one ended, whichever replica gives it, and a round has one answer. So each of its cells is merged once.
//
// If the groups outgrow the table, that gives up those with the last places. Once every shard has passed the end of its range,
// the table's groups are whole. They are handed on, and the next range begins. Nodes keep their cells meanwhile.
//
// The first pages are the replies of a counter, whose ledger settles who counts each diverted batch. A merged page cannot
// be taken back. So the sum starts over if the counter replaces one, or if a later page comes from a replica with other such batches.

// maxPagerTries allows for a sum to meet new diverted batches, then their copies, and a few that come meanwhile.
const maxPagerTries = 4

// newPager asks for the first pages. The pass's request has all but the Page's ticket, range and credit.
func (c *Call) newPager(rounds Rounds, of *pass, try int, turn *sumTurn) *pager {
	request := of.request
	p := &pager{pass: of, call: c, rounds: rounds, turn: turn, shards: make([]pagedShard, c.Sources), lastTry: try == maxPagerTries}
	// The first try takes it that no diverted batch will turn up. The second waits for that, but not for a dead shard.
	switch now := fanout.Now(); try {
	case 1:
		p.mergeFrom = now
	case 2:
		p.mergeFrom = now + (c.Budget.Stop()-now)/4
	default:
		p.mergeFrom = c.Budget.Deadline()
	}
	request.Aggregate = msg.CountStates
	page := &request.Page
	page.Ticket = rand.Uint64()
	if !p.onePage {
		page.To = agg.LastPlace
	}
	p.memory.call, p.largeMemory.call, p.leaders.Leading = c, c, page.Leading
	p.firsts = c.newCounter(rounds, request, Limits{noRecount: true, paged: true})
	p.part = rounds.Add(p)
	p.table, p.rangeBegan = p.plan.NewTable(), fanout.Now()
	p.table.From, p.table.To = page.From, page.To
	p.table.Only, p.table.Partitions = agg.SetOf(page.Only), agg.NewPartitionSet(page.Partitions)
	if p.orElse != nil { // The call must have the time to send its other answer.
		p.stopEarly()
	}
	return p
}

// step hands on each range that is whole, and begins the next.
func (p *pager) step() (until scatter.Time, done bool, err error) {
	for {
		until, done, err = p.sumRange()
		if err == nil && done {
			p.leaders.Add(p.table)
			err = p.cells.add(p.table)
		}
		switch {
		case errors.Is(err, ErrOverdue):
			p.lacksGroups = true
			return 0, true, nil
		case err != nil || !done || p.table.To == agg.LastPlace || p.onePage:
			return until, done, err
		case p.isHopeless(fanout.Now() - p.rangeBegan):
			p.lacksGroups = true
			return 0, true, nil
		}
		p.nextRange()
	}
}

// stopEarly leaves the time to send an answer that lacks the range at hand.
func (p *pager) stopEarly() {
	p.stopAt = p.call.Budget.Stop() - p.call.Budget.Timeout/20
	p.call.StopAt(p.stopAt)
}

// isHopeless reports whether the other ranges would take several times as long as is left, at the best speed so far.
func (p *pager) isHopeless(took scatter.Time) bool {
	const leastRanges, margin = 4, 3
	p.ranges++
	p.bestSpeed = max(p.bestSpeed, float64(p.table.To.Hash-p.table.From.Hash)/float64(max(took, 1)))
	return p.ranges >= leastRanges && p.table.Len() >= evenCells && float64(agg.Hashes-p.table.To.Hash) > margin*p.bestSpeed*float64(p.stopAt-fanout.Now())
}

// evenCells is how many cells a range needs to say anything about the others.
const evenCells = 256

// nextRange begins the range after the table's, with a width that should nearly fill its memory.
func (p *pager) nextRange() {
	const fill = 0.85
	last := p.table
	p.table, p.rangeBegan = last.Blank(), fanout.Now()
	p.table.From, p.table.To = last.To, agg.LastPlace
	if last.Len() >= evenCells {
		width := float64(last.To.Hash-last.From.Hash) * fill * float64(p.tableBytes()) / float64(last.Bytes())
		p.table.To.Hash = min(last.To.Hash+max(uint64(width), 1), agg.Hashes)
	}
	for i := range p.shards {
		p.shards[i].joined = false
	}
}

func (p *pager) finish() (o outcome, err error) {
	p.firsts.ledger.SettleShort(func(shard line.ShardID) bool { return p.shards[shard].short })
	o.gaps = gapsOf(len(p.shards), func(shard line.ShardID) string {
		if reason := p.firsts.missing(shard); reason != "" || !p.shards[shard].short {
			return reason
		}
		return p.rounds.Unfinished(shard)
	})
	for i := range p.shards {
		if first := p.firsts.ledger.Reply(line.ShardID(i)); first != nil {
			o.lines, o.census = o.lines+first.Total, agg.MergeCensuses(o.census, first.Census)
		}
	}
	o.census, o.lacksGroups = agg.MergeCensuses(o.census, p.census), p.lacksGroups
	if o.isWhole() && !p.leaders.ReachCutoff() { // The shards have dropped groups that may now lead.
		return outcome{}, errManyCells
	}
	return o, nil
}

func (p *pager) close() {
	c := p.call
	p.memory.release()
	p.largeMemory.release()
	c.Force(-p.firsts.forced)
	if p.sharing {
		c.Gateway.pagers.Add(-1)
	}
	if p.stopAt != 0 {
		c.StopAt(0) // There is time left to send an answer.
	}
}
