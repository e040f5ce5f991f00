package normal

import (
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/intake/text"
)

// neighbours is what the lines of one input show about each other. Each line is read by what those before it have
// shown. If those after it show otherwise, which is rare, Run reads the input again.
type neighbours struct {
	layouts text.Layouts
	// meaning is that of a zone such as CST in the last line that showed it, and unsettled counts the lines in such a zone that showed none.
	meaning   stamp.Meaning
	unsettled int
}

// gatherEvidence fills in what is known of the open record from outside its message.
func (b *Builder) gatherEvidence(e *text.Evidence) {
	e.Layouts, e.Source, e.Sent, e.Previous = &b.layouts, 0, b.clock.Present(), b.previous
	e.Observed, e.TimeKnown = b.timeObserved, b.hasTime && !b.timeObserved
	if b.observed != 0 {
		e.Sent = b.observed
	}
	for i := b.open; i < len(b.fields); i++ {
		switch b.fields[i].Name {
		case "log_file", "filename", "log.file.path", "container", "service", "app", "job", "host":
			e.Source = 31*e.Source + xxh3.HashString(b.fields[i].Value)
		}
	}
}

// noteStamp records what the open record's time rests on.
func (b *Builder) noteStamp(t *stamp.Stamp) {
	b.borrowed = b.borrowed || t.NeedsNear()
	switch {
	case t.Meaning != 0:
		b.meaning = t.Meaning
	case t.UnreadZone && b.clock.Zone == nil:
		b.unsettled++
	}
}

// isPlausible reports whether a time in the open record could be its own, given when a collector saw it.
func (b *Builder) isPlausible(t stamp.Stamp, counted bool) bool {
	return b.observed == 0 || stamp.Unset(b.observed) || CouldPrecede(t, counted, b.observed)
}

// isFarFromSeen reports whether a collector saw a draft's line, and over a minute from a time.
func (d *draft) isFarFromSeen(t stamp.Stamp) bool {
	return d.observed != 0 && !stamp.Unset(d.observed) && time.Duration(t.Nanos-d.observed).Abs() >= sameMoment
}

// isMentionedDate reports whether the open record's time is a member "date" that gives way to the collector's time in a draft.
func (b *Builder) isMentionedDate(s *Survey, d *draft) bool {
	return d.isFarFromSeen(s.Stamp) && b.IsPlainDate(s) && !b.IsCounted(s)
}

// followsWord reports whether a plain line's time stands after a word in lower case, with no level after it, as in a sentence.
func followsWord(l *text.Line) bool {
	lead, spaced := strings.CutSuffix(l.Body[:l.TimeAt], " ")
	word := lead[strings.LastIndexAny(lead, " :")+1:]
	return spaced && word != "" && strings.Trim(word, "abcdefghijklmnopqrstuvwxyz") == "" && !text.IsLevel(word) &&
		strings.Contains(strings.ToLower(lead), strings.ToLower(l.Level))
}

// CouldPrecede reports whether a line that was seen at one time could have been written at another. A date may be
// of any age, since old files are replayed. But a short count since 1970 may be a duration or a size: 1.2 s in nanoseconds
// reads as a second in 2008. So it must be recent, and all the more if it counts whole seconds.
func CouldPrecede(t stamp.Stamp, counted bool, seen int64) bool {
	const day = int64(24 * time.Hour)
	switch {
	case t.Nanos-day > seen:
		return false
	case !counted:
		return true
	case t.Nanos%1e9 == 0:
		return t.Nanos > seen-7*day
	}
	return t.Nanos > seen-365*day
}
