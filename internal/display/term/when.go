package term

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
)

// The page reads the same spellings, in web/assets/lib/bound.js. Both are
// tested against testdata/times.json.
var (
	// epochSpelling is Unix time in seconds, with an optional fraction, or in milli-, micro- or nanoseconds.
	epochSpelling = regexp.MustCompile(`^(\d{10})(?:\.(\d{1,9})|(\d{3}|\d{6}|\d{9}))?$`)
	// clockSpelling is a date, a time of day or both, and then perhaps a zone.
	clockSpelling = regexp.MustCompile(`(?i)^(?:(\d{4}-\d\d-\d\d)(?:[T ]|$))?(?:(\d\d?):(\d\d)(?::(\d\d)(?:[.,](\d{1,9}))?)?)? ?(Z|UTC|[+-]\d\d(?::?\d\d)?)?$`)

	errNotATime = errors.New("must be a time such as 07:40 or 2027-01-06 07:40, or a duration before now such as 30m")
)

// ParseBound reads what a person typed as one end of a range, and returns it as
// the API takes it. A time with no zone is in that of now.
//
// A time of day with no date is the latest one up to now. But if from, which an
// earlier call returned for the range's start, is a fixed time, it is the first
// one after that. The error's text goes on from the end's name.
func ParseBound(text, from string, now time.Time) (string, error) {
	text = strings.TrimSpace(text)
	if text == "" || text == "now" {
		return text, nil
	}
	ago := strings.TrimPrefix(strings.TrimPrefix(text, "now-"), "-")
	if _, ok := api.ParseDuration(ago); ok {
		return ago, nil
	}
	if parts := epochSpelling.FindStringSubmatch(text); parts != nil {
		seconds, _ := strconv.ParseInt(parts[1], 10, 64)
		return spellBound(time.Unix(seconds, 0), parts[2]+parts[3]), nil
	}
	parts := clockSpelling.FindStringSubmatch(text)
	if parts == nil || parts[1] == "" && parts[2] == "" {
		return "", errNotATime
	}
	date, clock, fraction := parts[1], fmt.Sprintf("%02s:%02s:%02s", parts[2], parts[3], parts[4]), parts[5]
	zone, err := zoneOf(parts[6], now.Location())
	if err != nil {
		return "", err
	}
	if date == "" {
		date = dateFor(clock+"."+(fraction + "000000000")[:9], from, now.In(zone))
	}
	written, err := time.Parse(time.DateTime, date+" "+clock)
	if err != nil {
		return "", errNotATime
	}
	moments := momentsAt(written, zone)
	switch {
	case len(moments) == 0 && parts[2] == "": // The clocks skipped midnight, and the day began when they did.
		_, offset := written.AddDate(0, 0, -1).In(zone).Zone()
		return spellBound(written.Add(-time.Duration(offset)*time.Second), ""), nil
	case len(moments) == 0:
		return "", errors.New("does not exist: the clocks skipped that time")
	case len(moments) > 1 && parts[2] != "":
		return "", fmt.Errorf("came twice: add %s for the first, or %s for the second", moments[0].Format("-07:00"), moments[1].Format("-07:00"))
	}
	return spellBound(moments[0], fraction), nil
}

func spellBound(second time.Time, fraction string) string {
	return strings.TrimSuffix(second.UTC().Format("2006-01-02T15:04:05.")+fraction, ".") + "Z"
}

// zoneOf reads Z, UTC, +02, +0200 or +02:00.
func zoneOf(text string, fallback *time.Location) (*time.Location, error) {
	if text == "" {
		return fallback, nil
	}
	if text[0] != '+' && text[0] != '-' {
		return time.UTC, nil
	}
	digits := strings.Replace(text, ":", "", 1) + "00"
	parsed, err := time.Parse("-0700", digits[:5])
	if err != nil {
		return nil, errNotATime
	}
	_, offset := parsed.Zone()
	return time.FixedZone(text, offset), nil
}

// dateFor chooses the day of a time that has none. The clock has nine decimals.
func dateFor(clock, from string, now time.Time) string {
	anchor, days := now, 0
	start, err := time.Parse(time.RFC3339, from)
	if err == nil {
		anchor = start.In(now.Location())
	}
	later := clock > anchor.Format("15:04:05.000000000")
	switch {
	case err == nil && !later:
		days = 1
	case err != nil && later:
		days = -1
	}
	return time.Date(anchor.Year(), anchor.Month(), anchor.Day()+days, 0, 0, 0, 0, time.UTC).Format(time.DateOnly)
}

// momentsAt returns when a zone's clocks show a time, which is given as if in
// UTC: never in the hour that spring skips, and twice in the hour that autumn repeats.
func momentsAt(written time.Time, zone *time.Location) (moments []time.Time) {
	for _, days := range []int{-1, 1} {
		_, offset := written.AddDate(0, 0, days).In(zone).Zone()
		moment := written.Add(-time.Duration(offset) * time.Second).In(zone)
		if _, actual := moment.Zone(); actual == offset {
			moments = append(moments, moment)
		}
	}
	return slices.CompactFunc(moments, time.Time.Equal)
}
