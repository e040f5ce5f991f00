package normal

import "github.com/shardlight/shardlight/internal/write/intake/stamp"

// wholeSecond is the length of 2027-01-05T10:00:00.
const wholeSecond = 19

// lastSecond remembers the second of the last time in UTC that was read. Most
// lines share it with the line before, and then only the fraction is new.
type lastSecond struct {
	text  [wholeSecond]byte
	nanos int64
}

// ParseTime is b.Clock().Parse, but quicker on a run of close times.
func (b *Builder) ParseTime(text string) (t stamp.Stamp, ok bool) {
	ok = b.readTime(text, &t)
	return t, ok
}

// readTime is ParseTime into t, which it leaves alone if it fails.
func (b *Builder) readTime(text string, t *stamp.Stamp) bool {
	fraction, inUTC := fractionInUTC(text)
	if inUTC && text[:wholeSecond] == string(b.lastSecond.text[:]) {
		*t = stamp.Stamp{Nanos: b.lastSecond.nanos + fraction}
		return true
	}
	parsed, ok := b.clock.Parse(text)
	if !ok {
		return false
	}
	if inUTC && !parsed.NoYear {
		copy(b.lastSecond.text[:], text)
		b.lastSecond.nanos = parsed.Nanos - fraction
	}
	*t = parsed
	return true
}

// nanosByDigits is the worth of a fraction's last digit.
var nanosByDigits = [...]int64{1e9, 1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1}

// fractionInUTC returns the nanoseconds of a time shaped as 2027-01-05T10:00:00.123Z.
func fractionInUTC(text string) (nanos int64, ok bool) {
	if len(text) > wholeSecond+len(".123456789Z") || !isCommonTime(text) {
		return 0, false
	}
	digits := text[min(wholeSecond+1, len(text)-1) : len(text)-1]
	for _, c := range []byte(digits) {
		if c-'0' >= 10 {
			return 0, false
		}
		nanos = nanos*10 + int64(c-'0')
	}
	return nanos * nanosByDigits[len(digits)], true
}
