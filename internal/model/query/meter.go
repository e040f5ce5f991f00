package query

import (
	"io"
	"unicode/utf8"
)

const (
	// pauseEvery is the work between two pauses: a millisecond's at most.
	pauseEvery = 1 << 16
	// maxUnbroken is the most work that package regexp is given in one piece. It is
	// quicker on a string than on a reader, but cannot be paused there.
	maxUnbroken = 1 << 19
)

// Pause is called now and then during a long match, with no lock held. It may
// block. If it returns an error, the match is abandoned and returns that error.
type Pause func() error

// Meter adds up a match's work, and calls a Pause whenever enough has been done.
// The unit is one byte or line looked at, or one step of an expression on one byte.
// A nil Meter never pauses.
//
// An abandoned match unwinds by a panic, so that no half-made verdict is ever
// returned or noted. Whoever owns the Meter must defer Catch.
type Meter struct {
	Pause Pause
	// spent is the work since the last pause, and before is all the work up to that.
	spent, before int
}

type abandoned struct{ error }

// Spend counts work.
func (m *Meter) Spend(work int) {
	if m != nil {
		m.spent += work
		if m.spent >= pauseEvery {
			m.pause()
		}
	}
}

// Spent returns all the work that has been counted.
func (m *Meter) Spent() int {
	if m == nil {
		return 0
	}
	return m.before + m.spent
}

func (m *Meter) pause() {
	m.spent, m.before = 0, m.before+m.spent
	if m.Pause == nil {
		return
	}
	if err := m.Pause(); err != nil {
		Abandon(err)
	}
}

// Abandon ends the work at hand as a Pause's error would.
func Abandon(err error) { panic(abandoned{err}) }

// Catch, when deferred, sets *err to the error that a match was abandoned with.
func Catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case abandoned:
		*err = p.error
	default:
		panic(p)
	}
}

// meteredReader spends an expression's cost on each character that it gives.
type meteredReader struct {
	text  string
	cost  int
	meter *Meter
}

func (r *meteredReader) ReadRune() (c rune, size int, err error) {
	if r.text == "" {
		return 0, 0, io.EOF
	}
	r.meter.Spend(r.cost)
	c, size = utf8.DecodeRuneInString(r.text)
	r.text = r.text[size:]
	return c, size, nil
}
