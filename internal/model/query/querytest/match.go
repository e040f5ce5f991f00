// Package querytest has a slow, plain matcher, written from docs/queries.md and
// sharing no code with package query, and random text and queries in many
// scripts. Tests compare the real matchers and the storage engine with it.
package querytest

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Query is a query's spelling, and its meaning.
type Query struct {
	Source string
	Match  func(r *line.Record) bool
}

// And is "a AND b".
func And(a, b Query) Query {
	return Query{"(" + a.Source + " AND " + b.Source + ")", func(r *line.Record) bool { return a.Match(r) && b.Match(r) }}
}

// Or is "a OR b".
func Or(a, b Query) Query {
	return Query{"(" + a.Source + " OR " + b.Source + ")", func(r *line.Record) bool { return a.Match(r) || b.Match(r) }}
}

// Not is "NOT a".
func Not(a Query) Query {
	return Query{"NOT " + a.Source, func(r *line.Record) bool { return !a.Match(r) }}
}

// term is the query that tests each of a field's values. operand is the term's
// text, for the rule on an array's own text.
func term(field, spelling, operand string, test func(v string) bool) Query {
	if field != "" {
		spelling = quote(field) + spelling
	} else {
		spelling = strings.TrimPrefix(spelling, ":")
	}
	wantsArrayText := !isFilter(field) || strings.ContainsAny(operand, `["`)
	return Query{spelling, func(r *line.Record) bool {
		for _, f := range append(slices.Clip(r.Fields), line.Field{Name: "message", Value: r.Message}) {
			own := field == "" || field == f.Name
			if !own && (f.Name == "message" || !strings.HasPrefix(field, f.Name)) {
				continue
			}
			elements, isArray := elementsOf(f.Value)
			if own && (!isArray || wantsArrayText) && test(f.Value) {
				return true
			}
			for _, e := range elements {
				if (own || f.Name+e.path == field) && test(e.text) {
					return true
				}
			}
		}
		return false
	}}
}

func isFilter(field string) bool { return field != "" && field != "message" }

// Text is a term with wildcards. Each of its pieces is "*", "?" or text, and no two
// pieces of text are neighbours. With whole it is field==pieces, and otherwise field:pieces.
func Text(field string, whole bool, pieces ...string) Query {
	spelling := ":"
	if whole {
		spelling = "=="
	}
	for _, p := range pieces {
		if !isWildcard(p) {
			p = quote(p)
		}
		spelling += p
	}
	return term(field, spelling, strings.Join(pieces, ""), func(v string) bool {
		if equal, typed := typedEqual(pieces, v); typed && isFilter(field) {
			_, isAmount := typedOrder(pieces[0], pieces[0])
			return equal && (!isAmount || len(pieces) > 1 || strings.EqualFold(v, pieces[0]))
		}
		return matchText(pieces, v, whole)
	})
}

// Amount is Text for an unquoted number, duration or address, any spelling of which matches.
func Amount(field string, whole bool, amount string) Query {
	spelling := ":"
	if whole {
		spelling = "=="
	}
	return term(field, spelling+amount, amount, func(v string) bool {
		if equal, typed := typedEqual([]string{amount}, v); typed && isFilter(field) {
			return equal
		}
		return matchText([]string{amount}, v, whole)
	})
}

// Exact is field:=value.
func Exact(field, value string) Query {
	return term(field, ":="+quote(value), value, func(v string) bool { return canonical(v) == canonical(value) })
}

// Regexp is field:/expr/.
func Regexp(field, expr string) Query {
	re := regexp.MustCompile(expr)
	return term(field, ":/"+expr+"/", "", func(v string) bool {
		if !strings.Contains(expr, "\x1b") {
			v = terminalEscape.ReplaceAllString(v, "")
		}
		return re.MatchString(v)
	})
}

// Compare is field:>bound, with any of the four relations.
func Compare(field, relation, bound string) Query {
	return term(field, ":"+relation+bound, "", func(v string) bool {
		order, ok := typedOrder(v, bound)
		return ok && strings.Contains(relation, [...]string{"<", "=", ">"}[order+1])
	})
}

// Present is field:*.
func Present(field string) Query {
	return term(field, ":*", "[", func(string) bool { return true })
}
