package gosched

import "time"

const (
	// waitsPerTurn leaves work that can wait a fifth of a processor.
	waitsPerTurn = 4
	// maxOwed is several times what a queue of searches usually lasts, on a node that keeps up.
	maxOwed = 200 * time.Millisecond
)

// Share gives one piece of work that can wait a fifth of a busy processor, on average. Work that has
// had more owes the difference, and so stands aside for the whole of a short rush. The zero value owes nothing.
type Share struct{ owed time.Duration }

// GiveWay ends a turn that has lasted so long. Those who call Yield may go on for what they are owed, or for least if that is more.
func (s *Share) GiveWay(worked, least time.Duration) {
	start := time.Now()
	GiveWayFor(max(s.borrow(worked), least))
	s.repay(time.Since(start))
}

func (s *Share) borrow(worked time.Duration) (owed time.Duration) {
	s.owed = min(s.owed+waitsPerTurn*worked, maxOwed)
	return s.owed
}

func (s *Share) repay(waited time.Duration) { s.owed = max(0, s.owed-waited) }
