package query

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestSkippingChangesNoMatch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	join := func(parts []string, most int) (text string) {
		for range 1 + random.IntN(most) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	parts := strings.Fields(`\d \d{3} \d{9} \d+ ab k (?i:k) é . \b \B ^ $ (?m:^) (?m:$) \s \W [^a] 5? (ab|a5|k) (a|b)* \pL`)
	pieces := []string{"5", "123", "a", "ab", "K", "\u212a", "é", "\xff", " ", "\n", "_", "zzzzzzzzzzzzzzzzzzzzzzzzzzzzzz", "..........."}
	for range 2000 {
		expression := join(parts, 5)
		leaf, err := NewRegexp("", expression, new(Budget))
		if err != nil {
			t.Fatal(err)
		}
		a, plain := leaf.NewAutomaton(), regexp.MustCompile(expression)
		for range 20 {
			head, tail := join(pieces, 12), join(pieces, 12)
			a.skipGain = maxSkipGain
			want := plain.MatchString(head + tail)
			for _, got := range []State{a.match(head + tail), a.End(a.Run(a.Run(Initial, head), tail))} {
				if got != Overflowed && want != (got == Accepted) {
					t.Fatalf("/%s/ on %q and %q ends in state %d, want a match: %t", expression, head, tail, got, want)
				}
			}
		}
	}
}

func TestStepsBeyondASCIIAreRememberedByRange(t *testing.T) {
	random := rand.New(rand.NewPCG(rand.Uint64(), 2))
	parts := strings.Fields(`я (?i:я) (?i:σ) (?i:k) (?i:s) [а-ж] [^ж] \p{Han} \pL{2} \PL . \x{fffd} [\x{7f}-\x{81}] \x{10ffff} 😀+ \b $`)
	characters := strings.Split("аежзюяѐЯσςΣ\u212aſk東\ufffd\xff\x7f\u0080\u0081\u0082😀😁\U0010fffe\U0010ffff ", "")
	for range 500 {
		expression := parts[random.IntN(len(parts))] + parts[random.IntN(len(parts))] + "|^" + parts[random.IntN(len(parts))] + "$"
		a, plain := mustRegexp(t, expression).NewAutomaton(), regexp.MustCompile(expression)
		for range 200 {
			v := ""
			for range 1 + random.IntN(3) {
				v += characters[random.IntN(len(characters))]
			}
			if got := a.match(v); got != Overflowed && plain.MatchString(v) != (got == Accepted) {
				t.Fatalf("/%s/ on %+q ends in state %d", expression, v, got)
			}
		}
	}
}

func TestChoicesAreWholeAgainAfterParsing(t *testing.T) {
	for expression, want := range map[string]string{
		`timeout|refused|reset`: "refused reset timeout",
		`(?i)(refused|reset)`:   "refused reset",
		`panic|passed|password`: "panic passed password",
	} {
		leaf, err := NewRegexp("", expression, new(Budget))
		if err != nil {
			t.Fatal(err)
		}
		var words []string
		for _, term := range slices.Concat(leaf.Choices...) {
			words = append(words, term.Word)
		}
		if slices.Sort(words); strings.Join(words, " ") != want {
			t.Errorf("/%s/ has the choices %q, want %q", expression, words, want)
		}
	}
}
