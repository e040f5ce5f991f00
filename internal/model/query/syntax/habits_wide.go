package syntax

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/internal/model/query"
)

// These habits take in a filter's name, or several terms. So they are tried
// before a term is read, whether it then turns out to be a filter or text.

const (
	habitName   = `[\pL_@][\pL\d_.-]*`
	habitQuoted = `"[^"]*"|'[^']*'`
	habitValue  = `(?:` + habitQuoted + `|[^\s,;&|"(){}]+)`
	habitFilter = habitName + `(?:\s*[!=]?=\s*|[:<>])` + habitValue

	comparisonAdvice = "A comparison was searched for as text, because it needs a number, a duration or an address. Times belong in from and to."
	rangeAdvice      = "A range was searched for as text. It is written name:[500 TO 599]."
	operatorAdvice   = "Another tool's operator was searched for as text. A filter takes :, =, !=, <, <=, > or >=."
)

var wideHabits = []habit{
	newHabit(`(?:(?:"[^"]*"|[^\s"()])(?:"[^"]*"|\([^\s()]*\)|[^\s"()])*?)?(?:&&|\|\|)(?:"[^"]*"|[^\s")])*`, false, func(m []string) string {
		if spaced := spaceOut(m[0], symbolOrQuoted); spaced != m[0] && !wholeExpression.MatchString(m[0]) {
			return spaced
		}
		return ""
	}, "&& and || are operators only with a space on each side."),
	newHabit(`\{\s*(`+habitFilter+`(?:\s*,\s*`+habitFilter+`)*)\s*\}`, false, func(m []string) string { return spaceOut(m[1], separatorOrQuoted) },
		"Braces were searched for as text. Filters need none."),
	newHabit(habitFilter+`(?:\s*[,;&]\s*`+habitFilter+`|\|`+habitFilter+`)+`, false, func(m []string) string {
		if name, value, _ := strings.Cut(m[0], ":"); value != "" && isUsualName(name) && isPasted(name, value) {
			return ""
		}
		return spaceOut(m[0], separatorOrQuoted)
	}, "What stands between the filters was searched for as text. Filters are joined by a space, AND or OR."),
	newHabit(`((?:level|host|service)(?:!?=|:)`+habitValue+`)\s+&`, false, func(m []string) string { return m[1] + " AND" },
		"& was searched for as text. Terms are joined by a space, AND or OR."),
	newHabit(`(`+habitName+`)(:|!?=)(?:\(([^()]+)\)|[\[{]([^\[\]{}:=]+,[^\[\]{}:=]+)[\]}])`, false, respellList,
		"The values in a list were not read as alternatives. A field with one of several values is written name:(a OR b)."),
	newHabit(`((?:level|host|service)(?:!?=|:)`+habitValue+`)[,;]`, false, func(m []string) string { return m[1] },
		"The sign after a filter was searched for as text. Terms are joined by a space, AND or OR."),
	newHabit(`(!=|!~)\s*`+foreignString, false, func(m []string) string { return spellLineFilter(m[1], unquoteForeign(m[2])) },
		"!= and !~ with no field were searched for as text. To leave lines out, write - or NOT."),
	newHabit(`(?:[a-z_]+\s*\()+\{`+habitName+`\s*[=!].*`, false, asItIs, logQLAdvice),
	newHabit(`stats\s+[a-z]\w*\([\w.*]*\),?`, false, func(m []string) string { return "| " + m[0] }, "stats was searched for as text. A stage starts with a |."),
	newHabit(`\*:([^\s)]+)`, false, func(m []string) string { return m[1] }, "*: was searched for as text. A term with no name tests every field."),
	newHabit(`(`+habitName+`)\s+:([\pL\d"][^\s)]*)`, false, func(m []string) string { return m[1] + ":" + m[2] },
		"A name with a space before its colon was searched for as text."),
	newHabit(`(`+habitName+`)\s*(<>|!==|===|=!|=>|=<)\s*(`+habitValue+`)`, false, func(m []string) string {
		if relation := ourOperators[m[2]]; startsComparison(relation) && query.KindOf(m[3]) == query.Untyped {
			if m[1] == "level" {
				return levelsBy(relation, strings.Trim(m[3], `"'`))
			}
			return ""
		}
		return m[1] + ourOperators[m[2]] + m[3]
	}, operatorAdvice),
	newHabit(`level\s*([<>]=?)\s*["']?(\pL+)["']?`, false, func(m []string) string { return cmp.Or(levelsBy(m[1], m[2]), m[0]) },
		"A comparison of levels was searched for as text. Name each level that is wanted."),
	newHabit(`(`+habitName+`)\s*([<>]=?)\s*("[^"]*"|'[^']*'|[^\s)=]+)`, false, respellComparison, comparisonAdvice),
	newHabit(`(`+habitName+`)\s+((?i:not)\s+)?(?i:between)\s+(\d\S*)\s+(?i:and)\s+(\d[^\s)]*)`, false, func(m []string) string {
		return strings.ToUpper(m[2]) + spellRange(m[1], m[3], m[4])
	}, rangeAdvice),
	newHabit(`(`+habitName+`)(:|!?=)(?:[\[{]\s*(\d[\w.]*?)\s*(?:\.\.|-)\s*(\d[\w.]*)\s*[\]}]|(\d[\w.]*) TO (\d[\w.]*))`, false, func(m []string) string {
		return minusFor(m[2]) + spellRange(m[1], m[3]+m[5], m[4]+m[6])
	}, rangeAdvice),
	// Most numbers with a dash are IDs, such as 88-4123. A range starts at a round number, and rises.
	newHabit(`(`+habitName+`)(:|!?=)(\d*00|\d?0)-([1-9]\d*)`, false, func(m []string) string {
		if len(m[3]) > len(m[4]) || len(m[3]) == len(m[4]) && m[3] >= m[4] {
			return ""
		}
		return minusFor(m[2]) + spellRange(m[1], m[3], m[4])
	}, rangeAdvice),
	newHabit(`(`+habitName+`) IS (NOT )?NULL`, false, func(m []string) string {
		if m[2] == "" {
			return "-" + m[1] + ":*"
		}
		return m[1] + ":*"
	}, "IS NULL was searched for as text. A field that is present is written name:*."),
	newHabit(`(`+habitName+`)\s+(?i:(eq|ne|neq|gte?|lte?|ge|le))\s+(`+habitValue+`)`, false, func(m []string) string {
		operator := ourOperators[strings.ToLower(m[2])]
		if startsComparison(operator) && query.KindOf(m[3]) == query.Untyped || m[2] == "ne" && !slices.Contains(ownFields, m[1]) && query.KindOf(m[3]) == query.Untyped {
			return "" // French, as in "serveur ne répond pas"
		}
		return m[1] + operator + m[3]
	}, operatorAdvice),
	newHabit(`(`+habitName+`)\s+(?i:contains)\s+(`+habitQuoted+`)`, false, func(m []string) string { return m[1] + ":*" + m[2] + "*" }, operatorAdvice),
	newHabit(`(`+habitName+`)(?:\s*~\s*`+foreignString+`|~(\pL[^\s)]*))`, false, func(m []string) string {
		if m[2] != "" {
			m[3] = unquoteForeign(m[2])
		}
		return m[1] + ":/" + query.EscapeSlashes(m[3]) + "/"
	}, expressionAdvice),
	newHabit(`(`+habitFilter+`)(\|=|\|~)\s*`+foreignString, false, func(m []string) string { return m[1] + " " + spellLineFilter(m[2], unquoteForeign(m[3])) },
		"|= and |~ were searched for as text. Terms side by side narrow a search."),
	newHabit(`"[^"]*"(?:\|"[^"]*")+`, false, func(m []string) string { return "(" + spaceOut(m[0], separatorOrQuoted) + ")" }, barAdvice),
	newHabit(`\.(`+habitName+`\s*[!=]=\s*`+habitValue+`)`, false, func(m []string) string { return m[1] }, "A name with a dot in front was searched for as text."),
	newHabit(`\(\?i\)\S+`, false, func(m []string) string { return "/" + query.EscapeSlashes(m[0]) + "/" }, expressionAdvice),
}

