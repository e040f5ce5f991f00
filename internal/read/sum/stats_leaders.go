package sum

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// A ranking by lines, by the highest maximum or by the lowest minimum can find its groups first, and then sum only those.
// The strategies in this file fail with errManyCells where that does not work out, and every group must be summed.

// maxTies is how many groups may tie with the last of those that lead by an extreme.
const maxTies = 1000

// fewCells is how many cells a shard may have before it is cheaper to find the leading groups first.
func (j *statsJob) fewCells() int {
	const inAll, least, most = 1 << 20, 2000, 32_000
	return max(min(inAll/j.call.Sources, most), least, 2*j.maxRows())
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
	plan := j.question.Plan.Lines()
	plan.Aggregate, plan.Table = &query.Stats{Functions: []query.Function{f}, By: j.plan.By}, stages
	return j.call.newStatsJob(Question{Plan: plan, Steps: Steps{From: j.stepper.From, To: j.stepper.To}, Rows: rows})
}

// byExtreme is the strategy that finds the groups which lead by an extreme, with all that may win a tie, and then sums those.
type byExtreme struct {
	job     *statsJob
	extreme query.Function
	leading agg.Leading
}

func (s byExtreme) first() (*pass, error) {
	order := &query.Sort{Keys: []query.SortKey{{Name: s.extreme.Label, Descending: !s.leading.Lowest}}}
	ranking, err := s.job.rankingJob(s.extreme, s.leading.Groups+maxTies, order)
	if err != nil {
		return nil, err
	}
	ranked := ranking.newTable()
	return ranked.ofCells(msg.CellPage{Leading: s.leading}, func() (*pass, error) { return s.choose(ranked) }), nil
}

func (s byExtreme) choose(ranked *statsTable) (*pass, error) {
	leaders, err := ranked.answer()
	if err != nil {
		return nil, err
	}
	var keys []string
	plan, label := s.job.plan, s.extreme.Label
	least := bar{column: slices.IndexFunc(plan.Functions, func(own query.Function) bool { return own.Label == label }), lowest: s.leading.Lowest}
	for i, row := range leaders.Rows {
		if i >= s.leading.Groups && (s.leading.ByKey || row.Values[label] != leaders.Rows[i-1].Values[label]) {
			break
		}
		keys, least.result = append(keys, plan.KeyOf(row.By)), row.Values[label]
	}
	if leaders.Truncated && len(keys) == len(leaders.Rows) {
		return nil, errManyCells
	}
	return s.job.sumChosen(keys, least, ranked)
}

// byCommonest is the strategy that finds the groups with the most lines, and then sums those.
type byCommonest struct{ job *statsJob }

func (s byCommonest) first() (*pass, error) {
	j := s.job
	ranking, err := j.rankingJob(j.plan.Functions[0], j.maxRows(), &query.Limit{N: j.maxRows()})
	if err != nil {
		return nil, err
	}
	ranked := ranking.newTable()
	return ranked.ofCounts(true, func() (*pass, error) { return s.choose(ranked) }), nil
}

func (s byCommonest) choose(ranked *statsTable) (*pass, error) {
	if ranked.mayLackHigherRows() {
		return nil, errManyCells
	}
	keys := make([]string, len(ranked.rows))
	var least bar
	for i, row := range ranked.rows {
		keys[i], least.result = row.key, row.results[0]
	}
	return s.job.sumChosen(keys, least, ranked)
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

// countAtBar counts the groups that still reach the table's bar, if it has one.
func (t *statsTable) countAtBar(cells *agg.Table) {
	if t.bar == nil {
		return
	}
	for own := range cells.Groups {
		for _, cell := range own {
			t.call.Overdue(ValueWork + cells.States(int(cell)).Bytes()/BytesPerWork)
		}
		if t.call.hasGivenUp() {
			return // addRow heeds that.
		}
		if t.bar.isReachedBy(cells.Results(t.stepper.To.Sub(t.stepper.From), own...)) {
			t.atBar++
		}
	}
}

// sumChosen names the pass that sums only the groups which a ranking has chosen.
func (j *statsJob) sumChosen(keys []string, least bar, ranked *statsTable) (*pass, error) {
	t, page := j.newTable(), msg.CellPage{Only: keys}
	t.bar = &least
	check := func() (*pass, error) {
		if t.atBar < len(keys) && t.isWhole() { // A group that was not chosen may now be higher.
			t.reset()
			return nil, errManyCells
		}
		census := make([]agg.Census, len(j.plan.Fields))
		for i, own := range ranked.census[:min(len(ranked.census), len(ranked.plan.Fields))] {
			if own != (agg.Census{}) {
				census[slices.Index(j.plan.Fields, ranked.plan.Fields[i])] = own
			}
		}
		t.census, t.dropped = agg.MergeCensuses(census, t.census), t.dropped || ranked.dropped || ranked.unlisted > 0
		return nil, nil
	}
	switch {
	case listBytes(&page) > maxLeaderBytes:
		return nil, errManyCells
	case len(keys) == 0:
		j.table = t
		return check()
	}
	return t.ofCells(page, check), nil
}
