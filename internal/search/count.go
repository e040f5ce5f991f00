package search

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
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

var errTooManySteps = fmt.Errorf("more than %d steps have a match: use a longer step or a shorter range", msg.MaxCountSteps)

// count serves /api/v1/count.
func count(c *Call) error {
	q, err := c.Query()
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
	request := msg.Count{Query: q, From: c.From, To: c.To, Step: int64(step), By: c.Form.Get("by")}
	if request.By == "time" {
		return errors.New("time is not a field: to count by time, give a step")
	}
	result, err := c.Count(request, MaxValues)
	if err != nil {
		return err
	}
	reply := &api.Count{Total: result.Total, Buckets: []api.Bucket{}, Truncated: result.UnlistedAtMost > 0, UnlistedAtMost: result.UnlistedAtMost}
	return FinishList(c, reply, &reply.Summary, result.Buckets(), result.Missing)
}

// counter gathers one count, in one pass or two.
//
// The second pass goes only to shards of two kinds. The home of a diverted
// batch counts again, and says from the same snapshot whether it has that
// batch. A shard whose values outgrew its credit gives them all if there is
// room, and otherwise its counts of the values that lead so far. Every count
// that is returned is therefore exact.
type counter struct {
	call    *Call
	request msg.Count
	replies []*msg.Counts // the latest from each shard
	owed    []bool        // the present pass has yet to hear from the shard
	held    int           // bytes taken from the pool
	// diverted is fixed by the first pass. A batch that turns up only later was
	// not saved when the count began.
	diverted map[line.BatchID]*msg.DivertedCounts
	holds    map[line.ShardID][]line.BatchRef
	// slack is how short the first pass may have been for any one value.
	slack uint64
	only  []string
	large bool // it has a place among the large tallies
}

// Count admits the call and runs a count. It returns at most maxValues values, for FinishList.
func (c *Call) Count(request msg.Count, maxValues int) (*Counted, error) {
	request.Bytes = max(firstCountBytes/c.Shards, histogramBytes)
	least := firstCountBytes
	if request.By == "" {
		request.Bytes, least = math.MaxInt32, c.Shards*histogramBytes
	}
	if err := c.Admit(least, false); err != nil {
		return nil, err
	}
	n := &counter{call: c, request: request, replies: make([]*msg.Counts, c.Shards), owed: make([]bool, c.Shards)}
	for i := range n.owed {
		n.owed[i] = true
	}
	defer n.shrink()
	c.Fanout.Use(n)
	result := &Counted{step: request.Step, Missing: func(shard line.ShardID) string {
		if n.owed[shard] {
			return c.Fanout.Unfinished(shard)
		}
		return ""
	}}
	if err := n.run(result, maxValues); err != nil && !errors.Is(err, errOverdue) {
		return nil, err
	}
	c.ticket.Force(len(result.buckets) * bucketBytes)
	return result, nil
}

func (n *counter) run(result *Counted, maxValues int) error {
	if err := n.pass(); err != nil {
		return err
	}
	n.findDiverted()
	tally, err := n.tally()
	if err != nil {
		return err
	}
	again, unlisted, err := n.planSecondPass(tally, maxValues)
	if err != nil {
		return err
	}
	if again {
		n.shrink()
		if err := n.pass(); err != nil {
			return err
		}
		for home := range n.holds {
			if int(home) < len(n.owed) && n.owed[home] {
				n.replies[home] = nil // it is missing, and may include batches that answered shards count
			}
		}
		if tally, err = n.tally(); err != nil {
			return err
		}
	}
	return result.list(tally, maxValues, unlisted)
}

func (n *counter) Request(shard line.ShardID) msg.Request {
	n.request.Holds, n.request.Only = n.holds[shard], n.only
	return &n.request
}

