package search

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/base/contain"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

const (
	// behindBuffers is enough for the writes to go on while the merge takes a run of replies.
	behindBuffers = 4
	// A slow reader must have taken those by the deadline, so none is filled in the last behindMargin, or the second half of the time.
	// One is not slow while its rate so far would take another spareBytes, which is many times what can be waiting for it.
	behindMargin, spareBytes = 20 * time.Second, 128 << 20
	// A sink's queue is still more for a slow reader to take, so it is used only once the reader has taken queueAfterBytes.
	queueAfterBytes = 16 << 20
	// Compressing under leastOverlapBytes takes no longer than waking a thread for it.
	leastOverlapBytes = 32 << 10
)

// queueingSink is a Sink that can hold parts until the next Send, and so compress several at once.
type queueingSink interface {
	queue(part []byte) error
}

// compressingSink is a Sink that can say whether its Send takes much processor time.
type compressingSink interface {
	compresses() bool
}

// writeBehind sends buffers from a goroutine of its own. For a stream that costs as much as the merge,
// and for an overview's compressed lines as much as the sums that follow them. See journal/searching/last-milliseconds.md.
type writeBehind struct {
	full, empty chan []byte
	failure     atomic.Pointer[error]
	sending     sync.WaitGroup
}

// flushAndGoOn is Flush, for a reply that goes on. The buffer may be sent after it has returned.
func (c *Call) flushAndGoOn() error {
	o, start := &c.out, fanout.Now()
	isRecorded := c.flight != nil && c.followers > 0
	isStream := o.started && c.permit != nil && c.permit.search.Flow.Bulk && !isRecorded
	overlaps := o.overlapsSums()
	if !isStream && !overlaps || len(o.buf) > outputBytes || !timeToWriteBehind(c.Budget, o.sentBehind.Load(), start) || o.behind == nil && !c.startWritingBehind() {
		return c.Flush()
	}
	if overlaps {
		c.beforeSending(start)
	}
	o.behind.full <- o.buf
	o.buf = <-o.behind.empty
	o.pooled = (*[outputBytes]byte)(o.buf[:outputBytes])
	c.noteWrite(start)
	return o.behind.err()
}

func (o *output) overlapsSums() bool {
	sink, ok := o.sink.(compressingSink)
	return ok && o.sumsFollow && sink.compresses() && (o.behind != nil || len(o.buf) >= leastOverlapBytes)
}

// timeToWriteBehind reports whether a reader that has taken so many bytes can catch up by the deadline.
func timeToWriteBehind(b scatter.Budget, taken int64, now scatter.Time) bool {
	left := b.Stop() - now
	return left >= min(behindMargin, b.Timeout/2) || float64(taken)*left.Seconds() > spareBytes*(now-b.Arrival).Seconds()
}

// startWritingBehind reports false if there is no memory for the buffers.
func (c *Call) startWritingBehind() bool {
	if !c.Borrow(behindBuffers * outputBytes) {
		return false
	}
	w := &writeBehind{full: make(chan []byte, behindBuffers), empty: make(chan []byte, behindBuffers+1)}
	for range behindBuffers {
		w.empty <- outputBuffers.Get().(*[outputBytes]byte)[:0]
	}
	w.sending.Go(func() {
		for part := range w.full {
			if w.err() == nil {
				if err := contain.Run(c.service.config.Log, func() error { return c.sendBehind(part) }); err != nil {
					w.failure.Store(&err)
				}
			}
			w.empty <- part[:0]
		}
	})
	c.out.behind = w
	return true
}

// sendBehind passes on a buffer. In a stream another has been begun, whose Flush will empty the sink's queue.
func (c *Call) sendBehind(part []byte) error {
	o := &c.out
	c.auditSent(part)
	sent := o.sentBehind.Add(int64(len(part)))
	if sink, ok := o.sink.(queueingSink); ok && sent > queueAfterBytes && !o.sumsFollow {
		return sink.queue(part)
	}
	return o.sink.Send(part, false)
}

// stopWritingBehind waits until the sink has taken the full buffers.
func (c *Call) stopWritingBehind() error {
	w := c.out.behind
	if w == nil {
		return nil
	}
	c.out.behind = nil
	close(w.full)
	w.sending.Wait()
	for range behindBuffers {
		outputBuffers.Put((*[outputBytes]byte)((<-w.empty)[:outputBytes]))
	}
	c.Repay(behindBuffers * outputBytes)
	return w.err()
}

func (w *writeBehind) err() error {
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}
