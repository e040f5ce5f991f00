package syntax

import (
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/model/query"
)

// Many stages take the fields of lines or, after stats, the columns of rows. The columns are all known, so a wrong name is an error.

// bothStage runs on lines or on rows.
type bothStage interface {
	query.LineStage
	query.TableStage
}

func (q *Query) add(s bothStage) {
	if q.Aggregate == nil {
		q.Stages = append(q.Stages, s)
	} else {
		q.Table = append(q.Table, s)
	}
}

// takeLabel takes a column's name that has parentheses, such as p99(took), if one comes next.
func (p *parser) takeLabel() (label string, ok bool) {
	at := slices.IndexFunc(p.columns, func(name string) bool { return strings.HasSuffix(name, ")") && strings.HasPrefix(p.rest(), name) })
	if at < 0 {
		return "", false
	}
	p.at += len(p.columns[at])
	return p.columns[at], true
}

// parseOperandName reads the name of a field or a column with readName. It may be time only if mayBeTime is set.
func (p *parser) parseOperandName(q *Query, readName func() (string, error), mayBeTime bool) (name string, err error) {
	p.skipSpace()
	start := p.at
	name, isLabel := p.takeLabel()
	if !isLabel {
		name, err = readName()
	}
	switch {
	case err != nil:
		return "", err
	case pushed.IsHidden(name):
		return "", p.errorAt(start, "%v", pushed.CheckName(name))
	case name == query.TimeField && mayBeTime:
	case name == query.TimeField:
		return "", p.errorAt(start, "time is not a field: to divide by time, give a step")
	case q.Aggregate != nil:
		return name, p.checkColumn(name, start)
	case q.Drops(name):
		return "", p.errorAt(start, "an earlier fields stage has dropped %s", spellName(name))
	case !q.MayMake(name):
		p.mentions = append(p.mentions, mention{Field: Field{Name: name}, Span: query.Span{Start: start, End: p.at}, termEnd: p.at})
	}
	return name, nil
}

// parseStageField reads the name of a field or a column that a stage uses, and mentions it if it must be a stored one.
func (p *parser) parseStageField(q *Query) (string, error) {
	return p.parseOperandName(q, p.parseName, false)
}

// unclearColumn returns a function's label that is also a group's name or the rows' time, or "" if there is none.
func unclearColumn(columns []string) string {
	seen := make(map[string]bool, len(columns))
	for _, name := range columns {
		if name == query.TimeField || seen[name] {
			return name
		}
		seen[name] = true
	}
	return ""
}

func (p *parser) checkColumn(name string, offset int) error {
	if slices.Contains(p.columns, name) {
		return nil
	}
	return p.errorAt(offset, "the rows have no column %s here; they have %s", spellName(name), strings.Join(p.columns, ", "))
}

// parseNewName reads "as" and the name of a new field or column. example shows the whole stage.
func (p *parser) parseNewName(example string) (name string, offset int, err error) {
	if !p.takeKeyword("as") {
		return "", 0, p.errorAt(p.at, `expected "as" and a name, as in %s`, example)
	}
	offset = p.at
	name, err = p.parseName()
	if err == nil && query.IsReserved(name) {
		err = p.errorAt(offset, "nothing can be named time or message")
	}
	return name, offset, err
}

// parseList reads the items of the stage with this word, which commas part, up to its end.
func (p *parser) parseList(word string, parseItem func() error) error {
	for count, more := 0, true; more; count, more = count+1, p.takeComma() {
		if count == query.MaxNames {
			return p.errorAt(p.at, "%s may list %d things", word, query.MaxNames)
		}
		if err := parseItem(); err != nil {
			return err
		}
	}
	if !p.atStageEnd() && !strings.ContainsAny(p.rest()[:1], "|)") {
		return p.errorAt(p.at, "expected a comma or the end of the stage, as in %s", helpOf(word).Form)
	}
	return nil
}
