package search

import (
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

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
	nearest := nearestName(name, names)
	if nearest == "" {
		return suggestion{}
	}
	return suggestion{"The nearest name is " + query.Quote(nearest) + ".", q.Rename(name, nearest)}
}

var nameSeparators = strings.NewReplacer(".", "", "_", "", "-", "", " ", "")

// nearestName returns the name that differs least, or "" if none is near. Letter case
// and separators cost nothing, and a prefix such as "http." counts as one slip.
func nearestName(typed string, names []string) (nearest string) {
	lower := strings.ToLower(typed)
	bare := nameSeparators.Replace(lower)
	least := min((len(bare)+2)/5, 2) + 1 // one slip is allowed from 3 bytes, and two from 8
	for _, name := range slices.Concat(names, []string{query.MessageField}) {
		other := strings.ToLower(name)
		otherBare, slips := nameSeparators.Replace(other), least
		switch {
		case name == typed:
		case strings.HasSuffix(other, "."+lower) || strings.HasSuffix(lower, "."+other):
			slips = 1
		case isSwap(bare, otherBare):
			slips = 1
		case max(len(bare)-len(otherBare), len(otherBare)-len(bare)) < least:
			slips = levenshtein.ComputeDistance(bare, otherBare)
		}
		if slips < least {
			nearest, least = name, slips
		}
	}
	return nearest
}

// isSwap reports whether two names differ only in the order of two neighbouring bytes.
func isSwap(a, b string) bool {
	if len(a) != len(b) {
		return false
	}
	for i := 0; i+1 < len(a); i++ {
		if a[i] != b[i] {
			return a[i] == b[i+1] && a[i+1] == b[i] && a[i+2:] == b[i+2:]
		}
	}
	return false
}
