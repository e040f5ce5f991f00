package text

import (
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// An object behind a line's head may be the line's own record, which a wrapper has put a time before.
// Or it is what the line is about, and its times are those of an order or a booking.

const (
	// zoneStep divides every zone's offset, and maxOffset is more than any two zones are apart.
	zoneStep, maxOffset = 15 * time.Minute, 27 * time.Hour
	// maxWrapperLag is how much later a wrapper may stamp a record.
	maxWrapperLag = 2 * time.Second
)

// isPayload reports whether the end of the first line, which starts with an object, is behind the line's own time and more.
func (r *Reader) isPayload(end string) bool {
	between := len(r.message) - len(end)
	return between >= 0 && (r.line.Level != "" || strings.Trim(r.message[:between], " \t-:|]") != "")
}

// HasRecordTime reports whether a time in the Object of the line just read is that line's own. isRecord says that the object has a message or a level.
func (r *Reader) HasRecordTime(t stamp.Stamp, isRecord bool) bool {
	l := &r.line
	switch {
	case l.mentions(t, isRecord):
		return false
	case !isRecord && !l.Timed && l.Level != "" && !l.Payload && strings.Contains(l.Object, `"date"`) && !namesTime.MatchString(l.Object):
		return false
	case isRecord && t.Nanos%int64(zoneStep) != 0 && l.agreesWith(t):
		return true // Only a round time often agrees by chance.
	case l.Payload && r.Observed && !stamp.Close(t.Nanos, r.Sent):
		return false
	}
	if l.Object == "" || r.layout == nil || l.Timed && (!l.Stamp.NoZone || time.Duration(l.Stamp.Nanos-t.Nanos).Abs() <= maxWrapperLag) {
		return true // Nothing is in doubt, or the head's time serves or is the same.
	}
	return r.isOwnTime(recordTime, t.Nanos, false)
}

// mentions reports whether a time in the Object is only something that the line is about. In a Payload it is,
// unless the time is the line's own in some zone. If the line has a date, the object must also repeat
// that and its clock, or have a message or a level: an offer may well end just an hour after it is made.
func (l *Line) mentions(t stamp.Stamp, isRecord bool) bool {
	if !l.Payload || l.Timed && !isRecord && !strings.Contains(l.Object, time.Unix(0, l.Stamp.Nanos).UTC().Format("2006-01-02T15:04:05")) {
		return l.Payload
	}
	return !l.agreesWith(t)
}

// agreesWith reports whether the head has a time or a clock that is t in some zone.
func (l *Line) agreesWith(t stamp.Stamp) bool {
	own := l.Stamp.Nanos
	if !l.Timed {
		if !startsWithClock(l.Body) {
			return false
		}
		clock := strings.TrimPrefix(l.Body, "[")
		number := func(at int) time.Duration { return time.Duration(10*(clock[at]-'0') + clock[at+1] - '0') }
		own = int64(number(3)*time.Minute + number(6)*time.Second)
	}
	apart := time.Unix(0, own).Sub(time.Unix(0, t.Nanos)).Abs()
	return (!l.Timed || l.Stamp.NoYear || apart <= maxOffset) && (apart+maxWrapperLag)%zoneStep <= 2*maxWrapperLag
}
