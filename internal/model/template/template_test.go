package template

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func of(message string) string { return string(Append(nil, message)) }

func TestTemplates(t *testing.T) {
	for message, want := range map[string]string{
		"": "",
		"payment failed for order 88-4123: card declined":    "payment failed for order <#>: card declined",
		"GET /api/v2/orders/17/pay?user=bob 200 12.5ms":      "GET /api/<#>/orders/<#>/pay?user=bob <#> <#>",
		"  Jan  6 12:30:01,250 \t took -3 from 10.1.2.3:80 ": "<#> <#> <#> took <#> from <#>",
		"ids [1, 2, 3] and 1 2 3 4 5 blk_-99 deadbeef":       "ids [<#>] and <#> <#> <#>",
		"lock on ledger_entries\n\tat Pool.get(Pool.java:9)": "lock on ledger_entries",
		"{\n  \"level\": \"info\",\n  \"more\": 1\n}":        `{ "level": "info",`,
		"Straße 12 荷物5個 ⚠️ \xff <_> <...>":                   "Straße <#> 荷物<#>個 ⚠️ \ufffd <#> <#>",
		"key " + strings.Repeat("x", 101):                    "key <#>",
		strings.Repeat("word ", 100):                         strings.Repeat("word ", 48) + Rest,
	} {
		if got := of(message); got != want {
			t.Errorf("%q has the template %q, want %q", message, got, want)
		}
	}
}

var messages = rapid.Custom(func(t *rapid.T) string {
	parts := []string{
		" ", " ", " ", " ", "-", "_", ".", ":", ", ", "/", "\n", "<", ">", "#", "...", "é", "荷", "\xff", "7", "042", "face", "dead", "@", "abc", "Dec",
		"job", "x", "failed", "Failed", "sent", "to", strings.Repeat("long ", 45), strings.Repeat("z", 60),
	}
	return strings.Join(rapid.SliceOfN(rapid.SampledFrom(parts), 0, 14).Draw(t, "parts"), "")
})

var asciiWord, slotWord = regexp.MustCompile(`[a-zA-Z0-9]+`), regexp.MustCompile(`\d|^[a-fA-F]{4,}$`)

// The engine works out a group's template from its pattern, with a 0 in each slot.
func TestATemplateDoesNotDependOnSlots(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		message := messages.Draw(t, "message")
		example := asciiWord.ReplaceAllStringFunc(message, func(word string) string {
			if slotWord.MatchString(word) && !isHexWord(word) && !strings.Contains(word, "Failed") {
				return "0"
			}
			return word
		})
		if got := of(message); got != of(example) || !utf8.ValidString(got) || !Match(got, got) {
			t.Fatalf("%q gives %q, and %q gives %q", message, got, example, of(example))
		}
	})
}

// foldAll returns how many of the messages each pattern has.
func foldAll(messages []string) map[string]int {
	lines := map[string]uint64{}
	for _, message := range messages {
		lines[of(message)]++
	}
	var counts []Count
	for text, n := range lines {
		counts = append(counts, Count{text, n})
	}
	set, folded := Fold(counts, func(int) bool { return false }), map[string]int{}
	for text, n := range lines {
		if at := set.Find(text); at >= 0 {
			text = set.Patterns[at]
		}
		folded[text] += int(n)
	}
	return folded
}

func each(format string, values ...string) (messages []string) {
	for _, v := range values {
		messages = append(messages, fmt.Sprintf(format, v))
	}
	return messages
}

func TestFolding(t *testing.T) {
	var remarks []string
	for i := range 40 {
		word := fmt.Sprintf("x%c%c", 'g'+i%20, 'g'+i/20)
		remarks = append(remarks, word+strings.Repeat(" "+word, i%7))
	}
	for _, c := range []struct {
		messages []string
		want     map[string]int
	}{
		{each("user %s logged in", "ann", "bob", "fred", "joy", "u17"), map[string]int{"user <_> logged in": 5}},
		{each("request %s is slow", "a1", "xyz"), map[string]int{"request <_> is slow": 2}},
		{each("the port is %s", "open", "shut"), map[string]int{"the port is open": 1, "the port is shut": 1}},
		{each("job 7 %s", "queued", "started", "ended"), map[string]int{"job <#> queued": 1, "job <#> started": 1, "job <#> ended": 1}},
		{each("the nightly job is %s", "new", "old", "slow", "failing"), map[string]int{"the nightly job is <_>": 3, "the nightly job is failing": 1}},
		{each("payment failed for order 1: %s", "fraud", "limit", "funds"), map[string]int{"payment failed for order <#>: <_>": 3}},
		{each("payment failed for order 1: %s", "declined", "expired", "timeout"), map[string]int{"payment failed for order <#>: <!>": 3}},
		{each("sent the parcel %s by road", "ann to Oslo", "bob to Rome", "joy to Lima"), map[string]int{"sent the parcel <_> to <_> by road": 3}},
		{each("%s", "alpha", "beta", "gamma", "7"), map[string]int{"alpha": 1, "beta": 1, "gamma": 1, "<#>": 1}},
		{each("customer wrote: %s", remarks...), map[string]int{"customer wrote: <...>": 40}},
	} {
		if got := foldAll(c.messages); !maps.Equal(got, c.want) {
			t.Errorf("%q became %v, want %v", c.messages, got, c.want)
		}
	}
}

// A pattern, less its exceptions, matches just the templates that a Set gives it.
func TestExceptionsDivideAsTheSetDoes(t *testing.T) {
	words := func(choices ...string) *rapid.Generator[string] {
		return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(choices), 0, 3), func(w []string) string { return strings.Join(w, " ") })
	}
	patterns := rapid.Custom(func(t *rapid.T) string {
		return words("x", "lost", "=", Variable, AnyWord, FailureWord).Draw(t, "words") + rapid.SampledFrom([]string{"", "", Rest, " " + Rest, FailureRest, " " + FailureRest}).Draw(t, "end")
	})
	rapid.Check(t, func(t *rapid.T) {
		set := NewSet(rapid.SliceOfDistinct(patterns, rapid.ID).Draw(t, "patterns"))
		for _, text := range rapid.SliceOfN(words("x", "lost", "down", "z", "=", Variable), 20, 20).Draw(t, "templates") {
			matches := func(pattern string) bool { return Match(pattern, text) }
			for at, pattern := range set.Patterns {
				byQuery := matches(pattern) && !slices.ContainsFunc(set.Exceptions(pattern), matches)
				if byQuery != (set.Find(text) == at) {
					t.Fatalf("%q less %q disagrees with the set on %q", pattern, set.Exceptions(pattern), text)
				}
			}
		}
	})
}