var (
	ourOperators = map[string]string{
		"<>": "!=", "!==": "!=", "=!": "!=", "===": "=", "=>": ">=", "=<": "<=",
		"eq": "=", "ne": "!=", "neq": "!=", "gt": ">", "gte": ">=", "ge": ">=", "lt": "<", "lte": "<=", "le": "<=",
	}
	ourJoiners = map[string]string{"&&": " AND ", "||": " OR ", "&": " AND ", "|": " OR ", ",": " ", ";": " "}

	wholeExpression   = regexp.MustCompile(`^(?:` + habitName + `:)?/.*/$`)
	symbolOrQuoted    = regexp.MustCompile(habitQuoted + `|&&|\|\|`)
	separatorOrQuoted = regexp.MustCompile(habitQuoted + `|\s*[,;&|]\s*`)
	listItem          = regexp.MustCompile(habitQuoted + `|[^\s,|]+`)
)

// asItIs is the respelling of a habit that has none in our syntax.
func asItIs(m []string) string { return m[0] }

// spaceOut puts our joiners in place of the signs outside quotes.
func spaceOut(s string, signOrQuoted *regexp.Regexp) string {
	spaced := signOrQuoted.ReplaceAllStringFunc(s, func(found string) string {
		if joiner, ok := ourJoiners[strings.TrimSpace(found)]; ok {
			return joiner
		}
		return found
	})
	return strings.TrimRight(spaced, " ")
}

// respellList takes a name, an operator, and the inside of parentheses or brackets. It leaves a group with operators alone.
func respellList(m []string) string {
	inside := m[3] + m[4]
	items := listItem.FindAllString(inside, -1)
	isSyntax := func(item string) bool {
		return slices.Contains([]string{"AND", "OR", "NOT", "TO", "&&"}, strings.ToUpper(item)) || strings.IndexAny(item, "-+!<>/") == 0
	}
	if m[1] == query.MessageField || len(items) < 2 || strings.Contains(inside, "||") || slices.ContainsFunc(items, isSyntax) {
		return ""
	}
	return minusFor(m[2]) + m[1] + ":(" + strings.Join(items, " OR ") + ")"
}

// respellComparison takes a name, a relation and a bound. It leaves alone what compares, and text such as List<String> and a->b.
func respellComparison(m []string) string {
	bound := strings.Trim(m[3], `"'`)
	if bound == "" || query.KindOf(bound) != query.Untyped || strings.HasSuffix(m[1], "-") || strings.ContainsAny(bound, "<>") {
		return ""
	}
	if len(m[2]) == 2 || m[1] == "level" || bound != m[3] || allIn(bound[:1], "0123456789") || strings.HasPrefix(bound, "now") {
		return m[0]
	}
	return ""
}

func spellRange(name, low, high string) string { return name + ":[" + low + " TO " + high + "]" }
