package syntax

import (
	"regexp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
)

func init() {
	stages["rename"] = stageSyntax{
		parse: (*parser).parseRename,
		shape: regexp.MustCompile(`^rename\s+` + stageName + `\s+(?i:as)\s+` + stageName + `(?:\s*,|` + stageEnd + `)`),
	}
}

func (p *parser) parseRename(q *Query, _ int) error {
	s := new(query.Rename)
	q.add(s)
	return p.parseList("rename", func() error {
		start := p.at
		from, err := p.parseStageField(q)
		if err != nil {
			return err
		}
		to, offset, err := p.parseNewName(helpOf("rename").Form)
		switch {
		case err != nil:
			return err
		case q.Aggregate == nil && from == query.MessageField:
			return p.errorAt(start, "the message is not a field; to copy it, write | extract /(?s)(?P<%s>.*)/", to)
		case slices.Contains(p.columns, to):
			return p.errorAt(offset, "the rows have a column %s already", spellName(to))
		}
		s.Pairs = append(s.Pairs, query.NewName{From: from, To: to})
		if q.Aggregate != nil {
			p.columns = (&query.Rename{Pairs: s.Pairs[len(s.Pairs)-1:]}).Columns(query.Columns{Values: p.columns}).Values
		}
		return nil
	})
}
