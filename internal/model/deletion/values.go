package deletion

import (
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// OfValues returns the filter for the lines whose field has one of some values, whole and exactly, or as an element.
// It keeps only their hashes.
func OfValues(field string, values []string) Filter { return ofMembers(query.NewIn(field, values)) }

func ofMembers(leaf *query.Node) Filter {
	return Filter{&syntax.Query{Plan: &query.Plan{Filter: leaf}}}
}

// Values returns how many different values the filter has, or 0 unless it is from OfValues.
func (f Filter) Values() int { return f.Query.Filter.MemberCount() }

// valuesText is what a rule of valuesLanguage stores in the place of a query: the field's name, sized, and then the hashes.
func (f Filter) valuesText() string {
	leaf := f.Query.Filter
	return string(appendSized(nil, []byte(leaf.Field))) + leaf.MemberHashes()
}

func parseValues(text []byte) (*syntax.Query, error) {
	field, hashes, ok := cutSized(text)
	if !ok {
		return nil, ErrDamaged
	}
	leaf, ok := query.InOfHashes(string(field), string(hashes))
	if !ok {
		return nil, ErrDamaged
	}
	return ofMembers(leaf).Query, nil
}
