package syntax

import (
	"errors"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A row's groups are followed back through the stages, to tests of its lines' fields. Where a second stats
// takes only some rows of the first, a subquery finds those. So the one row of
//
//	* | stats count() as n by host | where n:<10 | stats count()
//
// has the lines of host:in(* | stats count() as n by host | where n:<10 | fields host).

// RowLines is a query for the lines behind a row of statistics.
type RowLines struct {
	Query string
	// Caveat, unless it is empty, says how the query's lines may differ from the row's.
	Caveat string
	Exact  ExactLines
	// Count, unless it is empty, is the row's column that says how many lines were counted.
	Count string
	// Values, unless it is nil, has the fields' values from which ExactLinesOf finds the Exact lines, given only the Query.
	Values map[string]string
}

const (
	caveatWider = "No query finds just the lines that were counted, so others may be among these."
	caveatOther = caveatWider + " Some may be left out."
)

// LinesOfRow returns the query for the row that has these groups. If column names a function with a condition, the lines meet that too.
// stepped says that the row is of one step, to which the caller narrows the range.
func (q *Query) LinesOfRow(by map[string]string, column string, stepped bool) (RowLines, error) {
	if q.Aggregate == nil {
		return RowLines{}, errors.New("only a query with stats has rows")
	}
	var tests []groupTest
	for _, name := range q.Columns().By {
		tests = append(tests, newGroupTest(name, by))
	}
	var found RowLines
	second, last := q.laterStats()
	tests, whole := testsBefore(q.Table[second:], tests)
	if !whole || slices.ContainsFunc(q.Table[second:last], dropsRows) || q.hidesGroups() || slices.ContainsFunc(tests, groupTest.isCut) {
		found.Caveat = caveatWider
	}
	ofGroups, whole := testsBefore(q.Table[:second], tests)
	ofFields, allGroups := testsOfInput(q.Aggregate, ofGroups)
	terms := spellTests(ofFields)
	lines, err := Parse(q.LinesSource())
	if err != nil {
		return found, err
	}
	condition, isExact := q.conditionOf(column)
	terms, found.Count = append(terms, condition...), q.countColumn(condition)
	if !isExact {
		found.Caveat = caveatWider
	}
	var taken takenGroups
	if second < len(q.Table) && (!whole || !allGroups || slices.ContainsFunc(q.Table[:second], dropsRows)) {
		var caveat string
		taken, caveat = q.groupsTaken(second, tests, ofGroups, stepped)
		if _, err := lines.Narrow(taken.term); err != nil { // It has too many subqueries, say, or a fields stage has dropped the group.
			taken, caveat = takenGroups{}, caveatWider
		}
		if taken.term != "" && (q.testsTexts(ofGroups) || taken.lacksCopy) {
			caveat = caveatOther
		}
		if !strings.HasPrefix(caveat, found.Caveat) {
			caveat = strings.TrimSpace(found.Caveat + " " + caveat)
		}
		found.Caveat = caveat
	}
	exact, pastLimit := lines.exactLines(ofFields, terms[len(ofFields):], taken)
	if pastLimit != nil && !strings.Contains(found.Caveat, caveatWider) {
		found.Caveat = strings.TrimSpace(caveatWider + " " + found.Caveat)
	}
	found.Query, found.Exact = lines.Source, exact
	if taken.term == "" {
		found.Values = valuesOf(ofFields)
	}
	if filter := strings.TrimSpace(strings.Join(append(terms, taken.term), " ")); filter != "" {
		found.Query, err = lines.Narrow(filter)
	}
	return found, err
}

// laterStats returns the places in Table of the first and the last stats there. Both are its length if there is none.
func (q *Query) laterStats() (first, last int) {
	first, last = len(q.Table), len(q.Table)
	for i, stage := range q.Table {
		if _, ok := stage.(*agg.Regroup); ok {
			first, last = min(first, i), i
		}
	}
	return first, last
}

// hidesGroups reports whether the answer lacks a group of the last stats.
func (q *Query) hidesGroups() bool {
	stats := q.Aggregate
	if _, last := q.laterStats(); last < len(q.Table) {
		stats = q.Table[last].(*agg.Regroup).Plan.Stats
	}
	return len(q.Columns().By) < len(stats.By)
}

func dropsRows(stage query.TableStage) bool {
	_, filters := stage.(*query.Where)
	return filters || ranksRows(stage)
}

func ranksRows(stage query.TableStage) bool {
	switch stage.(type) {
	case *query.Limit, *query.StepLimit, *query.Top:
		return true
	}
	return false
}

// testsBefore turns tests of the rows that some stages give into tests of those that they take. whole says that none was lost.
func testsBefore(stages []query.TableStage, tests []groupTest) (_ []groupTest, whole bool) {
	count := len(tests)
	tests = slices.Clone(tests)
	for _, stage := range slices.Backward(stages) {
		switch stage := stage.(type) {
		case *agg.Regroup:
			tests, _ = testsOfInput(stage.Plan.Stats, tests)
		case *query.Rename:
			for _, pair := range slices.Backward(stage.Pairs) {
				for i := range tests {
					if tests[i].name == pair.To {
						tests[i].name = pair.From
					}
				}
			}
		case *query.Math:
			tests = slices.DeleteFunc(tests, func(t groupTest) bool { return slices.Contains(stage.Makes().Names, t.name) })
		}
	}
	return tests, len(tests) == count
}

// testsOfInput is testsBefore for one stats. A test of a function's result is lost.
func testsOfInput(stats *query.Stats, tests []groupTest) (before []groupTest, whole bool) {
	for _, t := range tests {
		if at := slices.Index(stats.Columns().By, t.name); at >= 0 {
			before = append(before, t.before(stats.By[at]))
		}
	}
	return before, len(before) == len(tests)
}

// takenGroups finds the lines of some groups of a field, by a term with a subquery.
type takenGroups struct {
	field, term string
	// wholeTerm, unless it is empty, is the same for the copy that wholeCopy makes of the field.
	wholeTerm string
	// lacksCopy says that the term goes by the field itself, and so takes an array for its elements.
	lacksCopy bool
}

// groupsTaken returns the groups of the first stats that reach the second, at that place in Table, and pass some tests there.
// settled are the tests of the first stats' own rows.
func (q *Query) groupsTaken(second int, tests, settled []groupTest, stepped bool) (taken takenGroups, caveat string) {
	open := slices.DeleteFunc(slices.Clone(q.Aggregate.By), func(g query.Group) bool {
		return slices.ContainsFunc(settled, func(t groupTest) bool { return t.name == g.Name && t.isOneGroup() })
	})
	if len(open) == 0 {
		return taken, ""
	}
	at := slices.IndexFunc(open, func(g query.Group) bool { return g.Width == "" })
	// One step would be ranked otherwise than the whole range. And this subquery needs the step's range, while the query's own need the whole.
	if at < 0 || stepped && (slices.ContainsFunc(q.Table[:second], ranksRows) || len(q.Subqueries()) > 0) {
		return taken, caveatWider
	}
	field := open[at].Field
	if len(open) > 1 {
		caveat = caveatWider
	}
	if field != query.MessageField && field != query.DatasetField && field != query.ClusterField && (q.MayMake(field) || !q.Use(field).Required) {
		caveat = strings.TrimSpace(caveat + " Any of the row's lines that lack " + spellName(field) + " are left out.")
	}
	column := query.Columns{By: []string{field}}
	for _, stage := range q.Table[:second] {
		column = stage.Columns(column)
	}
	typed := slices.IndexFunc(q.typed, func(s typedStage) bool { return s.word == "stats" && s.at > q.statsAt })
	if len(column.By) == 0 {
		return taken, caveatWider
	}
	in := func(name, rows, column string) string {
		rows = strings.TrimSpace(rows)
		if strings.HasPrefix(rows, "|") {
			rows = "* " + rows
		}
		if len(tests) > 0 {
			rows += " | where " + strings.Join(spellTests(tests), " ")
		}
		return spellName(name) + ":in(" + rows + " | fields " + spellName(column) + ")"
	}
	source := q.Source[:q.typed[typed].at]
	taken = takenGroups{field: field, term: in(field, source, column.By[0])}
	statsEnd := q.typed[slices.IndexFunc(q.typed, func(s typedStage) bool { return s.at > q.statsAt })].at
	byCopy := source[:q.statsAt] + wholeCopy(field) + " " + strings.TrimSpace(source[q.statsAt:statsEnd]) + ", " + copyField + " " + source[statsEnd:]
	if whole := in(copyField, byCopy, copyField); field != query.DatasetField && !agg.FoldsCase(field) {
		if _, err := Parse(whole); err == nil {
			taken.wholeTerm = whole
		} else { // A fields stage drops the copy.
			taken.lacksCopy = true
		}
	}
	return taken, caveat
}
