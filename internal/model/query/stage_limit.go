package query

import "strconv"

// MaxLimit is the most lines or rows that a limit keeps. DefaultLimit is how many sorted lines are given without one.
const MaxLimit, DefaultLimit = 10_000, 500

// Limit keeps the first N rows. A limit on lines is the plan's own.
type Limit struct{ N int }

func (s *Limit) String() string                      { return "limit " + strconv.Itoa(s.N) }
func (*Limit) Columns(c Columns) Columns             { return c }
func (s *Limit) Feed(next RowSink, _ *Meter) RowSink { return &limiter{FirstRows{N: s.N}, next} }

type limiter struct {
	FirstRows
	next RowSink
}

func (l *limiter) Bytes() int { return l.FirstRows.Bytes() + l.next.Bytes() }

func (l *limiter) Close() error {
	if err := l.passTo(l.next); err != nil {
		return err
	}
	return l.next.Close()
}

// passTo closes f, and gives its rows to a sink.
func (f *FirstRows) passTo(next RowSink) error {
	err := f.Close()
	for i := 0; i < len(f.Rows) && err == nil; i++ {
		row := f.Rows[i]
		f.Rows[i], f.bytes = nil, f.bytes-row.Bytes() // Later stages may make it far larger.
		err = next.Add(row)
	}
	return err
}
