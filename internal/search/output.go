package search

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/scatter"
)

const (
	// outputBytes holds the usual answer of 500 lines, which then takes one write.
	outputBytes = 256 << 10
	// lingerTime is the longest that a line waits for company.
	lingerTime = 50 * time.Millisecond
)

// output gathers a reply into large writes. A long one has two buffers, and
// fills one while a goroutine writes the other.
type output struct {
	buf           []byte
	pooled, spare *[outputBytes]byte
	writing       chan error   // the result of the write of spare, while there is one
	since         scatter.Time // when buf stopped being empty
	started       bool         // the header has been sent
	last          bool         // nothing follows buf
	// late is set once a write has ended inside the summary's reserve.
	late bool
}

var outputBuffers = sync.Pool{New: func() any { return new([outputBytes]byte) }}

// written waits for the write in the background, if there is one.
func (o *output) written() (err error) {
	if o.writing != nil {
		err, o.writing = <-o.writing, nil
	}
	return err
}

func (o *output) release() {
	_ = o.written() // the reply has failed already
	for _, buffer := range []*[outputBytes]byte{o.pooled, o.spare} {
		if buffer != nil {
			outputBuffers.Put(buffer)
		}
	}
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
		if err := c.flush(o.started); err != nil {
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
func (c *Call) Flush() error { return c.flush(false) }

func (c *Call) flush(background bool) error {
	o, start := &c.out, fanout.Now()
	if !o.started {
		c.sendHeader(start)
	}
	if len(o.buf) > outputBytes/2 || c.ticket.broad {
		c.ticket.stand() // the write may block
	}
	err := o.written()
	if buf, last := o.buf, o.last; err == nil && background {
		if o.spare == nil {
			o.spare = outputBuffers.Get().(*[outputBytes]byte)
			c.ticket.Force(outputBytes)
		}
		done := make(chan error, 1)
		o.pooled, o.spare, o.writing = o.spare, o.pooled, done
		go func() { done <- c.send(buf, last) }()
	} else if err == nil {
		err = c.send(buf, last)
	}
	if o.pooled != nil {
		o.buf = o.pooled[:0]
	}
	end := fanout.Now()
	o.late = end >= c.Budget.Stop()
	if end-start > time.Millisecond {
		c.Fanout.Suspended(end - start)
	}
	return err
}

func (c *Call) sendHeader(now scatter.Time) {
	c.out.started = true
	header := c.w.Header()
	header.Set("Cache-Control", "no-store")
	if header.Get("Content-Type") == "" {
		header.Set("Content-Type", api.ContentTypeLines)
	}
	if c.out.last {
		header.Set("Content-Length", strconv.Itoa(len(c.out.buf)))
	}
	deadline := time.Now().Add(max(c.Budget.Deadline()-now, 0) + writeGrace)
	_ = http.NewResponseController(c.w).SetWriteDeadline(deadline) // only a test's recorder lacks one
}

func (c *Call) send(buf []byte, last bool) error {
	_, err := c.w.Write(buf)
	if err == nil && !last {
		err = http.NewResponseController(c.w).Flush()
	}
	return err
}
