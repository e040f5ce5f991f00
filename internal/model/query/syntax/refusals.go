package syntax

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// Not every question takes every query. Each function here returns an *Error with the place of the part that is not taken, or nil.

func (q *Query) errorAt(offset int, format string, args ...any) error {
	p := parser{src: q.Source}
	return p.errorAt(offset, format, args...)
}

// firstOnLines returns the first stage before any stats that has one of some words.
func (q *Query) firstOnLines(words ...string) (typedStage, bool) {
	at := slices.IndexFunc(q.typed, func(s typedStage) bool {
		return slices.Contains(words, s.word) && (q.Aggregate == nil || s.at < q.statsAt)
	})
	if at < 0 {
		return typedStage{}, false
	}
	return q.typed[at], true
}

// RefuseStats is for a caller that needs lines.
func (q *Query) RefuseStats() error {
	if q.Aggregate == nil {
		return nil
	}
	return q.errorAt(q.statsAt, `a query with stats gives a table, not lines: run it with "shardlight search" or /api/v1/stats`)
}

// RefuseOrder is for a caller that needs every line, in order of time or in none.
func (q *Query) RefuseOrder() error {
	if s, ok := q.firstOnLines("sort", "limit"); ok {
		return q.errorAt(s.at, `%s on lines works only in a search: leave it out here, or run the query with "shardlight search" or /api/v1/search`, s.word)
	}
	return nil
}

// RefuseSubqueries is for a question, such as "a tail", that has no one range for them.
func (q *Query) RefuseSubqueries(question string) error {
	if q.subqueryAt == 0 {
		return nil
	}
	return q.errorAt(q.subqueryAt, "%s takes no subquery: run that first, and write its values as FIELD:(a OR b)", question)
}

// RefuseSteps is for a question that has steps.
func (q *Query) RefuseSteps() error {
	if q.lateTopAt == 0 {
		return nil
	}
	return q.errorAt(q.lateTopAt, "with a step, top ranks groups over the whole range, so it comes straight after the first stats; for rows, write | sort by F desc | limit N")
}

// RefuseForDelete is for a delete, which takes whole lines, and each by what it says itself.
func (q *Query) RefuseForDelete() error {
	return cmp.Or(q.refuseAllButFilters("a delete"), q.refuseClusterFilter("a delete"), q.refuseDatasetFilter("a delete", "name the others with --dataset"), q.RefuseAmbiguous())
}

// RefuseForRule is the same for a rule at ingest.
func (q *Query) RefuseForRule() error { return q.refuseAllButFilters("a rule") }

// RefuseForNewRule refuses what would not do what it seems to, though a stored rule may have it.
func (q *Query) RefuseForNewRule() error {
	return cmp.Or(q.refuseClusterFilter("a rule"), q.refuseDatasetFilter("a rule", "go by a field of its lines"), q.RefuseAmbiguous())
}

// refuseClusterFilter is for a filter that runs where no gateway has decided its tests of the cluster.
func (q *Query) refuseClusterFilter(taker string) error {
	for _, m := range q.mentions {
		if m.Name == query.ClusterField {
			return q.errorAt(m.Start, "%s never leaves its cluster, so it cannot test %s: leave that out", taker, m.Name)
		}
	}
	return nil
}

func (q *Query) refuseAllButFilters(taker string) error {
	for _, s := range q.typed {
		if stages[s.word].shape != nil || s.word == "stats" {
			return q.errorAt(s.at, "%s takes every line that matches, and takes it whole, so it has no stage %s", taker, s.word)
		}
	}
	return q.RefuseSubqueries(taker)
}

// ParseRule reads the stored query of a delete. That has none of what RefuseForDelete refuses, so text that looks like it stays text.
func ParseRule(source string) (*Query, error) {
	p := parser{src: source, forRule: true}
	return p.parse()
}
