package syntax

import (
	"regexp"

	"github.com/shardlight/shardlight/internal/model/query"
)

// startsSubquery is an in( whose text has a filter or a stage. Without either it is another tool's list of values, which is text with a hint.
var startsSubquery = regexp.MustCompile(`(?s)^in\((?:[^()]*[:=<>|]|.*\|\s+fields\s)`)

// parseSubquery reads in(QUERY | fields NAME), or returns nil and takes nothing if that does not come next.
func (p *parser) parseSubquery(field string) (*query.Node, error) {
	if p.forRule || !startsSubquery.MatchString(p.rest()) {
		return nil, nil
	}
	start := p.at
	p.subqueries++
	if p.subqueries > query.MaxSubqueries {
		return nil, p.errorAt(start, "a query may have %d subqueries", query.MaxSubqueries)
	}
	p.at += len("in(")
	outer, outerScope := p.progress, p.scope
	p.scope = scope{start: p.at}
	p.textParens, p.textBars, p.previous = 0, 0, noShape
	sub, err := p.parseQuery()
	switch {
	case err != nil:
		return nil, err
	case !p.take(")"):
		return nil, p.errorAt(start+len("in"), `this "(" is never closed`)
	case sub.OnlyField() == "":
		return nil, p.errorAt(p.at-len(")"), "a subquery ends with the one field that has its values, as in trace_id:in(level:error | fields trace_id)")
	}
	p.scope, p.textParens, p.textBars = outerScope, outer.textParens, outer.textBars
	// The names inside are of other lines than those that reach this filter.
	p.inner = append(p.inner, p.mentions[len(outer.mentions):]...)
	p.mentions, p.amounts = p.mentions[:len(outer.mentions)], p.amounts[:len(outer.amounts)]
	if p.subqueryAt == 0 {
		p.subqueryAt = start
	}
	p.leaves++
	return query.NewSubquery(field, sub.Plan), nil
}
