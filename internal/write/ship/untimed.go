package ship

import (
	"maps"
	"slices"
)

const (
	untimedNotice = "%d %s of %s took the time of shipping, since no time was found, or the date could be read in two ways. " +
		"Use --time-format to say how times are spelled, or --time-field to name their field"
	unreadNotice = "at least %d %s of %s showed a time that could not be read, and took that of another line. " +
		"Use --time-format to say how times are spelled, or --time-field to name their field"
	guessedNotice = "%d %s of %s had a time that could be read in two ways, and no other line showed which is meant. " +
		"Use --time-format to say how times are spelled"
	listsNotice = "%d %s of %s had a list of objects with times under a name other than Records, and did not take those times. " +
		"If the objects are log records, give that name with --records"
	splitNotice   = "at least %d %s of %s continued a container's stack trace, but came too far behind it to be stored as one with it"
	unzonedNotice = "%d %s of %s named a zone that several places use, such as CST or IST, and took this machine's zone instead. " +
		"Use --time-zone to say which is meant"
)

// untimed counts, for each input, the lines whose time or event had to be guessed. A
// search by the time they were written may miss them.
type untimed struct {
	notice string
	counts map[string]int
	told   map[string]int // the counts as they were last reported
}

func (u *untimed) add(name string, lines int) {
	if lines == 0 {
		return
	}
	if u.counts == nil {
		u.counts, u.told = map[string]int{}, map[string]int{}
	}
	u.counts[name] += lines
}

// tellNew reports the inputs that have not been reported yet. It is for a run
// that goes on, in which one message for each input is enough.
func (u *untimed) tellNew(report *reporter) {
	if len(u.told) < len(u.counts) {
		u.tell(report, func(name string) bool { return u.told[name] == 0 })
	}
}

// tellTotals reports every count that has grown since it was reported.
func (u *untimed) tellTotals(report *reporter) {
	u.tell(report, func(name string) bool { return u.told[name] < u.counts[name] })
}

func (u *untimed) tell(report *reporter, due func(name string) bool) {
	for _, name := range slices.Sorted(maps.Keys(u.counts)) {
		if !due(name) {
			continue
		}
		count, shown, noun := u.counts[name], name, "lines"
		u.told[name] = count
		if name == "-" {
			shown = "standard input"
		}
		if count == 1 {
			noun = "line"
		}
		report.notice(u.notice, count, noun, shown)
	}
}
