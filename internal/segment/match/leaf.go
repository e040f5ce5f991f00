package match

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/block"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// verdict is what a leaf makes of all the values of one pattern.
type verdict uint16

const (
	unknown       verdict = iota
	probesSuffice         // unknown too, but a match has a cell that a probe finds
	never                 // none matches
	always                // all match
	rendered              // each must be rendered and tested
	bareNumber            // each is a number and nothing else
	firstRule             // and up: leaf.rule says
)

// A leaf remembers this many rules at most. Past that it is
// slower, and no less right.
const maxRemembered = 1 << 13

// rule decides from a line's cells: by equalities, or with the automaton.
type rule struct {
	// options are ways to match. One of them must hold in full.
	options [][]equality
	walk    *walk
}

type leaf struct {
	*query.Node
	matcher      *Matcher
	need         pattern.Need
	probes       []probe
	probedDigits string
	// folded is the text that a Text, Prefix, Suffix or Substring leaf looks for.
	folded   string
	hasDigit bool
	// touchesSlots is false if a match can only lie wholly in a pattern's text.
	touchesSlots bool
	// filler is a word character that is not in folded, or 0 if it has them all.
	filler byte

	// fragment must be in the text of a matching pattern that has only numbers.
	fragment         *query.Node
	automaton        *automaton
	automatonIsExact bool

	rules  []rule
	sieves map[verdict]*sieve
	// verdicts is by pattern number, in one edition of the dictionary.
	verdicts []verdict
	edition  uint64

	options []equality
	witness []byte
}

func newLeaf(n *query.Node, m *Matcher) *leaf {
	whole := n.Op == query.Text || n.Op == query.Exact
	l := &leaf{Node: n, matcher: m, need: pattern.NeedOf(n.Needles, whole), touchesSlots: true}
	if n.Op == query.Regexp || n.Op == query.Compare || n.Op == query.Present {
		return l
	}
	l.folded = query.Fold(n.Value)
	l.hasDigit = pattern.HasDigit(l.folded)
	if whole {
		l.touchesSlots = pattern.MayHoldSlot(l.folded)
		l.probes, l.probedDigits = probesFor(l.folded)
	}
	for _, c := range []byte("0123456789abcdefghijlmnopqrtuvwxyz") {
		if strings.IndexByte(l.folded, c) < 0 {
			l.filler = c
			break
		}
	}
	return l
}

// cost ranks leaves, so that dear ones see only the lines that others let by.
func (l *leaf) cost() int {
	cost := 8
	switch l.Op {
	case query.Exact, query.Present:
		cost = 1
	case query.Text:
		cost = 2
	case query.Regexp:
		cost = 16
	}
	if l.Field == "" {
		cost *= 2
	}
	return cost
}

// spend counts work. Every loop whose length a query or a line can set must do so.
func (l *leaf) spend(work int) { l.matcher.meter.Spend(work) }

func (l *leaf) matches(value string) bool { return l.MatchMetered(value, &l.matcher.meter) }

func (l *leaf) rule(v verdict) *rule { return &l.rules[v-firstRule] }

// recentRules is how far back a new rule is compared with others.
const recentRules = 64

// addRule returns the same verdict for the same rule, so that the patterns of a
// part, which mostly agree, need one pass over its planes between them.
func (l *leaf) addRule(w *walk, options [][]equality) verdict {
	for i := len(l.rules) - 1; i >= max(0, len(l.rules)-recentRules); i-- {
		if l.rules[i].walk == w && slices.EqualFunc(l.rules[i].options, options, slices.Equal) {
			return firstRule + verdict(i)
		}
	}
	if len(l.rules) == maxRemembered {
		return rendered
	}
	r := rule{walk: w}
	for _, option := range options {
		r.options = append(r.options, slices.Clone(option))
	}
	l.rules = append(l.rules, r)
	return firstRule + verdict(len(l.rules)-1)
}

func verdictOf(matches bool) verdict {
	if matches {
		return always
	}
	return never
}

func (l *leaf) judge(p pattern.Pattern) verdict {
	l.spend(len(p))
	switch {
	case l.Op == query.Present:
		return always
	case l.Op == query.Regexp:
		return l.judgeByAutomaton(p)
	case p.Slots() == 0:
		return verdictOf(l.matches(p.Text()))
	case l.Op == query.Exact:
		return l.judgeExact(p)
	case l.Op == query.Compare && isBareNumber(p):
		return bareNumber
	case l.Op == query.Compare || l.filler == 0:
		return rendered
	case l.matchesWith(p, nil):
		return always
	case !l.touchesSlots || !l.hasDigit && p.OnlyNumbers():
		return never
	case l.Op == query.Text:
		return l.judgeText(p)
	case hexIDLen(p) > 0:
		return l.judgeHexID(p, hexIDLen(p))
	}
	return l.judgeByAutomaton(p)
}

func isBareNumber(p pattern.Pattern) bool {
	return p.Slots() == 1 && len(p.Text()) == 1 && p.OnlyNumbers()
}

// matchNumber tests a value that is just this Number cell.
func (l *leaf) matchNumber(cell uint64) bool {
	l.witness = pattern.Number.Append(l.witness[:0], cell)
	return l.matches(block.AsString(l.witness))
}

// judgeByAutomaton serves the leaves that can match part of a slot.
func (l *leaf) judgeByAutomaton(p pattern.Pattern) verdict {
	if l.automaton == nil {
		l.prepareAutomaton()
	}
	// Long text has a crowded sketch, and is quicker searched than walked.
	if l.fragment != nil && len(p) > 128 && p.OnlyNumbers() && !l.fragment.MatchMetered(p.Text(), &l.matcher.meter) {
		return never
	}
	w, state := l.automaton.plan(p)
	switch {
	case w != nil:
		return l.addRule(w, nil)
	case state != overflowed && (state != accepted || l.automatonIsExact):
		return verdictOf(state == accepted)
	case p.Slots() == 0:
		return verdictOf(l.matches(p.Text()))
	}
	return rendered
}

func (l *leaf) prepareAutomaton() {
	longest := ""
	for _, needle := range l.Needles {
		for piece := range strings.FieldsFuncSeq(needle, func(r rune) bool { return '0' <= r && r <= '9' || r == 0x1b }) {
			if len(piece) > len(longest) {
				longest = piece
			}
		}
	}
	if q, err := query.Parse("*" + query.Quote(longest) + "*"); err == nil && longest != "" {
		l.fragment = q.Root
	}
	// For text, the expression matches at least the values that the leaf does.
	expression := "(?i)" + regexp.QuoteMeta(l.Value)
	switch {
	case l.Op == query.Regexp:
		expression, l.automatonIsExact = l.Value, true
	case l.Op == query.Substring:
		l.automatonIsExact = !strings.ContainsAny(l.Value, "\x1b"+string(utf8.RuneError))
	case l.Op == query.Prefix && l.Value != "" && strings.IndexByte(alphabets[wordAlphabet], l.Value[0]) >= 0:
		expression = `(?:^|[^0-9A-Za-z]|\x1b\[[0-?]*[@-~])` + expression
	}
	l.automaton = newAutomaton(expression, &l.matcher.meter)
}
