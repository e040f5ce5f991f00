package search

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
// The first pages are the replies of a counter, which settles who counts each diverted batch. A merged page cannot
// be taken back. So the sum starts over if the counter replaces one, or if a later page comes from a replica with other such batches.

// cellQuestion asks for the cells of a stats stage.
type cellQuestion struct {
	plan *agg.Plan
	// request has all but the Page's ticket, range and credit.
	request msg.Count
	// stepOf, if set, maps the nodes' steps to those of the answer.
	stepOf func(int64) int64
	// optional says that the call has another answer, and must leave the time to send that.
	optional bool
	// begin is called for each try. It returns the function that takes each range's table.
	begin func() func(*agg.Table) error
}

// cellSum is what is known of the cells that were handed on.
type cellSum struct {
	// lines is about how many matched.
	lines  uint64
	census []agg.Census
	// missing names the shards that did not give all their cells in the ranges that were handed on.
	missing func(line.ShardID) string
	// lacksGroups says that some ranges were not.
	lacksGroups bool
}

var (
	errStartOver = errors.New("the shard's replicas keep differing in which diverted batches they hold: ask again")
	// errManyCells means that a shard has more than the Page's MaxCells, or that its Leading has dropped groups which may now lead.
	errManyCells = errors.New("there are more cells than the question takes")
)

// sumCells hands on the sums of all shards' cells, one range of groups at a time.
func (c *Call) sumCells(q cellQuestion) (sum cellSum, err error) {
	turn := &sumTurn{call: c}
	defer turn.release()
	for try := 1; try == 1 || errors.Is(err, errStartOver); try++ {
		// The first try takes it that no diverted batch will turn up. The second waits for that, but not for a dead shard.
		mergeFrom := c.Budget.Deadline()
		switch now := fanout.Now(); try {
		case 1:
			mergeFrom = now
		case 2:
			mergeFrom = now + (c.Budget.Stop()-now)/4
		}
		p := c.newPager(q, mergeFrom)
		p.turn, p.lastTry = turn, try == maxCountTries
		sum, err = p.run(q.begin())
		p.close()
	}
	return sum, err
}

func (c *Call) newPager(q cellQuestion, mergeFrom scatter.Time) *pager {
	q.request.Aggregate = msg.CountStates
	page := &q.request.Page
	page.Ticket, page.To, page.Bytes = rand.Uint64(), agg.LastPlace, min(firstCountBytes/c.Shards, maxPageBytes)
	p := &pager{cellQuestion: q, call: c, group: c.NewGroup(), shards: make([]pagedShard, c.Shards), mergeFrom: mergeFrom, memory: reservation{call: c}}
	p.largeMemory.call, p.leaders.Leading = c, page.Leading
	p.firsts = p.group.newCounter(q.request, CountLimits{OnePass: true})
	p.part = p.group.add(p)
	return p
}

// run sums one range after another.
func (p *pager) run(take func(*agg.Table) error) (cellSum, error) {
	p.table = p.plan.NewTable()
	p.table.Only, p.table.Partitions = agg.SetOf(p.request.Page.Only), agg.NewPartitionSet(p.request.Page.Partitions)
	if p.optional {
		p.stopEarly()
	}
	for {
		began := fanout.Now()
		err := p.sumRange()
		if err == nil {
			p.leaders.Add(p.table)
			err = take(p.table)
		}
		switch {
		case err != nil && !errors.Is(err, errOverdue):
			return cellSum{}, err
		case err == nil && p.table.To == agg.LastPlace:
			sum := p.sum()
			if !p.leaders.ReachCutoff() && p.call.isWhole(sum) {
				return cellSum{}, errManyCells
			}
			return sum, nil
		case err != nil || p.isHopeless(fanout.Now()-began):
			sum := p.sum()
			sum.lacksGroups = true
			return sum, nil
		}
		p.nextRange()
	}
}

// stopEarly leaves the time to send an answer that lacks the range at hand.
func (p *pager) stopEarly() { p.call.sumUntil = p.call.Budget.Stop() - p.call.Budget.Timeout/20 }

// isHopeless reports whether the other ranges would take several times as long as is left, at the best speed so far.
func (p *pager) isHopeless(took scatter.Time) bool {
	const leastRanges, margin = 4, 3
	p.ranges++
	p.bestSpeed = max(p.bestSpeed, float64(p.table.To.Hash-p.table.From.Hash)/float64(max(took, 1)))
	return p.ranges >= leastRanges && p.table.Len() >= evenCells && float64(agg.Hashes-p.table.To.Hash) > margin*p.bestSpeed*float64(p.call.sumUntil-fanout.Now())
}

// evenCells is how many cells a range needs to say anything about the others.
const evenCells = 256

// nextRange begins the range after the table's, with a width that should nearly fill its memory.
func (p *pager) nextRange() {
	const fill = 0.85
	last := p.table
	p.table = last.Blank()
	p.table.From, p.table.To = last.To, agg.LastPlace
	if last.Len() >= evenCells {
		width := float64(last.To.Hash-last.From.Hash) * fill * float64(p.tableBytes()) / float64(last.Bytes())
		p.table.To.Hash = min(last.To.Hash+max(uint64(width), 1), agg.Hashes)
	}
	for i := range p.shards {
		p.shards[i].joined = false
	}
}

func (p *pager) sum() cellSum {
	p.firsts.settleShort(func(shard line.ShardID) bool { return p.shards[shard].short })
	sum := cellSum{}
	reasons := make([]string, len(p.shards))
	for i := range p.shards {
		reasons[i] = p.firsts.missing(line.ShardID(i))
		if reasons[i] == "" && p.shards[i].short {
			reasons[i] = p.call.Fanout.Unfinished(line.ShardID(i))
		}
		if first := p.firsts.shards[i].reply; first != nil {
			sum.lines, sum.census = sum.lines+first.Total, agg.MergeCensuses(sum.census, first.Census)
		}
	}
	sum.census, sum.missing = agg.MergeCensuses(sum.census, p.census), func(shard line.ShardID) string { return reasons[shard] }
	return sum
}

func (p *pager) close() {
	c := p.call
	p.group.Close()
	p.memory.release()
	p.largeMemory.release()
	c.permit.Give(p.firsts.forced)
	if p.sharing {
		c.service.pagers.sharing.Add(-1)
	}
	if c.sumUntil != 0 {
		c.sumUntil, c.gaveUp = 0, false // There is time left to send an answer.
	}
}

// isWhole reports whether a sum lacks no shard and no group.
func (c *Call) isWhole(sum cellSum) bool {
	return c.isAsWholeAs(sum, func(line.ShardID) string { return "" })
}

// isAsWholeAs reports whether a sum has every group, and every shard that another answer has.
func (c *Call) isAsWholeAs(sum cellSum, missing func(line.ShardID) string) bool {
	for i := 0; i < c.Shards && !sum.lacksGroups; i++ {
		if sum.missing(line.ShardID(i)) != "" && missing(line.ShardID(i)) == "" {
			return false
		}
	}
	return !sum.lacksGroups
}
