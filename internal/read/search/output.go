package search

import (
	"bytes"
	"encoding/json"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

const (
	// outputBytes holds the usual answer of 500 lines, which then takes one write.
	outputBytes = 256 << 10
	// lingerTime is the longest that a line waits for company.
	lingerTime = 50 * time.Millisecond
)

// output gathers a reply into large writes.
type output struct {
	buf     []byte
	pooled  *[outputBytes]byte
	since   scatter.Time // when buf stopped being empty
	started bool         // the header has been sent
	status  int          // the HTTP status that is yet to be sent, or 0 for 200
	last    bool         // nothing follows buf
	// late is set once a write has ended inside the summary's reserve.
	late bool
	text bytes.Buffer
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
		if err := c.Flush(); err != nil {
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
	control := http.NewResponseController(c.w)
	if !o.started {
		o.started = true
		header := c.w.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("X-Accel-Buffering", "no") // or nginx holds a stream back until its buffer is full
		if header.Get("Content-Type") == "" {
			header.Set("Content-Type", api.ContentTypeLines)
		}
		if o.last {
			header.Set("Content-Length", strconv.Itoa(len(o.buf)))
		}
		deadline := time.Now().Add(max(c.Budget.Deadline()-start, 0) + writeGrace)
		_ = control.SetWriteDeadline(deadline) // only a test's recorder lacks one
	}
	c.permit.mayBlock(len(o.buf) > outputBytes/2)
	if !o.last {
		c.auditSent(o.buf)
	}
	if o.status != 0 {
		c.w.WriteHeader(o.status)
		o.status = 0
	}
	_, err := c.w.Write(o.buf)
	if err == nil && !o.last {
		err = control.Flush()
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
