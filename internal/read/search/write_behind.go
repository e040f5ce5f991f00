package search

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
)

const (
	// behindBuffers is enough for the writes to go on while the merge takes a run of replies.
	behindBuffers = 4
	// A slow reader must have taken those by the deadline, so none is filled in the last behindMargin, or the second half of the time.
	behindMargin = 20 * time.Second
)

// writeBehind sends a stream's full buffers from a goroutine of its own, since that costs as much as the merge.
type writeBehind struct {
	full, empty chan []byte
	failure     atomic.Pointer[error]
	sending     sync.WaitGroup
}

// flushFull is Flush, for a reply that goes on. A stream's buffer may be sent after it has returned.
func (c *Call) flushFull() error {
	o, start := &c.out, fanout.Now()
	isStream := o.started && c.permit != nil && c.permit.search.Flow.Bulk
	if !isStream || len(o.buf) > outputBytes || c.Budget.Stop()-start < min(behindMargin, c.Budget.Timeout/2) || o.behind == nil && !c.startWritingBehind() {
		return c.Flush()
	}
	o.behind.full <- o.buf
	o.buf = <-o.behind.empty
	o.pooled = (*[outputBytes]byte)(o.buf[:outputBytes])
	c.noteWrite(start)
	return o.behind.err()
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
				c.auditSent(part)
				if err := c.out.sink.Send(part, false); err != nil {
					w.failure.Store(&err)
				}
			}
			w.empty <- part[:0]
		}
	})
	c.out.behind = w
	return true
}

// stopWritingBehind waits until the full buffers have been sent.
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
