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
//	function { "," function } [ "by" group { "," group } ]
//	function = name "(" [ field ] ")" [ "if" "(" or ")" ] [ "as" name ]
//	group    = field | "bin(" field "," width ")" [ "as" name ]
func (p *parser) parseStats(q *Query, start int) error {
	stats := new(query.Stats)
	for more := true; more; more = p.takeComma() {
		offset := p.at
		f, err := p.parseFunction(q, start)
		switch {
		case err != nil:
			return err
		case len(stats.Functions) == query.MaxFunctions:
			return p.errorAt(offset, "stats may have %d functions", query.MaxFunctions)
		case slices.Contains(stats.Columns().Values, f.Label):
			return p.errorAt(offset, `two functions are called %s; rename one with "as"`, f.Label)
		}
		stats.Functions = append(stats.Functions, f)
	}
	for more := p.takeKeyword("by"); more; more = p.takeComma() {
		offset := p.at
		g, err := p.parseStatsGroup(q)
		switch {
		case err != nil:
			return err
		case len(stats.By) == query.MaxByFields:
			return p.errorAt(offset, "stats may go by %d fields", query.MaxByFields)
		case slices.Contains(stats.Columns().By, g.Name):
			return p.errorAt(offset, "this field is named twice")
		}
		stats.By = append(stats.By, g)
	}
	if !p.atStageEnd() && !strings.HasPrefix(p.rest(), "|") && (p.start == 0 || p.rest()[0] != ')') {
		return p.errorAt(p.at, "expected a comma or the end of the stage, as in stats count() if (level:error) as bad, max(took_ms) by service, host")
	}
	if q.Aggregate == nil {
		q.Aggregate, q.statsAt = stats, start
		p.implyDataset(q, start)
		return nil
	}
	regroup, err := agg.NewRegroup(stats)
	if err != nil {
		return p.errorAt(start, "%v", err)
	}
	q.Table = append(q.Table, regroup)
	return nil
}

func (p *parser) parseStatsGroup(q *Query) (g query.Group, err error) {
	binned := p.take("bin(")
	offset := p.at
	g.Field, err = p.parseStageField(q)
	g.Name = g.Field
	if err != nil || !binned {
		return g, err
	}
	if p.takeComma() {
		offset = p.at
		g.Width, _ = p.parseName() // No name is no width.
	}
	p.skipSpace()
	if agg.CheckWidth(g.Width) != nil || !p.take(")") {
		return g, p.errorAt(offset, "%v", agg.ErrWidth)
	}
	if before := p.at; p.takeKeyword("as") {
		p.at = before
		g.Name, _, err = p.parseNewName("")
	}
	return g, err
}

func (p *parser) takeComma() bool {
	p.skipSpace()
	taken := p.take(",")
	p.skipSpace()
	return taken
}

func (p *parser) parseFunction(q *Query, stageStart int) (query.Function, error) {
	f, offset := query.Function{}, p.at
	name, err := p.parseName()
	if err != nil || !p.take("(") {
		return f, p.errorAt(offset, "expected a function with its parentheses, such as count() or p99(took_ms)")
	}
	f.Name = strings.ToLower(name)
	p.skipSpace()
	start := p.at
	if !strings.HasPrefix(p.rest(), ")") && !p.take("*") {
		f.Field, err = p.parseOperandName(q, p.parseName, true)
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
	if p.takeKeyword("if") {
		open := p.at
		f.If, err = p.parseIf(q, stageStart)
		if err != nil {
			return f, err
		}
		f.Label += " if " + p.src[open:p.at]
	}
	if p.takeKeyword("as") {
		f.Label, err = p.parseName()
	}
	return f, err
}

// parseIf reads what follows a function's "if".
func (p *parser) parseIf(q *Query, stageStart int) (*query.Node, error) {
	open := p.at
	if !p.take("(") {
		return nil, p.errorAt(open, "expected a query in parentheses, as in count() if (level:error)")
	}
	filter, err := p.parseCondition(q, stageStart)
	if err == nil && !p.take(")") {
		err = p.errorAt(open, `this "(" is never closed: if takes a filter, with no stages`)
	}
	return filter, err
}
