package search

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// MaxValues is the most values of by that a count returns.
	MaxValues = 10_000

	// firstCountBytes is shared by the shards' first replies to a count by value.
	firstCountBytes = 4 << 20
	// secondCountBytes bounds the second replies of those that had more.
	secondCountBytes = 48 << 20
	// maxLeaderBytes keeps the leading values' cells within what a node will hold.
	maxLeaderBytes = 512 << 10
	// A list of at most shortList values, out of over manyValues, is of a field like
	// an ID. The second pass then counts only candidatesEach leaders for each place,
	// since summing every value would take ten times as long.
	shortList, manyValues, candidatesEach = 1000, 50_000, 10
	// A tally takes up to 20 times the memory of its tables, for a moment. So a
	// gateway makes only maxLargeTallies of over largeTally values and steps at once.
	largeTally, maxLargeTallies = 16 << 10, 2
	// histogramBytes is reserved for a shard's reply to any other count.
	histogramBytes = 512
)

const reasonUnranked = "there are too many groups to rank them all, so higher ones may be left out: narrow the query or its range, or give a longer timeout"

var errTooManySteps = fmt.Errorf("more than %d steps have a match: use a longer step or a shorter range", msg.MaxCountSteps)

var errTooLarge = errors.New("the statistics take too much memory: use a longer step, a shorter range, or fewer percentiles, distinct counts and lists of long values")

// refusalIn returns the error of a reply that has no counts because they would pass a limit.
func refusalIn(reply *msg.Counts) error {
	switch reply.Outcome {
	case msg.TooManySteps:
		return errTooManySteps
	case msg.TooLarge:
		return errTooLarge
	case msg.ManyCells:
		return errManyCells
	}
	return nil
}

// unranked makes every shard missing, for an answer whose groups may not be the highest. Any shard may have lines of a higher one.
func unranked(missing func(line.ShardID) string) func(line.ShardID) string {
	return allMissing(missing, reasonUnranked)
}

// allMissing gives a reason to the shards that have none.
func allMissing(missing func(line.ShardID) string, reason string) func(line.ShardID) string {
	return func(shard line.ShardID) string { return cmp.Or(missing(shard), reason) }
}

// count serves /api/v1/count.
func count(c *Call) error {
	q, err := c.Plan()
	if err != nil {
		return err
	}
	step, err := c.Duration("step", 0, math.MaxInt64)
	if err != nil {
		return err
	}
	if err := c.Range(); err != nil {
		return err
	}
	request := msg.Count{Plan: q, From: c.From, To: c.To, Step: int64(step), By: c.Form.Get("by")}
	if request.By == "time" {
		return errors.New("time is not a field: to count by time, give a step")
	}
	if err := c.admitCount(request); err != nil {
		return err
	}
	s := &surelyLargest{counting: counting{call: c, request: request, limits: FullLimits(MaxValues)}}
	lacks, err := c.run(s)
	if err != nil {
		return err
	}
	result := s.answer(lacks)
	if !s.proved {
		result.Missing = unranked(result.Missing)
	}
	c.wantsAdvice, c.matched = true, result.Total
	reply := result.Head()
	return FinishList(c, reply, &reply.Summary, result.Buckets(), result.Missing)
}

// Count admits the call and runs a count. It returns at most maxValues values, for FinishList.
func (c *Call) Count(request msg.Count, maxValues int) (*Counted, error) {
	if err := c.admitCount(request); err != nil {
		return nil, err
	}
	s := &counting{call: c, request: request, limits: FullLimits(maxValues)}
	lacks, err := c.run(s)
	return s.answer(lacks), err
}

// Count adds a count to the group. The function that it returns awaits the result.
func (g *Group) Count(request msg.Count, limits CountLimits) func() (*Counted, error) {
	s := &counting{call: g.call, request: request, limits: limits}
	k := g.newKeeper(s.pass())
	return func() (*Counted, error) {
		o, err := drive(g, k)
		return s.answer(o.gaps), err
	}
}

// counting is the strategy that lists the leading values of a count, and says how large any other may be.
type counting struct {
	call    *Call
	request msg.Count
	limits  CountLimits
	result  Counted
}

func (s *counting) first() (*pass, error) { return s.pass(), nil }

func (s *counting) pass() *pass {
	return &pass{request: s.request, limits: s.limits, take: func(n *counter) error {
		sum, err := n.tally(s.limits.Values + 1)
		if err != nil {
			return err
		}
		return s.list(&s.result, sum, n.unlisted)
	}}
}

func (s *counting) list(result *Counted, sum *tally, unlisted uint64) error {
	err := result.list(sum, s.limits.Values, unlisted)
	s.call.permit.Force(len(result.buckets) * bucketBytes)
	return err
}

func (s *counting) answer(lacks gaps) *Counted {
	result := s.result
	result.step, result.Missing = s.request.Step, lacks.missing
	return &result
}

func (c *Call) admitCount(request msg.Count) error {
	// No credit cuts a shard's row of lines with no value, or its largest value's.
	const cellBytes = 3
	var rowBytes int
	if request.Step > 0 {
		rowBytes = cellBytes * int(min(uint64(request.To-request.From)/uint64(request.Step), msg.MaxCountSteps))
	}
	if request.By == "" && request.Aggregate == msg.CountLines {
		return c.Admit(min(c.Shards*max(histogramBytes, rowBytes), maxReservedBytes), false)
	}
	return c.Admit(min(max(firstCountBytes, 2*c.Shards*rowBytes), maxReservedBytes), false)
}

// CountLimits bounds what a count by value may move.
type CountLimits struct {
	// Values is the most to list.
	Values int
	// FirstBytes is shared by the shards' first replies, and SecondBytes by those that then give all their values.
	FirstBytes, SecondBytes int
	// Candidates is how many leading values are counted again if SecondBytes is too little.
	Candidates int
	// Packed uses the gateway's dictionary of the field's values.
	Packed bool

	// leaders, if set, chooses what a second pass counts, and the shards are never asked for all their values.
	leaders func(*counter) ([]string, error)
	// onePass means that the count fails with errManyCells if a shard's values outgrow its credit.
	onePass bool
	// prepaid is the memory that has been taken for the replies.
	prepaid int
}

// FullLimits are for a count that was asked for by itself.
func FullLimits(values int) CountLimits {
	return CountLimits{Values: values, FirstBytes: firstCountBytes, SecondBytes: secondCountBytes, Candidates: min(candidatesEach*values, MaxValues)}
}

// BriefLimits are for a list that comes with every search, and must cost about as much as its lines.
func BriefLimits(values int) CountLimits {
	return CountLimits{Values: values, FirstBytes: 1 << 20, SecondBytes: 2 << 20, Candidates: 2 * values, Packed: true}
}

// firstBytes is a shard's first credit. A short list needs far less than one of a few shards could have.
func (l CountLimits) firstBytes(shards int) int {
	const bytesPerValue, enough = 512, 256 << 10
	credit := max(l.FirstBytes/shards, histogramBytes)
	if l.Values > 0 {
		credit = min(credit, max(l.Values*bytesPerValue, enough))
	}
	return credit
}
