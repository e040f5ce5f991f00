package syntax

import (
	"regexp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

// stageName is a name in a stage's shape, and stageEnd what may follow a stage.
const stageName, stageEnd = `(?:[^\s,()|"]+(?:\([^()]*\))?|\$?"(?:[^"\\]|\\.)*")`, `\s*(?:$|\)|\|\s)`

func init() {
	stages["fields"] = stageSyntax{parse: (*parser).parseFields, shape: regexp.MustCompile(`^fields\s+` + stageName + `(?:\s*,|` + stageEnd + `)`)}
}

func (p *parser) parseFields(q *Query, _ int) error {
	s := new(query.Keep)
	err := p.parseList("fields", func() error {
		offset := p.at
		name, err := p.parseOperandName(q, p.parseName, true)
		if err == nil && slices.Contains(s.Names, name) {
			return p.errorAt(offset, "this field is named twice")
		}
		s.Names = append(s.Names, name)
		return err
	})
	q.add(s)
	return err
}
