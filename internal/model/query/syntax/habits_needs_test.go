package syntax

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestNoHabitIsSkippedForATextThatItMatches(t *testing.T) {
	for _, h := range slices.Concat(habits, wideHabits, plainHabits) {
		texts := rapid.StringMatching(h.pattern.String())
		rapid.Check(t, func(t *rapid.T) {
			text := texts.Draw(t, "text")
			if has := charactersOf(text); !has.meets(h.needs) {
				t.Fatalf("%v matches %q, and is skipped", h.pattern, text)
			}
		})
	}
}

func TestMostHabitsAreSkippedForPlainText(t *testing.T) {
	all, has := slices.Concat(habits, wideHabits, plainHabits), charactersOf("payment failed for order 1234")
	count := len(all)
	if tried := slices.DeleteFunc(all, func(h habit) bool { return !has.meets(h.needs) }); len(tried) > count/5 {
		t.Errorf("%d of %d habits are tried", len(tried), count)
	}
}
