package query

import (
	"strconv"
	"time"
)

// StepLimit keeps the first N rows of each step of time. With no steps it is a Limit.
type StepLimit struct{ N int }

func (s *StepLimit) String() string          { return "limit " + strconv.Itoa(s.N) + " per step" }
func (*StepLimit) Columns(c Columns) Columns { return c }
func (s *StepLimit) Feed(next RowSink, _ *Meter) RowSink {
	return &stepLimiter{n: s.N, steps: map[time.Time]*FirstRows{}, next: next}
}

type stepLimiter struct {
	n     int
	steps map[time.Time]*FirstRows
	bytes int
	next  RowSink
}

func (l *stepLimiter) Add(r *Row) error {
	own := l.steps[r.Time.UTC()]
	if own == nil {
		own = &FirstRows{N: l.n}
		l.steps[r.Time.UTC()] = own
	}
	before := own.Bytes()
	err := own.Add(r)
	l.bytes += own.Bytes() - before
	if l.bytes > maxUntrimmedBytes {
		return l.trim()
	}
	return err
}

// trim drops the rows after each step's first, and fails if the rest are too large.
func (l *stepLimiter) trim() error {
	l.bytes = 0
	for _, own := range l.steps {
		_ = own.Close() // If one step is too large, so is the total.
		l.bytes += own.Bytes()
	}
	if l.bytes > MaxHeldBytes {
		return ErrRowsTooLarge
	}
	return nil
}

func (l *stepLimiter) Bytes() int { return l.bytes + l.next.Bytes() }

func (l *stepLimiter) Close() error {
	if err := l.trim(); err != nil {
		return err
	}
	for _, own := range l.steps {
		l.bytes -= own.Bytes()
		if err := own.passTo(l.next); err != nil {
			return err
		}
	}
	return l.next.Close()
}
