package search

import (
	"bytes"
	"cmp"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

const (
	// outputBytes holds the usual answer of 500 lines, which then takes one write.
	outputBytes = 256 << 10
	// lingerTime is the longest that a line waits for company.
	lingerTime = 50 * time.Millisecond
)

// Sink takes a call's answer.
type Sink interface {
	// Begin comes once, before the first Send.
	Begin(h Head)
	// Send passes on a part at once, and does not keep it. It may block until the Head's Deadline.
	Send(part []byte, last bool) error
}

// Head describes an answer.
type Head struct {
	MediaType string
	// Bytes is the answer's size, or -1 if that is not yet known.
	Bytes int
	// Bulk marks lines that have no small limit.
	Bulk bool
	// Deadline is when a slow reader is cut off.
	Deadline time.Time
	// Failed marks an answer that has no place for a verdict, and only says why it is not complete.
	Failed bool
}

// output gathers a reply into large writes.
type output struct {
	sink    Sink
	head    Head // may be set until the first Flush
	buf     []byte
	pooled  *[outputBytes]byte
	since   scatter.Time // when buf stopped being empty
	started bool         // the head has been sent
	last    bool         // nothing follows buf
	// late is set once a write has ended inside the summary's reserve.
	late bool
	text bytes.Buffer
	// sumsFollow says that the lines are followed by work, beside which they can be compressed.
	sumsFollow bool
	// behind, while it is set, has the use of the sink.
	behind *writeBehind
	// sentBehind counts the bytes that have gone that way.
	sentBehind atomic.Int64
}

var outputBuffers = sync.Pool{New: func() any { return new([outputBytes]byte) }}

func (o *output) release() {
	if o.pooled != nil {
		outputBuffers.Put(o.pooled)
	}
}

// encode returns a line of JSON, which is good until the next call.
func (o *output) encode(v any) ([]byte, error) {
	o.text.Reset()
	encoder := json.NewEncoder(&o.text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(v)
	return o.text.Bytes(), err
}

// Write adds to the reply. It blocks while the reader is slow, but not for
// long past the deadline.
func (c *Call) Write(p []byte) (int, error) {
	o := &c.out
	if o.pooled == nil {
		o.pooled = outputBuffers.Get().(*[outputBytes]byte)
		o.buf = o.pooled[:0]
	}
	if len(o.buf)+len(p) > outputBytes && len(o.buf) > 0 && !o.last {
		if err := c.flushAndGoOn(); err != nil {
			return 0, err
		}
	}
	if len(o.buf) == 0 {
		o.since = fanout.Now()
	}
	o.buf = append(o.buf, p...)
	return len(p), nil
}

// Flush sends what has been written.
func (c *Call) Flush() error {
	o, start := &c.out, fanout.Now()
	if err := c.stopWritingBehind(); err != nil {
		return err
	}
	c.beforeSending(start)
	if !o.last {
		c.auditSent(o.buf)
	}
	err := o.sink.Send(o.buf, o.last)
	if o.pooled != nil {
		o.buf = o.pooled[:0]
	}
	c.noteWrite(start)
	return err
}

// beforeSending begins the reply, unless it has begun.
func (c *Call) beforeSending(start scatter.Time) {
	o := &c.out
	if !o.started {
		o.started = true
		o.head.MediaType, o.head.Bytes = cmp.Or(o.head.MediaType, api.ContentTypeLines), -1
		if o.last {
			o.head.Bytes = len(o.buf)
		}
		o.head.Deadline = time.Now().Add(max(c.Budget.Deadline()-start, 0) + writeGrace)
		o.sink.Begin(o.head)
	}
	if c.permit != nil { // An empty answer was never admitted.
		c.permit.mayBlock(len(o.buf) > outputBytes/2)
	}
}

// noteWrite accounts for the time since a write started.
func (c *Call) noteWrite(start scatter.Time) {
	end := fanout.Now()
	c.path.Spent(critpath.Merging, start)
	c.path.Spent(critpath.Writing, end)
	c.out.late = end >= c.Budget.Stop()
	if end-start > time.Millisecond && c.Fanout != nil {
		c.Fanout.Suspended(end - start)
	}
}
