package syntax

import "github.com/shardlight/shardlight/internal/model/query"

func init() {
	stages["size"] = stageSyntax{parse: func(_ *parser, q *Query, _ int) error {
		q.Stages = append(q.Stages, new(query.Size))
		return nil
	}}
}
