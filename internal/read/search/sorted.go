package search

import (
	"cmp"
	"errors"
	"math"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Sorted lines are a count whose one cell has an agg.Ranked, so each line is met once, diverted or not. Each shard gives a few times
// its even share of the lines, and says where it stopped. Those before the earliest such place are surely the first of all. If that
// is too few, as when one shard has them all, another round goes on from there with larger shares.
//
// A round's replies have their memory from the pool before they are asked for, and its lines keep theirs until they are sent. A crowded pool means more rounds.

const (
	// The replies of one round share sortedBytes, and one may take maxShardSortedBytes.
	sortedBytes, maxShardSortedBytes = 32 << 20, 8 << 20
	// Unless the pool is mostly free, the first round takes memory only for lines of usualLineBytes.
	usualLineBytes = 4 << 10
	// A shard is first asked for shareFactor times its even share and spareLines more, and in each later round for shareFactor times that.
	shareFactor, spareLines = 4, 16
)

// searchSorted serves a search whose plan sorts its lines.
func searchSorted(c *Call, plan *query.Plan) error {
	for _, name := range []string{"newest", "oldest", "order", "cursor"} {
		if c.Form.Get(name) != "" {
			return errors.New("a query with sort takes no " + name + ": for more lines or fewer, end it with a stage such as | limit 100")
		}
	}
	if err := c.Range(); err != nil {
		return err
	}
	plan, err := c.resolve(plan)
	if err != nil {
		return err
	}
	var renderer serve.Renderer
	var text []byte
	more, missing, err := c.sorted(plan, func(from *agg.RankedLine, l *line.Line) error {
		c.matched++
		text = renderer.Append(text[:0], from.Shard, c.Datasets.NameOf(from.Dataset()), l.ID, &l.Record)
		return c.writeLine(text)
	})
	if err != nil {
		return err
	}
	summary := c.Fanout.Summary(c.From, missing)
	summary.Lines, summary.More, c.wantsAdvice = c.matched, more, true
	return c.Finish(&summary)
}

// sorted admits the call, and gives emit the first lines of a plan, in its order. It reports whether more follow.
func (c *Call) sorted(plan *query.Plan, emit func(*agg.RankedLine, *line.Line) error) (more bool, _ func(line.ShardID) string, err error) {
	left := cmp.Or(plan.Limit, query.DefaultLimit)
	ask := query.Ranking{Lines: shareFactor*left/c.Shards + spareLines}
	reasons := make([]string, c.Shards)
	missing := func(shard line.ShardID) string { return reasons[shard] }
	memory := &reservation{call: c}
	for ; ; ask.Lines *= shareFactor {
		ask.Lines = min(ask.Lines, left)
		first, err := c.sortedRound(plan, ask, left, reasons, memory)
		if err != nil {
			return false, nil, err
		}
		lines, more := first.Lines()
		for i := range lines {
			l, err := lines[i].Decode()
			if err == nil {
				memory.force(max(memory.bytes, first.Bytes()+sentCopies*l.Size()))
				err = emit(&lines[i], &l)
			}
			if err != nil {
				return false, nil, err
			}
			ask.After = lines[i].Place
		}
		left -= len(lines)
		switch {
		case left == 0 || !more:
			return more, missing, nil
		case fanout.Now() >= c.Budget.Stop() || len(lines) == 0:
			return more, allMissing(missing, fanout.ReasonDeadline), nil
		}
	}
}

// takeForRound sets the memory to what the pool can spare for a round's replies, but to no less than the call was admitted with.
func (c *Call) takeForRound(ask query.Ranking, memory *reservation) {
	each := maxShardSortedBytes
	if load := c.service.Load(); ask.After == "" && load.MemoryBytes > load.MemoryLimit/4 {
		each = min(each, ask.Lines*usualLineBytes)
	}
	memory.force(firstCountBytes)
	for bytes := min(each*c.Shards, sortedBytes); bytes > memory.bytes && !memory.take(bytes); {
		bytes /= 2
	}
}

// sortedRound merges what the shards give into at most so many lines, and notes why any shard is missing.
func (c *Call) sortedRound(plan *query.Plan, ask query.Ranking, lines int, reasons []string, memory *reservation) (*agg.Ranked, error) {
	own := plan.Lines()
	own.Ranking = &ask
	if c.permit == nil {
		if _, err := c.Encode(own); err != nil { // Admission goes by its size.
			return nil, err
		}
		if err := c.Admit(firstCountBytes, false); err != nil {
			return nil, err
		}
	}
	c.takeForRound(ask, memory)
	ask.Bytes = min(memory.bytes/c.Shards, maxShardSortedBytes)
	encoded, err := c.Encode(own)
	if err != nil {
		return nil, err
	}
	stats, err := agg.NewPlan(own)
	if err != nil {
		return nil, err
	}
	g := c.NewGroup()
	defer g.Close()
	page := msg.CellPage{To: agg.LastPlace, Bytes: math.MaxInt32}
	n := g.newCounter(msg.Count{Plan: encoded, From: c.From, To: c.To, Aggregate: msg.CountStates, Page: page}, CountLimits{OnePass: true})
	n.held = memory.bytes
	defer func() { c.permit.Give(n.forced) }()
	if err := n.await(); err != nil {
		return nil, err
	}
	for i := range reasons {
		reasons[i] = cmp.Or(reasons[i], n.missing(line.ShardID(i)))
	}
	first := agg.NewRanked(query.Ranking{Lines: lines, Bytes: memory.bytes})
	err = n.eachPart(func(part countPart) error {
		first.From = part.shard
		return stats.EachCell(part.states, func(cell agg.EncodedCell) error { return agg.States{first}.Merge(cell.States) })
	})
	first.Lines() // That drops those for which there is no room.
	memory.force(max(first.Bytes(), firstCountBytes))
	return first, err
}
