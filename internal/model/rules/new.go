package rules

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// CheckNew refuses a misleading match in next, unless a stored rule already has it.
func CheckNew(stored, next []Rule) error {
	for i, rule := range next {
		if rule.Match == "" || slices.ContainsFunc(stored, func(old Rule) bool { return old.Match == rule.Match }) {
			continue
		}
		q, err := syntax.Parse(rule.Match)
		if err == nil {
			err = q.RefuseForNewRule()
		}
		if err != nil {
			return &Error{i, err}
		}
	}
	return nil
}
