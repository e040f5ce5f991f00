package search

import (
	"fmt"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// checkSpellings tells if an unquoted amount matched another spelling of itself, as 2.10 matches 2.1.
func (a *advisor) checkSpellings(amount syntax.Amount) {
	if len(amount.Leaf.Field) > maxNameLength || a.empty && !amount.Negated || amount.Unusual != "" && !a.hasUnusualSpellings(amount) {
		return
	}
	found, _ := a.newestOf(amount.Others())
	if found == nil {
		return
	}
	other := "another spelling"
	if example := exampleIn(found, amount.Leaf.Field); example != "" {
		other = query.Quote(example)
	}
	a.hints = append(a.hints, api.Hint{
		Message: fmt.Sprintf("In the field %s, %s also matched %s, which is the same %v. Quotes match only the spelling inside them.",
			query.Quote(amount.Leaf.Field), amount.Leaf.Value, other, amount.Leaf.Kind),
		Query: amount.Quoted(),
	})
}

// hasUnusualSpellings reports whether the field is known to have values such as 007 or 7.0. Most
// filters on a status or an ID would otherwise cost a probe each, which would read the whole range to find nothing.
func (a *advisor) hasUnusualSpellings(amount syntax.Amount) bool {
	return a.example(subject{amount.Leaf.Field, amount.Leaf.Kind, unusualValues}, amount.Unusual, func(string) bool { return true }) != ""
}
