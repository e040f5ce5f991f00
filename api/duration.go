package api

import (
	"cmp"
	"math"
	"strings"
	"time"
)

// ParseDuration reads a duration of zero or more, as the API and the command line
// do. It adds leading weeks and days to Go's own units, as in 1w2d3h.
func ParseDuration(text string) (d time.Duration, ok bool) {
	const day = 24 * time.Hour
	var nanoseconds float64
	for _, unit := range []struct {
		name string
		size time.Duration
	}{{"w", 7 * day}, {"d", day}} {
		if number, rest, found := strings.Cut(text, unit.name); found {
			hours, err := time.ParseDuration(number + "h")
			if err != nil || strings.Trim(number, "0123456789.") != "" {
				return 0, false
			}
			times := unit.size / time.Hour
			nanoseconds += float64(hours) * float64(times)
			d, text = d+hours*times, cmp.Or(rest, "0")
		}
	}
	rest, err := time.ParseDuration(text)
	return d + rest, err == nil && rest >= 0 && nanoseconds+float64(rest) < math.MaxInt64
}
