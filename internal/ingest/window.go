package ingest

import (
	"slices"
	"time"
)

const (
	// windowBytes is about 30,000 lines: five seconds of a node's share of the
	// fleet, or a tenth of a second of all that its core can take.
	windowBytes = 1 << 20
	// copyOverhead is charged for each copy, so that tiny ones are bounded too.
	copyOverhead = 256

	// Nobody waits for a node that has not replied for stuckAfter, or that owes a
	// reply from trailingAfter ago. So one faulty node can slow a gateway's writes
	// to no less than a window in that time. A node that says that it is holding
	// its replies back on purpose is not faulty.
	stuckAfter    = 500 * time.Millisecond
	trailingAfter = 2 * time.Second
	// replyTime is what a batch that has had to wait should have left when it is sent.
	replyTime = 2 * time.Second
)

// window is the copies that one node has been sent and has not answered, third
// copies included. While it is full, new batches for that node's shards wait.
//
// Two confirmations alone would let overload outrun the third replica. Fetching
// what it missed costs the nodes many times what taking it would have.
type window struct {
	copies     []sentCopy // oldest first
	bytes      int
	heard      time.Duration // the last reply, or when it began to owe one
	pacedUntil time.Duration
	waiting    []*flight // in order of coming, and perhaps ended since
}

type sentCopy struct {
	id    uint64
	bytes int
	at    time.Duration
}

func (w *window) sent(now time.Duration, id uint64, payloadBytes int) {
	if len(w.copies) == 0 {
		w.heard = now
	}
	w.copies = append(w.copies, sentCopy{id, payloadBytes + copyOverhead, now})
	w.bytes += payloadBytes + copyOverhead
}

// answered takes a reply. One with the ID 0 says that others are being held back.
func (w *window) answered(now time.Duration, id uint64) {
	if id == 0 {
		w.pacedUntil = now + trailingAfter
	} else if i := slices.IndexFunc(w.copies, func(c sentCopy) bool { return c.id == id }); i >= 0 {
		w.bytes, w.heard = w.bytes-w.copies[i].bytes, now
		copy(w.copies[1:], w.copies[:i]) // i is mostly 0
		w.copies = w.copies[1:]
	}
}

// forget is for copies that will never be answered.
func (w *window) forget() { w.copies, w.bytes = nil, 0 }

func (w *window) full(now time.Duration) bool {
	return w.bytes >= windowBytes && (now < w.pacedUntil || now-w.heard < stuckAfter && now-w.copies[0].at < trailingAfter)
}

// next returns a flight that has waited here and may now pass, or nil.
func (w *window) next(now time.Duration) *flight {
	if len(w.waiting) == 0 || w.full(now) {
		return nil
	}
	f := w.waiting[0]
	w.waiting[0], w.waiting = nil, w.waiting[1:]
	return f
}
