package query

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// Recalled places are those that package regexp finds in each text by itself.
func TestRecalledGroupsAreTheTextsOwn(t *testing.T) {
	parts := func(choices ...string) *rapid.Generator[string] {
		return rapid.Map(rapid.SliceOfN(rapid.SampledFrom(choices), 0, 4), func(p []string) string { return strings.Join(p, "") })
	}
	expressions := parts("a", "ab", `\b`, `\B`, "^", "$", "(?m:^)", `\d+`, `\S*?`, ".", "(?i:k)", "[^b]", "(a|1)", " ?", `\x1b`, "é")
	texts := parts("a", "b", "ab", "1", "2", " ", "-", "\n", "K", "k", "x", "_", "é", "\x1b[0m")
	rapid.Check(t, func(t *rapid.T) {
		leaf, _, err := newRegexp("", expressions.Draw(t, "before")+"(?P<k>"+expressions.Draw(t, "group")+")", MaxExpressionCost)
		if err != nil {
			t.Fatal(err)
		}
		groups := func(text string, places []int) (found []string) {
			for pair := range slices.Chunk(places, 2) {
				if pair[0] >= 0 {
					found = append(found, text[pair[0]:pair[1]])
				}
			}
			return found
		}
		finder := groupFinder{expression: leaf.expression}
		for _, text := range rapid.SliceOfN(texts, 100, 100).Draw(t, "texts") {
			got, want := groups(finder.find(text, nil)), groups(finder.findAfresh(text, nil))
			if !slices.Equal(got, want) {
				t.Fatalf("%q has the groups %q, want %q", text, got, want)
			}
		}
	})
}
