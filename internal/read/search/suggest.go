package search

import (
	"slices"

	"github.com/shardlight/shardlight/internal/base/nearest"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

// suggestion is a guess at what was meant by a name that no line has.
type suggestion struct {
	advice, query string
}

// suggest looks among the stored names, which are sorted. Its advice is "" if it has none.
func (a *advisor) suggest(field syntax.Field, names []string) suggestion {
	q := a.query
	name := field.Name
	isStored := func(name string) bool {
		_, found := slices.BinarySearch(names, name)
		return found
	}
	for _, stored := range names {
		if quoted := q.QuoteName(name, stored); quoted != "" && stored != name {
			return suggestion{"The name " + query.Quote(stored) + " needs quotes.", quoted}
		}
	}
	plain, original := a.call.service.config.PlainName(name), name+"_original"
	switch {
	case isStored(original):
		return suggestion{"A field that was sent under that name is stored as " + original + ".", q.Rename(name, original)}
	case plain == "time" && !field.MayBeText:
		return suggestion{advice: "A line's time is not a field: times belong in from and to."}
	case plain == query.MessageField || plain != name && isStored(plain):
		return suggestion{"What is sent under that name is stored as " + plain + ".", q.Rename(name, plain)}
	}
	near := nearestName(name, names)
	if near == "" {
		return suggestion{}
	}
	return suggestion{"The nearest name is " + query.Quote(near) + ".", q.Rename(name, near)}
}

// nearestName is the nearest of some stored names, and the message.
func nearestName(typed string, names []string) string {
	return nearest.Name(typed, slices.Concat(names, []string{query.MessageField}))
}
