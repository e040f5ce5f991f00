package api

import (
	"cmp"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

const day = 24 * time.Hour

// ParseDuration reads a duration of zero or more, as the API and the command line
// do. It adds leading weeks and days to Go's own units, as in 1w2d3h.
func ParseDuration(text string) (d time.Duration, ok bool) {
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

// zeroUnits matches the end of a duration such as 36h0m0s or 1h30m0s.
var zeroUnits = regexp.MustCompile(`([hm])(0m)?0s$`)

// FormatDuration is the inverse of ParseDuration. It writes 14d or 1h30m, as a person would.
func FormatDuration(d time.Duration) string {
	if d > 0 && d%day == 0 {
		return strconv.FormatInt(int64(d/day), 10) + "d"
	}
	return zeroUnits.ReplaceAllString(d.String(), "$1")
}
