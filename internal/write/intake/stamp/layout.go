package stamp

import (
	"fmt"
	"strings"
	"time"
)

// Layout is a spelling of times that a user gave, in strftime's directives.
// It shares the reader of the other spellings, so it can find where a time
// ends inside a line, and takes a missing year or zone from the Context.
type Layout struct{ directives string }

const knownDirectives = "YymdejbBhaAHIMSfLNpzZs%"

var shorthands = strings.NewReplacer("%%", "%%", "%F", "%Y-%m-%d", "%T", "%H:%M:%S", "%D", "%m/%d/%y", "%R", "%H:%M")

// NewLayout checks a layout such as "%d/%m/%y %H:%M:%S".
func NewLayout(layout string) (*Layout, error) {
	directives, used := shorthands.Replace(layout), ""
	for rest := directives; strings.Contains(rest, "%"); rest = rest[1:] {
		_, rest, _ = strings.Cut(rest, "%")
		if rest == "" || strings.IndexByte(knownDirectives, rest[0]) < 0 {
			return nil, fmt.Errorf("%q has an unknown directive: use %%Y %%y %%m %%b %%d %%j %%a %%H %%I %%p %%M %%S %%f %%z %%Z or %%s", layout)
		}
		used += rest[:1]
	}
	dated := strings.ContainsAny(used, "de") && strings.ContainsAny(used, "mbBh")
	if !dated && !strings.ContainsAny(used, "sj") {
		return nil, fmt.Errorf("%q gives no day and month: write it as strftime does, such as '%%d/%%m/%%Y %%H:%%M:%%S'", layout)
	}
	return &Layout{directives}, nil
}

// Prefix is Context.Prefix for times in this layout.
func (l *Layout) Prefix(c Context, s string) (Stamp, int, bool) {
	r := layoutReader{reader: reader{s: s}}
	for rest := l.directives; rest != ""; rest = rest[1:] {
		var ok bool
		switch rest[0] {
		case '%':
			rest = rest[1:]
			ok = r.directive(rest[0], rest[1:])
		case ' ':
			ok = r.spaces() || r.take('\t') || r.i > 0 && s[r.i-1] == ' '
		default:
			ok = r.take(rest[0])
		}
		if !ok {
			return Stamp{}, 0, false
		}
	}
	if isDigit(r.peek()) && r.i > 0 && isDigit(s[r.i-1]) {
		return Stamp{}, 0, false
	}
	if r.epochNanos != 0 {
		return Stamp{Nanos: r.epochNanos + int64(r.nanos)}, r.i, true
	}
	if r.dayOfYear > 0 {
		date := time.Date(r.year, 1, r.dayOfYear, 0, 0, 0, 0, time.UTC)
		r.month, r.day = int(date.Month()), date.Day()
	}
	stamp, ok := c.resolve(&r.civil)
	return stamp, r.i, ok
}

type layoutReader struct {
	reader
	dayOfYear  int
	epochNanos int64
}

// directive reads what one directive stands for. rest is the layout after it.
func (r *layoutReader) directive(letter byte, rest string) (ok bool) {
	switch letter {
	case 'Y':
		r.hasYear = true
		return r.digits(4, &r.year)
	case 'y':
		ok = r.digits(2, &r.year)
		r.year, r.hasYear = fullYear(r.year), true
		return ok
	case 'm':
		return r.short(&r.month)
	case 'd', 'e':
		return r.short(&r.day)
	case 'j':
		return r.digits(3, &r.dayOfYear)
	case 'b', 'B', 'h':
		r.month = r.name(months)
		return r.month > 0
	case 'a', 'A':
		return r.name(weekdays) > 0
	case 'H', 'I':
		return r.short(&r.hour)
	case 'M':
		return r.short(&r.minute)
	case 'S':
		ok = r.short(&r.second)
		if rest == "" || rest[0] == ' ' || strings.HasPrefix(rest, "%z") {
			r.fraction()
		}
		return ok
	case 'f', 'L', 'N':
		ok = isDigit(r.peek())
		r.decimals()
		return ok
	case 'p':
		return r.halfOfDay()
	case 'z', 'Z':
		start := r.i
		r.whole = true
		r.zone()
		return r.i > start
	case 's':
		n := countDigits(r.s[r.i:])
		r.epochNanos, ok = epoch(r.s[r.i : r.i+n])
		r.i += n
		return ok
	}
	return r.take('%')
}
