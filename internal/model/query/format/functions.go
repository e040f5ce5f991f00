package format

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"text/template"
)

// unboundedVerb finds a verb of printf whose text may be far longer than its operand.
var unboundedVerb = regexp.MustCompile(`%[^a-zA-Z%]*(\d{4}|[*\[])`)

func (t *Template) newFunctions() template.FuncMap {
	counted := func(change func(string) string) func(string) string {
		return func(s string) string {
			t.spend(len(s))
			return change(s)
		}
	}
	return template.FuncMap{
		"__line__":   func() string { return t.message },
		"lower":      counted(strings.ToLower),
		"upper":      counted(strings.ToUpper),
		"trim":       counted(strings.TrimSpace),
		"ToLower":    counted(strings.ToLower),
		"ToUpper":    counted(strings.ToUpper),
		"TrimSpace":  counted(strings.TrimSpace),
		"trimAll":    textLast(t, trimAll),
		"trimPrefix": textLast(t, strings.TrimPrefix),
		"trimSuffix": textLast(t, strings.TrimSuffix),
		"contains":   textLast(t, strings.Contains),
		"hasPrefix":  textLast(t, strings.HasPrefix),
		"hasSuffix":  textLast(t, strings.HasSuffix),
		"default":    func(fallback, s string) string { return cmp.Or(s, fallback) },
		"trunc":      trunc,
		"substr":     substr,
		"replace":    t.replace,
		"repeat":     t.repeat,
		"printf":     t.printf,
		"alignLeft":  t.alignLeft,
		"alignRight": t.alignRight,
		"int":        func(a any) int { return int(t.whole(a)) },
		"float64":    t.number,
		"add":        func(a, b any) int64 { return t.whole(a) + t.whole(b) },
		"sub":        func(a, b any) int64 { return t.whole(a) - t.whole(b) },
		"mul":        func(a, b any) int64 { return t.whole(a) * t.whole(b) },
		"div":        func(a, b any) int64 { return t.whole(a) / t.whole(b) },
		"mod":        func(a, b any) int64 { return t.whole(a) % t.whole(b) },
	}
}

// textLast swaps a function's arguments, so that the text can be piped in.
func textLast[T any](t *Template, f func(s, operand string) T) func(operand, s string) T {
	return func(operand, s string) T {
		t.spend(len(s) + len(operand))
		return f(s, operand)
	}
}

// trimAll is strings.Trim, which would look through all of the set for each character.
func trimAll(s, set string) string {
	const shortSet = 64
	if len(set) <= shortSet {
		return strings.Trim(s, set)
	}
	members := map[rune]bool{}
	for _, r := range set {
		members[r] = true
	}
	return strings.TrimFunc(s, func(r rune) bool { return members[r] })
}

// spell returns the text of an operand that is to be read.
func (t *Template) spell(a any) string {
	if s, ok := a.(string); ok {
		t.spend(len(s))
		return s
	}
	return fmt.Sprint(a)
}

// number is 0 for what is no number.
func (t *Template) number(a any) float64 {
	n, _ := strconv.ParseFloat(t.spell(a), 64)
	return n
}

// whole keeps the digits that a float64 would lose, as those of a time in nanoseconds.
func (t *Template) whole(a any) int64 {
	if n, err := strconv.ParseInt(t.spell(a), 10, 64); err == nil {
		return n
	}
	return int64(t.number(a))
}

func trunc(n int, s string) string {
	if n < 0 {
		return s[max(len(s)+n, 0):]
	}
	return s[:min(n, len(s))]
}

func substr(start, end int, s string) string {
	if end < 0 || end > len(s) {
		end = len(s)
	}
	return s[min(max(start, 0), end):end]
}

func (t *Template) replace(old, with, s string) string {
	t.spend(len(s) + strings.Count(s, old)*len(with))
	return strings.ReplaceAll(s, old, with)
}

func (t *Template) repeat(n int, s string) string {
	t.spend(min(n, maxWorkBytes+1) * len(s))
	return strings.Repeat(s, n)
}

func (t *Template) alignLeft(width int, s string) string {
	t.spend(len(s))
	runes := []rune(s)
	return string(runes[:min(width, len(runes))]) + t.repeat(max(width-len(runes), 0), " ")
}

func (t *Template) alignRight(width int, s string) string {
	t.spend(len(s))
	runes := []rune(s)
	return t.repeat(max(width-len(runes), 0), " ") + string(runes[max(len(runes)-width, 0):])
}

func (t *Template) printf(layout string, operands ...any) (string, error) {
	const layoutCost = 16 // It is searched by an expression.
	t.spend(layoutCost * len(layout))
	if unboundedVerb.MatchString(strings.ReplaceAll(layout, "%%", "")) {
		return "", errors.New("printf takes widths up to 999, and no * or [index]")
	}
	for _, operand := range operands {
		s, _ := operand.(string)
		t.spend(len(s))
	}
	text := fmt.Sprintf(layout, operands...)
	t.spend(len(text))
	return text, nil
}
