package sum

import (
	"cmp"
	"math"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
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

// SentCopies times its size is the memory that a line or a row takes until the client has read it, since it is encoded whole.
const SentCopies = 4

// Sorted admits the call, and gives emit the first lines of a plan, in its order. It reports whether more follow.
func (c *Call) Sorted(plan *query.Plan, emit func(*agg.RankedLine, *line.Line) error) (more bool, _ func(line.ShardID) string, err error) {
	s := c.newSorting(plan, cmp.Or(plan.Limit, query.DefaultLimit))
	s.emit, s.conclude = emit, s.emitRound
	encoded, err := s.plan.Encode()
	if err != nil {
		return false, nil, err
	}
	if err := c.Admit(encoded, firstCountBytes); err != nil {
		return false, nil, err
	}
	lacks, err := c.run(s)
	if s.more && s.left > 0 {
		return true, AllMissing(lacks.missing, fanout.ReasonDeadline), err
	}
	return s.more, lacks.missing, err
}

// sorting is the strategy for sorted lines.
type sorting struct {
	call *Call
	// plan has ask as its Ranking.
	plan *query.Plan
	ask  query.Ranking
	emit func(*agg.RankedLine, *line.Line) error
	// conclude takes a round's lines, which have at most mostBytes.
	conclude  func(*agg.Plan, *agg.Ranked) (*pass, error)
	mostBytes int
	// left is how many lines are still wanted, and more says that there are any after those emitted.
	left   int
	more   bool
	memory reservation
}

func (c *Call) newSorting(plan *query.Plan, lines int) *sorting {
	s := &sorting{call: c, plan: plan.Lines(), left: lines, mostBytes: sortedBytes, memory: reservation{call: c}}
	s.ask.Lines, s.plan.Ranking = min(shareFactor*lines/c.Sources+spareLines, lines), &s.ask
	return s
}

func (s *sorting) first() (*pass, error) { return s.round() }

// round names the pass that merges the shards' next lines.
func (s *sorting) round() (*pass, error) {
	c := s.call
	s.takeForRound()
	s.ask.Bytes = min(s.memory.bytes/c.Sources, maxShardSortedBytes, s.mostBytes)
	encoded, err := s.plan.Encode()
	if err != nil {
		return nil, err
	}
	// A remote may well have all the lines, and a second round is dear.
	whole := s.plan.Lines()
	whole.Ranking = &query.Ranking{Lines: s.left, Bytes: s.memory.bytes / (c.Remotes + 1), After: s.ask.After}
	forRemotes, err := whole.Encode()
	if err != nil {
		return nil, err
	}
	stats, err := agg.NewPlan(s.plan)
	if err != nil {
		return nil, err
	}
	merged := agg.NewRanked(query.Ranking{Lines: s.left, Bytes: min(s.memory.bytes, s.mostBytes)})
	merge := func(n *counter) error {
		err := n.eachPart(func(part countPart) error {
			return stats.EachCell(part.states, func(cell agg.EncodedCell) error {
				merged.From = agg.Holder{Shard: part.shard, Cluster: c.clusterOf(part.shard)}
				if c.isRemote(part.shard) { // It sends its CellsByShard.
					merged.From.Shard = line.ShardID(cell.Step)
				}
				return agg.States{merged}.Merge(cell.States)
			})
		})
		merged.Lines() // That drops those for which there is no room.
		s.memory.force(max(merged.Bytes(), firstCountBytes))
		return err
	}
	return &pass{
		request: msg.Count{Plan: encoded, From: c.From, To: c.To, Aggregate: msg.CountStates, Page: msg.CellPage{To: agg.LastPlace, Bytes: math.MaxInt32}},
		limits:  Limits{noRecount: true, prepaid: s.memory.bytes, remotePlan: forRemotes},
		take:    merge,
		then:    func(outcome) (*pass, error) { return s.conclude(stats, merged) },
	}, nil
}

// emitRound emits a round's lines, and names the next round if one is needed and there is time for it.
func (s *sorting) emitRound(_ *agg.Plan, merged *agg.Ranked) (*pass, error) {
	lines, more := merged.Lines()
	if len(lines) > s.left {
		lines, more = lines[:s.left], true
	}
	for i := range lines {
		l, err := lines[i].Decode()
		if err == nil {
			s.memory.force(max(s.memory.bytes, merged.Bytes()+SentCopies*l.Size()))
			err = s.emit(&lines[i], &l)
		}
		if err != nil {
			return nil, err
		}
		s.ask.After = lines[i].Place
	}
	s.left, s.more = s.left-len(lines), more
	if s.left == 0 || !more || len(lines) == 0 || fanout.Now() >= s.call.Budget.Stop() {
		return nil, nil
	}
	s.ask.Lines = min(s.ask.Lines*shareFactor, s.left)
	return s.round()
}

// takeForRound sets the memory to what the pool can spare for a round's replies, but to no less than the call was admitted with.
func (s *sorting) takeForRound() {
	c, ask, memory := s.call, &s.ask, &s.memory
	each := maxShardSortedBytes
	if ask.After == "" && c.IsCrowded() {
		each = min(each, ask.Lines*usualLineBytes)
	}
	memory.force(firstCountBytes)
	for bytes := min(each*c.Sources, sortedBytes); bytes > memory.bytes && !memory.take(bytes); {
		bytes /= 2
	}
}
