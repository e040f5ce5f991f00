package syntax

import "github.com/shardlight/shardlight/internal/model/query"

func init() {
	stages["json"] = unpacking(func(from string) query.LineStage { return &query.JSON{Unpacking: query.Unpacking{From: from}} })
	stages["logfmt"] = unpacking(func(from string) query.LineStage { return &query.Logfmt{Unpacking: query.Unpacking{From: from}} })
}

// unpacking returns the syntax of a stage that takes only the field to read, if that.
func unpacking(newStage func(from string) query.LineStage) stageSyntax {
	return stageSyntax{parse: func(p *parser, q *Query, _ int) error {
		from, err := p.parseSource(q)
		q.Stages = append(q.Stages, newStage(from))
		return err
	}}
}
