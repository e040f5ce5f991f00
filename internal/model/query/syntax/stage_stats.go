package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

func init() { stages["stats"] = stageSyntax{parse: (*parser).parseStats} }

// parseStats reads what follows the word stats.
//
//	function { "," function } [ "by" field { "," field } ]
func (p *parser) parseStats(q *Query, start int) error {
	stats := new(query.Stats)
	for more := true; more; more = p.takeComma() {
		offset := p.at
		f, err := p.parseFunction(q)
		switch {
		case err != nil:
			return err
		case len(stats.Functions) == query.MaxFunctions:
			return p.errorAt(offset, "stats may have %d functions", query.MaxFunctions)
		case slices.ContainsFunc(stats.Functions, func(other query.Function) bool { return other.Label == f.Label }):
			return p.errorAt(offset, `two functions are called %s; rename one with "as"`, f.Label)
		}
		stats.Functions = append(stats.Functions, f)
	}
	for more := p.takeKeyword("by"); more; more = p.takeComma() {
		offset := p.at
		name, err := p.parseStageField(q)
		switch {
		case err != nil:
			return err
		case len(stats.By) == query.MaxByFields:
			return p.errorAt(offset, "stats may go by %d fields", query.MaxByFields)
		case slices.Contains(stats.By, name):
			return p.errorAt(offset, "this field is named twice")
		}
		stats.By = append(stats.By, name)
	}
	q.Aggregate, q.statsAt = stats, start
	if !p.atStageEnd() && !strings.HasPrefix(p.rest(), "|") {
		return p.errorAt(p.at, "expected a comma or the end of the stage, as in stats count(), max(took_ms) by service, host")
	}
	return nil
}

func (p *parser) takeComma() bool {
	p.skipSpace()
	taken := p.take(",")
	p.skipSpace()
	return taken
}

func (p *parser) parseFunction(q *Query) (query.Function, error) {
	f, offset := query.Function{}, p.at
	name, err := p.parseName()
	if err != nil || !p.take("(") {
		return f, p.errorAt(offset, "expected a function with its parentheses, such as count() or p99(took_ms)")
	}
	f.Name = strings.ToLower(name)
	p.skipSpace()
	start := p.at
	if !strings.HasPrefix(p.rest(), ")") && !p.take("*") {
		f.Field, err = p.parseStageField(q)
		if err != nil {
			return f, err
		}
	}
	f.Label = f.Name + "(" + p.src[start:p.at] + ")"
	p.skipSpace()
	if !p.take(")") {
		return f, p.errorAt(p.at, `expected ")": a function takes one field`)
	}
	if err := agg.Check(f); err != nil {
		return f, p.errorAt(offset, "%v", err)
	}
	if p.takeKeyword("as") {
		f.Label, err = p.parseName()
	}
	return f, err
}
