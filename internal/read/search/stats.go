package search

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A stats stage runs as a count whose cells carry states. So its
// rounds, credits, second pass and diverted batches are those of a counter.

// maxStatsBytes is shared by the shards' replies to one stats stage. A shard that would pass its share refuses.
const maxStatsBytes = 2 * secondCountBytes

// A top by count() is sought as a list of at least leastRanked values, so that it can mostly be proved to lack none.
// A field that stages make keeps the full credit, since a second pass would run them again.
const leastRanked = 100

// The shards first give only their leading groups. If those are not provably the highest, the count runs again for all groups.
// That needs groupByteTime for each of their bytes, with room for a busy machine, or allGroupsTime if their size is not known.
const groupByteTime, allGroupsTime = 300 * time.Nanosecond, 8 * time.Second

// maxThoroughShards is how many shards could send all their groups, if each had enough to be sieved.
const maxThoroughShards = 32

// table admits the call, sums its groups, and runs the plan's table stages on them.
func (c *Call) table(q tableQuestion) (*tableAnswer, error) {
	job, request, err := c.statsRequest(q)
	if err != nil {
		return nil, err
	}
	if err := c.admitCount(request); err != nil {
		return nil, err
	}
	plan, values := job.plan, MaxValues
	if plan.Top > 0 && plan.RanksByLines() && request.Step == 0 && !slices.ContainsFunc(plan.Fields[:len(plan.By)], plan.Query.MayMake) {
		values = max(plan.Top, leastRanked)
	}
	group, fewShards := c.NewGroup(), c.Shards <= maxThoroughShards
	request.Thorough = fewShards && request.Aggregate == msg.CountStates // Only a plain count has a quicker way.
	t, err := group.statsTable(job, request, values)
	if err != nil {
		return nil, err
	}
	if t.mayLackHigherRows() && (request.Thorough != fewShards || values < MaxValues) && t.hasTimeForAllGroups() {
		request.Thorough = fewShards
		all, err := group.statsTable(job, request, MaxValues)
		if err == nil && all.isComplete() && all.unlisted <= t.unlisted { // Otherwise the first table stands.
			t = all
		}
	}
	if t.mayLackHigherRows() {
		if err := t.rankAll(); err != nil {
			return nil, err
		}
	}
	return t.answer()
}

// statsTable runs a count that seeks so many values, and returns its trimmed rows.
func (g *Group) statsTable(job *statsJob, request msg.Count, values int) (*statsTable, error) {
	limits := FullLimits(values)
	limits.Groups = maxGroups / 2
	t := &statsTable{counter: g.newCounter(request, limits), statsJob: job, run: job.newRun()}
	if err := t.await(); err != nil {
		return nil, err
	}
	defer t.shrink()
	if err := t.fill(); err != nil && !errors.Is(err, errOverdue) {
		return nil, err
	}
	t.groups, t.shares = nil, nil
	t.trim()
	return t, nil
}

// hasTimeForAllGroups reports whether a settled count is worth running again, to read every group.
func (n *counter) hasTimeForAllGroups() bool {
	budget, now := n.call.Budget, fanout.Now()
	need := allGroupsTime
	if n.allBytes > 0 {
		need = min(need, time.Duration(n.allBytes)*groupByteTime)
	}
	return n.isComplete() && budget.Deadline()-now >= max(need, 3*(now-budget.Arrival))
}

func (n *counter) isComplete() bool {
	for i := range n.shards {
		if n.missing(line.ShardID(i)) != "" {
			return false
		}
	}
	return true
}

// statsJob is what all the tries at one question share.
type statsJob struct {
	plan    *agg.Plan
	stepper *stepper
	// streams says that the table stages take every group as it is summed. Otherwise they take the highest, at the end.
	streams bool
	newRun  func() *tableRun
}

func (c *Call) statsRequest(q tableQuestion) (job *statsJob, request msg.Count, err error) {
	plan, err := agg.NewPlan(q.plan)
	if err != nil {
		return nil, request, err
	}
	_, stages := q.plan.Leading()
	if plan.Top == 0 && q.steps.length == 0 {
		plan.Top = q.plan.LeadingRows()
	}
	job = &statsJob{
		plan: plan, stepper: q.steps.stepper(), streams: plan.Top == 0 && (len(stages) > 0 || q.whole),
		newRun: func() *tableRun { return c.newTableRun(stages, q) },
	}
	sent := q.plan
	if plan.IsPlainCount() { // Nodes then share what they have found with a search for the same lines.
		sent = sent.Lines()
	}
	request = msg.Count{From: c.From, To: c.To, Step: int64(job.stepper.part), By: strings.Join(plan.Fields[:len(plan.By)], ",")}
	if !plan.IsPlainCount() {
		request.Aggregate, request.MaxBytes = msg.CountStates, maxStatsBytes/c.Shards
	}
	request.Plan, err = c.Encode(sent)
	return job, request, err
}

// expectedGroups estimates how many rows a table would have if the shards sent need bytes. Their first replies had so many values.
func (n *counter) expectedGroups(values, need int) int {
	rows, cells, bytes := 1, 1, 1
	for i := range n.shards {
		if reply := n.shards[i].reply; reply != nil {
			_ = reply.Table.Rows(&n.cells, func(_ []byte, _ bool, own []msg.Cell) { rows, cells = rows+1, cells+len(own) }) // check has read the table.
			bytes += len(reply.Table) + len(reply.States)
		}
	}
	return int(float64(values) * float64(cells) / float64(rows) * float64(need) / float64(bytes))
}

// candidates returns how many leading values a second pass may ask for. With states, that is
// as many as each shard has room for, if they are as large as the largest that any has sent.
func (n *counter) candidates() int {
	most := n.limits.Candidates
	for i := range n.shards {
		reply := n.shards[i].reply
		if reply == nil || len(reply.States) == 0 {
			continue
		}
		rows := 0
		_ = reply.Table.Rows(&n.cells, func([]byte, bool, []msg.Cell) { rows++ }) // check has read the table.
		rowBytes := (len(reply.Table) + len(reply.States)) / max(rows, 1)
		most = min(most, min(n.request.MaxBytes/2, maxLeaderStateBytes)/rowBytes)
	}
	return max(most, 1)
}

// maxLeaderStateBytes keeps the leading values' states, which are several times larger before they are encoded, within what a node will hold.
const maxLeaderStateBytes = 2 << 20
