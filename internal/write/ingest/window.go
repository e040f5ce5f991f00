package ingest

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// windowBytes is about 30,000 lines: five seconds of a node's share of the
	// fleet, or a tenth of a second of all that its core can take.
	windowBytes = 1 << 20
	// copyOverhead is charged for each copy, so that tiny ones are bounded too.
	copyOverhead = 256
	// Small batches pass a full window while it has less than reserveBytes of them.
	reserveBytes = windowBytes / 8

	// Nobody waits for a node that has not replied for stuckAfter, or that owes a
	// reply from trailingAfter ago. So one faulty node can slow a gateway's writes
	// to no less than a window in that time. A node that says that it is holding
	// its replies back on purpose is exempt from both, though not from patience.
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
	lag
	silence    silence
	copies     []sentCopy // oldest first
	bytes      int
	smallBytes int           // the part of bytes that is small batches
	heard      time.Duration // the last reply, or when it began to owe one
	pacedUntil time.Duration
	waiting    fair.Queue[*flight] // some may have ended since
}

type sentCopy struct {
	id    uint64
	bytes int
	small bool
	at    time.Duration
}

func (w *window) sent(now time.Duration, id uint64, m *msg.Write) {
	if len(w.copies) == 0 {
		w.heard = now
	}
	c := sentCopy{id, m.Weight() + copyOverhead, m.Small(), now}
	w.copies = append(w.copies, c)
	w.count(c, 1)
}

// count adds a copy to the totals, or with a sign of -1 takes it away.
func (w *window) count(c sentCopy, sign int) {
	w.bytes += sign * c.bytes
	if c.small {
		w.smallBytes += sign * c.bytes
	}
}

// answered takes a reply, or a notice.
func (w *window) answered(now time.Duration, id uint64, m msg.Message) {
	if notice, ok := m.(*msg.Throttled); ok {
		if notice.SlowDisk {
			w.slowUntil = now + slowFor
		} else {
			w.pacedUntil, w.silence.lasted = now+trailingAfter, 0
		}
		return
	}
	if i := slices.IndexFunc(w.copies, func(c sentCopy) bool { return c.id == id }); i >= 0 {
		w.count(w.copies[i], -1)
		w.heard = now
		w.silence.replied(now, w.copies[i].at)
		copy(w.copies[1:], w.copies[:i]) // i is mostly 0
		w.copies = w.copies[1:]
	}
}

// forget is for copies that will never be answered.
func (w *window) forget() { w.copies, w.bytes, w.smallBytes, w.silence.lasted = nil, 0, 0, 0 }

func (w *window) full(now time.Duration) bool {
	return w.bytes >= windowBytes && (now < w.pacedUntil || now-w.heard < stuckAfter && now-w.copies[0].at < trailingAfter)
}

// holdsBack reports whether f must wait. A node that is behind holds its replies to
// large batches for a second or more at a time, and quiet senders need not wait for those.
func (w *window) holdsBack(now time.Duration, f *flight) bool {
	return w.full(now) && (!f.write.Small() || w.smallBytes >= reserveBytes)
}

// hold makes a flight wait. Small and large batches share the window by their bytes.
// Senders need no shares here, since they have had theirs of the gateway's memory.
func (w *window) hold(f *flight) {
	w.waiting.Burst = windowBytes
	w.waiting.Push(&fair.Entry[*flight]{Value: f, Flow: fair.Flow{Bulk: !f.write.Small()}, Cost: int64(f.write.Weight() + copyOverhead)})
}

// next returns a flight that has waited here and may now pass, or nil.
func (w *window) next(now time.Duration) *flight {
	next := w.waiting.Peek(func(f *flight) bool { return !w.holdsBack(now, f) })
	if next == nil {
		return nil
	}
	w.waiting.Serve(next)
	return next.Value
}
