package term

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAWrongClusterClockIsMentioned(t *testing.T) {
	const fixed = "2000-01-01T00:00:00Z"
	for name, c := range map[string]struct {
		from, to string
		// The range that was searched, from the moment of asking, and how long the answer took.
		start, end, took time.Duration
		want             string
	}{
		"right":                 {start: -30 * time.Minute},
		"a little ahead":        {end: 59 * time.Second},
		"a long export":         {took: time.Hour},
		"a long wait to begin":  {end: time.Hour, took: time.Hour},
		"a right relative end":  {from: "3h", to: "2h", start: -3 * time.Hour, end: -2 * time.Hour},
		"a fixed range":         {from: fixed, to: fixed, start: -48 * time.Hour, end: -24 * time.Hour},
		"ahead":                 {from: "30m", start: 90 * time.Minute, end: 2 * time.Hour, want: "2h0m0s ahead"},
		"behind":                {from: fixed, to: "now", end: -2 * time.Minute, want: "2m0s behind"},
		"a wrong relative end":  {from: "3h", to: "2h", end: -time.Hour, want: "1h0m0s ahead"},
		"only a relative start": {from: "3h", to: fixed, start: -time.Hour, want: "2h0m0s ahead"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var out strings.Builder
				asked := time.Now()
				time.Sleep(c.took)
				NewNotices(NewScreen(&out)).CheckClock(ClockCheck{c.from, c.to, asked}, asked.Add(c.start), asked.Add(c.end))
				if said := out.String(); (said == "") != (c.want == "") || !strings.Contains(said, c.want) {
					t.Errorf("got %q, want %q", said, c.want)
				}
			})
		})
	}
}