func (n *counter) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Counts)
	if !ok {
		return fmt.Errorf("a count was answered with a %T", reply)
	}
	size := len(m.Table)
	for i := range m.Diverted {
		size += len(m.Diverted[i].Table)
	}
	n.call.Fanout.Received(shard, 0, size)
	if size > n.held {
		n.call.ticket.Force(size - n.held)
	}
	n.held = max(n.held-size, 0)
	n.replies[shard], n.owed[shard] = m, false
	// Values can grow between the passes. The counts would then be short.
	if n.holds != nil && n.only == nil && m.Slack > 0 {
		n.owed[shard] = true
		return errors.New("the shard's values outgrew their credit")
	}
	return nil
}

func (n *counter) Excluded(line.ShardID) {}

func (n *counter) pass() error {
	c := n.call
	shards := make([]line.ShardID, 0, len(n.owed))
	for i, owed := range n.owed {
		if owed {
			shards = append(shards, line.ShardID(i))
		}
	}
	c.Fanout.Ask(shards...)
	return c.AwaitRounds()
}

func (n *counter) findDiverted() {
	n.holds = map[line.ShardID][]line.BatchRef{}
	n.diverted = map[line.BatchID]*msg.DivertedCounts{}
	for _, reply := range n.replies {
		if reply == nil {
			continue
		}
		n.slack += reply.Slack
		for i := range reply.Diverted {
			if d := &reply.Diverted[i]; n.diverted[d.Ref.ID] == nil {
				n.diverted[d.Ref.ID] = d
				n.holds[d.Home] = append(n.holds[d.Home], d.Ref)
			}
		}
	}
}

// planSecondPass marks the shards to ask again. If only some values can be
// counted, unlisted is the most that any other can have.
func (n *counter) planSecondPass(first *tally, maxValues int) (again bool, unlisted uint64, err error) {
	need, possible := 0, true
	for i, reply := range n.replies {
		if reply != nil && (reply.Slack > 0 || n.holds[line.ShardID(i)] != nil) {
			n.owed[i], again = true, true
			need += max(reply.NeedBytes, len(reply.Table))
			possible = possible && (reply.Slack == 0 || reply.NeedBytes > 0)
		}
	}
	n.request.Bytes = math.MaxInt32 // the need is known, give or take new lines
	switch {
	case n.slack == 0:
	case possible && (maxValues > shortList || len(first.values) <= manyValues) && need <= secondCountBytes && n.call.ticket.Take(need):
		n.held = need
	default:
		n.only, unlisted, err = first.leaders(min(candidatesEach*maxValues, MaxValues), min(secondCountBytes/len(n.replies), maxLeaderBytes))
		unlisted += n.slack
	}
	return again, unlisted, err
}

// grow waits for a place among the large tallies, for as long as the deadline allows.
func (n *counter) grow() error {
	places := n.call.service.largeTallies
	select {
	case places <- struct{}{}:
	default:
		select {
		case places <- struct{}{}:
		case <-time.After(n.call.Budget.Stop() - fanout.Now()):
			return ErrBusy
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

// tally sums the latest replies, with each diverted batch once.
func (n *counter) tally() (*tally, error) {
	t := newTally(n.only, n.grow, n.call.overdue)
	for _, reply := range n.replies {
		if reply == nil {
			continue
		}
		if reply.TooManySteps {
			return nil, errTooManySteps
		}
		t.total += reply.Total
		if _, err := t.add(reply.Table); err != nil {
			return nil, err
		}
	}
	for home, refs := range n.holds {
		counted := make([]bool, len(refs))
		if int(home) < len(n.replies) && n.replies[home] != nil {
			for _, i := range n.replies[home].Held {
				counted[i] = true
			}
		}
		for i, ref := range refs {
			if !counted[i] {
				sum, err := t.add(n.diverted[ref.ID].Table)
				if err != nil {
					return nil, err
				}
				t.total += sum
			}
		}
	}
	if len(t.absent.steps) > msg.MaxCountSteps {
		return nil, errTooManySteps
	}
	return t, nil
}
