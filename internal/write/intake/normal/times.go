package normal

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// sameMoment is how close two of a record's times must be to count as one.
// Shippers add a time of their own just after the application's.
const sameMoment = time.Minute

// settleTime gives the draft its time. It returns 1 more than the index of the
// field that this uses up, and whether a field that names a time is left.
func (b *Builder) settleTime(s *Survey) (usedAt int, left bool) {
	left = s.times > 0
	if b.hasTime && stamp.Unset(b.time) {
		b.put(TimeOriginal, time.Unix(0, b.time).UTC().Format(time.RFC3339Nano))
		b.hasTime, left = false, true
	}
	b.chooseTime(s, b.clock.Near)
	// A member named "date" is as often a birthday or a due date, so it is trusted no more than a number.
	if b.observed != 0 && s.HasTime() && !b.hasTime && (!b.isPlausible(s.Stamp, b.IsCounted(s) || b.IsPlainDate(s)) || b.isMentionedDate(s, &b.draft)) {
		s.at[timeKind] = 0
	}
	switch {
	case !s.HasTime() && !b.hasTime && b.observed != 0 && !stamp.Unset(b.observed):
		b.time, b.hasTime, b.timeObserved = b.observed, true, true
		return 0, left
	case !s.HasTime():
		return 0, left
	}
	if !b.hasTime {
		b.noteStamp(&s.Stamp)
		b.time, b.hasTime = s.Stamp.Nanos, true
	}
	if b.time != s.Stamp.Nanos || !s.hasBase(timeKind) { // a name such as eventTime says more than "time"
		return 0, left
	}
	if s.Stamp.UnreadZone && (b.clock.Zone == nil || s.Stamp.Meaning != 0) { // The zone is inferred, so what was written stays
		return 0, left
	}
	return s.at[timeKind], s.times > 1
}

// chooseTime picks among the open record's times: the protocol's own, or else
// the one nearest to the sending.
func (b *Builder) chooseTime(s *Survey, sending int64) {
	if !s.HasTime() || s.times == 1 {
		return
	}
	s.at[timeKind] = 0
	chosenIsOwn, future := false, false
	if b.hasTime {
		sending = 0 // The choice only says which field is used up, and that must be the same on a retry.
	}
	for i, f := range b.fields[b.open:] {
		r := roleOf(f.Name)
		if r.kind != timeKind {
			continue
		}
		t, ok := b.clock.Parse(f.Value)
		if !ok {
			continue
		}
		future = future || t.Nanos > b.clock.Near
		// Applications also call a duration "time", but none has as many digits as a time in nanoseconds.
		own := r.rank == 0 && (len(f.Value) >= 18 || !isNumber(f.Value))
		if b.timeName != "" {
			own = f.Name == b.timeName
		}
		switch {
		case chosenIsOwn:
			continue
		case sending != 0 && s.HasTime() && f.Name == b.serving(s, timeKind).Name && displaces(s.Stamp, t, sending): // A logged object may repeat the logger's name.
			continue
		case own, !s.HasTime():
		case r.rank >= s.rank[timeKind] && (!r.isBase() || !displaces(t, s.Stamp, sending)):
			continue
		case r.rank < s.rank[timeKind] && s.hasBase(timeKind) && displaces(s.Stamp, t, sending):
			continue
		}
		s.Stamp, s.at[timeKind], s.rank[timeKind], chosenIsOwn = t, i+1, r.rank, own
	}
	// A later retry could choose otherwise only if some time still lies ahead.
	b.borrowed = b.borrowed || future && !chosenIsOwn && !b.hasTime
}

// displaces reports whether a time is so much nearer to the sending that it
// serves in place of one with a better name. If the time of sending is unknown,
// the later of the two counts as nearer.
func displaces(t, named stamp.Stamp, sending int64) bool {
	if sending == 0 {
		sending = math.MaxInt64
	}
	margin := sameMoment
	if t.NoZone {
		margin = 24 * time.Hour
	}
	distance := func(nanos int64) uint64 { return uint64(max(nanos, sending) - min(nanos, sending)) }
	return !t.NoYear && distance(t.Nanos)+uint64(margin) < distance(named.Nanos)
}

func isNumber(text string) bool {
	return text != "" && text[0]-'0' < 10 && strings.Trim(text, "0123456789.") == ""
}

// splitTimes are the endings of the two names of a time that comes as whole
// seconds and nanoseconds.
var splitTimes = [][2]string{
	{".seconds", ".nanos"}, {"Seconds", "Nanos"}, {".epochSecond", ".nanoOfSecond"}, {".epochSeconds", ".nanosecondsOfSecond"},
	{".secs_since_epoch", ".nanos_since_epoch"}, {".sec", ".nsec"}, {".tv_sec", ".tv_nsec"}, {"._seconds", "._nanoseconds"},
}

// joinDateAndClock reads a time that comes as "date", "time" and perhaps "tz".
func (b *Builder) joinDateAndClock() bool {
	date, _ := b.value("date")
	clock, _ := b.value("time")
	if date == "" || clock == "" {
		return false
	}
	zone, _ := b.value("tz")
	for _, joined := range []string{date + " " + clock + " " + zone, date + " " + clock} {
		if _, ok := b.clock.Parse(joined); ok {
			b.put("datetime", strings.TrimSpace(joined))
			return true
		}
	}
	return false
}

// joinSplitTime turns a time in two fields into one, and reports whether there was one.
func (b *Builder) joinSplitTime() bool {
	if b.joinDateAndClock() {
		return true
	}
	for _, f := range b.fields[b.open:] {
		if n := len(f.Value); n < 9 || n > 10 || strings.Trim(f.Value, "0123456789") != "" {
			continue
		}
		for _, endings := range splitTimes {
			name, ok := strings.CutSuffix(f.Name, endings[0])
			if !ok || name != "instant" && roleOf(name).kind != timeKind {
				continue
			}
			fraction, present := b.value(name + endings[1])
			nanos, err := strconv.ParseUint(fraction, 10, 32)
			if present && (err != nil || nanos >= 1e9) {
				continue
			}
			joined := f.Value + "." + strconv.FormatUint(1e9+nanos, 10)[1:]
			if _, ok := b.clock.Parse(joined); !ok {
				continue
			}
			b.remove(f.Name, name+endings[1])
			b.put("timestamp", joined)
			return true
		}
	}
	return false
}
