package search

import (
	"cmp"
	"errors"
	"slices"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A ranking by lines, by the highest maximum or by the lowest minimum can find its groups first, and then sum only those.
// The functions in this file fail with errManyCells where that does not work out, and every group must be summed.

// A top by count() is sought as a list of at least leastRanked values, so that it can mostly be proved to lack none.
// A field that stages make keeps the full credit, since a second pass would run them again.
const leastRanked = 100

// maxTies is how many groups may tie with the last of those that lead by an extreme.
const maxTies = 1000

// fewCells is how many cells a shard may have before it is cheaper to find the leading groups first.
func (j *statsJob) fewCells() int {
	const inAll, least, most = 1 << 20, 2000, 32_000
	return max(min(inAll/j.call.Shards, most), least, 2*j.maxRows())
}

func (j *statsJob) mayRankByLines() bool {
	return j.plan.RanksByLines() && len(j.plan.By) > 0 && !j.streams && (j.plan.Top > 0 || j.request.Step == 0)
}

// leadingExtreme returns the maximum or minimum that decides which groups the answer has. The Leading is zero if none does.
func (j *statsJob) leadingExtreme() (f query.Function, leading agg.Leading) {
	keys, groups := []query.SortKey{{Name: j.plan.Functions[0].Label, Descending: true}}, j.plan.Top
	if groups == 0 && len(j.stages) >= 2 && j.request.Step == 0 {
		sort, sorts := j.stages[0].(*query.Sort)
		if limit, limits := j.stages[1].(*query.Limit); sorts && limits {
			keys, groups = sort.Keys, limit.N
		}
	}
	for i, f := range j.plan.Functions {
		if key := keys[0]; f.Label == key.Name && agg.CanLead(f, key.Descending) && len(j.plan.By) > 0 {
			// Ties go by the sort's other keys, then by the first function, and only then by their own keys.
			return f, agg.Leading{Groups: groups, Lowest: !key.Descending, ByKey: i == 0 && len(keys) == 1}
		}
	}
	return f, leading
}

// rankingJob returns the job that has the same groups, but only one function, no steps, and other table stages.
func (j *statsJob) rankingJob(f query.Function, rows int, stages ...query.TableStage) (*statsJob, error) {
	plan := j.question.plan.Lines()
	plan.Aggregate, plan.Table = &query.Stats{Functions: []query.Function{f}, By: j.plan.By}, stages
	return j.call.newStatsJob(tableQuestion{plan: plan, steps: steps{from: j.stepper.from, to: j.stepper.to}, rows: rows})
}

// tableOfExtremes finds the groups that lead by an extreme, with all that may win a tie, and sums those.
func (j *statsJob) tableOfExtremes(f query.Function, leading agg.Leading) (*statsTable, error) {
	ranking, err := j.rankingJob(f, leading.Groups+maxTies, &query.Sort{Keys: []query.SortKey{{Name: f.Label, Descending: !leading.Lowest}}})
	if err != nil {
		return nil, err
	}
	ranked, err := ranking.summedTable(msg.CellPage{Leading: leading}, false)
	if err != nil {
		return nil, err
	}
	leaders, err := ranked.answer()
	if err != nil {
		return nil, err
	}
	var keys []string
	least := bar{column: slices.IndexFunc(j.plan.Functions, func(own query.Function) bool { return own.Label == f.Label }), lowest: leading.Lowest}
	for i, row := range leaders.rows {
		if i >= leading.Groups && (leading.ByKey || row.Values[f.Label] != leaders.rows[i-1].Values[f.Label]) {
			break
		}
		keys, least.result = append(keys, j.plan.KeyOf(row.By)), row.Values[f.Label]
	}
	if leaders.truncated && len(keys) == len(leaders.rows) {
		return nil, errManyCells
	}
	return j.tableOfGroups(keys, least, ranked)
}

// tableOfCommonest finds the groups with the most lines, and sums those.
func (j *statsJob) tableOfCommonest() (*statsTable, error) {
	if len(j.plan.Inputs) == 0 {
		return j.orAllGroups(j.countedTable(true))
	}
	ranking, err := j.rankingJob(j.plan.Functions[0], j.maxRows(), &query.Limit{N: j.maxRows()})
	if err != nil {
		return nil, err
	}
	ranked, err := ranking.countedTable(true)
	if err != nil {
		return nil, err
	}
	if ranked.mayLackHigherRows() {
		return nil, errManyCells
	}
	keys := make([]string, len(ranked.rows))
	var least bar
	for i, row := range ranked.rows {
		keys[i], least.result = row.key, row.results[0]
	}
	return j.tableOfGroups(keys, least, ranked)
}

// bar is the result of the last group that a ranking has chosen, which no other group passes. A chosen group can have
// fallen below it by the time that it is summed: lines expire or are deleted, and only some replicas have an unsaved batch.
type bar struct {
	column int
	lowest bool
	result agg.Result
}

func (b *bar) isReachedBy(results []agg.Result) bool {
	own := results[b.column]
	return !b.result.Valid || own.Valid && (own.Number == b.result.Number || own.Number < b.result.Number == b.lowest)
}

// countAtBar counts the groups that still reach the job's bar, if it has one.
func (t *statsTable) countAtBar(cells *agg.Table) {
	if t.bar == nil {
		return
	}
	for own := range cells.Groups {
		for _, cell := range own {
			t.call.overdue(valueWork + cells.States(int(cell)).Bytes()/bytesPerWork)
		}
		if t.call.gaveUp {
			return // addRow heeds that.
		}
		if t.bar.isReachedBy(cells.Results(t.stepper.to.Sub(t.stepper.from), own...)) {
			t.atBar++
		}
	}
}

// tableOfGroups sums only the groups that a ranking has chosen. Whatever the ranking lacks, the table lacks too.
func (j *statsJob) tableOfGroups(keys []string, least bar, ranked *statsTable) (t *statsTable, err error) {
	requestBytes := 0
	for _, key := range keys {
		requestBytes += len(key)
	}
	requests := reservation{call: j.call}
	defer requests.release()
	switch {
	case requestBytes > maxLeaderBytes || requestBytes*j.call.Shards > secondCountBytes || requests.grow(requestBytes*j.call.Shards) != nil:
		return nil, errManyCells
	case len(keys) == 0:
		t = j.newTable()
		t.missing = ranked.missing
	default:
		chosen := *j
		chosen.bar = &least
		t, err = chosen.summedTable(msg.CellPage{Only: keys}, false)
		if err == nil && t.atBar < len(keys) && j.call.isWhole(t.cellSum) { // A group that was not chosen may now be higher.
			t.discard()
			return nil, errManyCells
		}
	}
	census := make([]agg.Census, len(j.plan.Fields))
	for i, own := range ranked.census[:min(len(ranked.census), len(ranked.plan.Fields))] {
		if own != (agg.Census{}) {
			census[slices.Index(j.plan.Fields, ranked.plan.Fields[i])] = own
		}
	}
	summed := t.missing
	t.missing = func(shard line.ShardID) string { return cmp.Or(ranked.missing(shard), summed(shard)) }
	t.census, t.lacksGroups = agg.MergeCensuses(census, t.census), t.lacksGroups || ranked.lacksGroups
	t.dropped = t.dropped || ranked.dropped || ranked.unlisted > 0
	return t, err
}

// countedTable makes the rows of a plan with no states from a counter's replies. If the shards' first replies
// lack some groups, it seeks the commonest if it may, and otherwise fails.
func (j *statsJob) countedTable(seekCommonest bool) (*statsTable, error) {
	c, request, limits := j.call, j.request, FullLimits(MaxValues)
	if j.plan.Top > 0 && j.plan.RanksByLines() && request.Step == 0 && !slices.ContainsFunc(j.plan.Fields, j.plan.Query.MayMake) {
		limits = FullLimits(max(j.plan.Top, leastRanked))
	}
	limits.OnePass = !seekCommonest
	if j.plan.IsPlainCount() { // Nodes then share what they have found with a search for the same lines.
		request.Plan, _ = j.plan.Query.Lines().Encode() // It is a part of what has been encoded.
	} else {
		request.Aggregate = msg.CountKeys
	}
	g := c.NewGroup()
	defer g.Close()
	n := g.newCounter(request, limits)
	defer func() {
		n.shrink()
		c.permit.Give(n.forced)
	}()
	for limits.OnePass && n.undercount == 0 && g.owed[n.part] > 0 {
		if err := g.wait(c.Budget.Deadline()); err != nil && !errors.Is(err, fanout.ErrDeadline) {
			return nil, err
		}
	}
	isCut := func() bool { return limits.OnePass && n.undercount > 0 }
	if !isCut() {
		if err := n.await(); err != nil {
			return nil, err
		}
	}
	if isCut() {
		return nil, errManyCells
	}
	t := j.newTable()
	t.missing, t.unlisted = n.missing, n.unlisted
	if err := t.addCounts(n); err != nil && !errors.Is(err, errOverdue) {
		return nil, err
	}
	return t, nil
}

// addCounts adds the rows of a settled counter.
func (t *statsTable) addCounts(n *counter) error {
	if n.err != nil {
		return n.err
	}
	cells, only := t.plan.NewTable(), agg.SetOf(n.only)
	var key []byte
	err := n.eachPart(func(part countPart) error {
		_ = part.table.Rows(&n.cells, func(value []byte, present bool, own []msg.Cell) { // The counter has read the table.
			switch {
			case n.request.Aggregate == msg.CountKeys || n.request.By == "":
				key = append(key[:0], value...)
			case present:
				key = agg.AppendKey(key[:0], &agg.Value{Text: scan.String(value)})
			default:
				key = agg.AppendKey(key[:0], nil)
			}
			wanted := (!present || only == nil || only[string(value)]) && cells.Bytes() <= maxPagerBytes && !t.call.overdue(valueWork/4*len(own))
			for _, cell := range own {
				t.lines += cell.Count
				if wanted {
					cells.AddLines(scan.String(key), t.stepper.stepOf(cell.Step), cell.Count)
				}
			}
		})
		switch {
		case t.call.gaveUp:
			return errOverdue
		case cells.Bytes() > maxPagerBytes:
			return errManyCells
		case cells.Len() > largeTally && !n.large:
			return n.grow()
		}
		return nil
	})
	if err != nil {
		return err
	}
	return t.add(cells)
}
