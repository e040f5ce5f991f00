package control

import "testing"

func TestOnlyAFollowerThatIsAheadOrStuckHasDiverged(t *testing.T) {
	const never = -1
	for name, c := range map[string]struct {
		revisions func(probe int64) (own, leaders int64)
		foundAt   int64
	}{
		"idle":                    {func(int64) (int64, int64) { return 7, 7 }, never},
		"trailing":                {func(i int64) (int64, int64) { return 1 + i/5, 9 + i }, never},
		"an earlier release":      {func(int64) (int64, int64) { return 7, 0 }, never},
		"ahead":                   {func(int64) (int64, int64) { return 8, 7 }, 0},
		"overtaken, and standing": {func(i int64) (int64, int64) { return 8, 9 + i }, 9},
	} {
		var d divergence
		foundAt := int64(never)
		for i := int64(0); i < 60 && foundAt == never; i++ {
			if d.observe(c.revisions(i)) {
				foundAt = i
			}
		}
		if foundAt != c.foundAt {
			t.Errorf("%s: found at probe %d, want %d", name, foundAt, c.foundAt)
		}
	}
}
