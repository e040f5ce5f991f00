package text

import (
	"fmt"
	"strings"
	"testing"
)

func TestARememberedVerdictIsThatOfTheSameLabel(t *testing.T) {
	t.Parallel()
	p := newLabelPattern(`[02468]$`)
	for range 2 {
		for i := range 3 * len(p.verdicts) {
			label := fmt.Sprint(strings.Repeat("x", i%70), i)
			if first, again := p.MatchString(label), p.MatchString(label); first != (i%2 == 0) || again != first {
				t.Fatalf("%s: %t, and then %t", label, first, again)
			}
		}
	}
}
