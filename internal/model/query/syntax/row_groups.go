package syntax

import (
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
)

// A group's value of over maxGroupBytes is matched by its first cutGroupRunes, so that it fits in a query.
const maxGroupBytes, cutGroupRunes = 8 << 10, 500

// groupTest is what a field or a column must hold, for its line or row to be in some group.
type groupTest struct {
	name  string
	wants wanted
	value string
	// low and high bound an amount, in which a duration counts as its seconds. high is outside.
	low, high *big.Rat
}

type wanted uint8

const (
	wantsValue wanted = iota
	wantsNothing
	wantsAmount
	wantsNoAmount
)

func newGroupTest(name string, by map[string]string) groupTest {
	if value, ok := by[name]; ok {
		return groupTest{name: name, value: value}
	}
	return groupTest{name: name, wants: wantsNothing}
}

func (t groupTest) isOneGroup() bool { return t.wants == wantsValue || t.wants == wantsNothing }
func (t groupTest) isCut() bool      { return len(t.value) > maxGroupBytes }

// before turns a test of a group's column into one of the field that the group goes by.
func (t groupTest) before(g query.Group) groupTest {
	t.name = g.Field
	if g.Width == "" {
		return t
	}
	width := exactAmount(g.Width)
	switch edge := exactAmount(t.value); {
	case t.wants == wantsAmount:
		t.low, t.high = nextEdge(t.low, width), nextEdge(t.high, width)
	case t.wants == wantsValue && edge != nil:
		t.wants, t.low, t.high = wantsAmount, edge, new(big.Rat).Add(edge, width)
	default:
		t.wants = wantsNoAmount
	}
	return t
}

func exactAmount(text string) *big.Rat { return (&agg.Value{Text: text}).Exactly() }

// nextEdge returns the least multiple of width that is not below an amount.
func nextEdge(amount, width *big.Rat) *big.Rat {
	bins := new(big.Rat).Quo(new(big.Rat).Neg(amount), width)
	bins.SetInt(new(big.Int).Div(bins.Num(), bins.Denom()))
	return bins.Mul(bins.Neg(bins), width)
}

func spellTests(tests []groupTest) (terms []string) {
	for _, t := range tests {
		terms = append(terms, t.spell())
	}
	return terms
}

func (t groupTest) spell() string { return t.spellFor(t.name) }

// spellFor is spell for a field that has a copy of the value.
func (t groupTest) spellFor(field string) string {
	switch name := spellName(field); {
	case t.wants == wantsNothing:
		return "-" + name + ":*"
	case t.wants == wantsNoAmount:
		return "-" + name + ":" + AnyAmount
	case t.wants == wantsAmount:
		return fmt.Sprintf("%s:(>=%s <%s OR >=%s <%s)", name, spellDecimal(t.low), spellDecimal(t.high), spellSeconds(t.low), spellSeconds(t.high))
	case t.isCut():
		return name + ":" + query.Quote(fmt.Sprintf("%.*s", cutGroupRunes, t.value)) + "*"
	}
	operator := ":="
	if agg.FoldsCase(t.name) {
		operator = "=="
	}
	quoted := query.Quote(field) + operator + query.Quote(t.value)
	want, err := Parse(quoted)
	if err != nil {
		return quoted // Its user reports that.
	}
	plain, _ := firstThat(func(q *Query) bool { return q.String() == want.String() && isPlainTerm(q.Source) }, field+operator+t.value)
	if plain != "" {
		return plain
	}
	return quoted
}

// isPlainTerm reports whether a term has nothing that could join it to the text around it.
func isPlainTerm(term string) bool {
	return !strings.ContainsAny(term, " \t\r\n\"'`()/|\\") && !strings.HasSuffix(term, "=")
}

func spellDecimal(amount *big.Rat) string {
	decimals, _ := amount.FloatPrec()
	return amount.FloatString(decimals)
}

func spellSeconds(amount *big.Rat) string {
	text := spellDecimal(amount) + "s"
	if d, err := time.ParseDuration(text); err == nil && d.Abs() < time.Second && exactAmount(d.String()).Cmp(amount) == 0 {
		return d.String()
	}
	return text
}
