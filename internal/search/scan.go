package search

import (
	"errors"
	"fmt"
	"sync"

	"github.com/shardlight/shardlight/internal/fanout"
	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/merge"
	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/scatter"
)

// broadAfterLines is when a scan with no small limit has shown itself to be
// broad. Until then it may yet be the search for one rare ID.
const broadAfterLines = 10_000

// runLines take about a tenth of a millisecond to write.
const runLines = 256

// scanner joins one merge to a call's fan-out.
type scanner struct {
	call    *Call
	merge   merge.Merge
	request msg.Scan
	narrow  bool
	asks    []line.ShardID
	askAt   scatter.Time // a stream that yields gets no credit before this
}

var scanners = sync.Pool{New: func() any { return new(scanner) }}

func (c *Call) newScanner(query string, config merge.Config) *scanner {
	s := scanners.Get().(*scanner)
	s.call, s.narrow, s.askAt = c, config.Narrow(), 0
	s.request = msg.Scan{Query: query, Descending: bool(config.Order)}
	s.merge.Reset(config, c.ticket)
	c.Fanout.Use(s)
	return s
}

func (s *scanner) close() {
	s.call.Fanout.Use(nil)
	s.merge.Close()
	s.call = nil
	scanners.Put(s)
}

func (s *scanner) Request(shard line.ShardID) msg.Request {
	g, r := s.merge.Grant(shard), &s.request
	r.Start, r.End, r.Lines, r.Bytes, r.Overdraw, r.Keep = g.Start, g.End, g.Lines, g.Bytes, g.Overdraw, g.Likely
	return r
}

func (s *scanner) Reply(shard line.ShardID, reply msg.Reply) error {
	m, ok := reply.(*msg.Lines)
	if !ok {
		return fmt.Errorf("a scan was answered with a %T", reply)
	}
	lines, err := s.merge.Add(shard, merge.Frame{Data: m.Data, Done: m.Done, Watermark: m.Watermark, NextBytes: m.NextBytes, Buffer: m.Buffer})
	s.call.Fanout.Received(shard, lines, len(m.Data))
	return err
}

func (s *scanner) Excluded(shard line.ShardID) { s.merge.Exclude(shard) }

// run lends emit each line's body, and reports whether the deadline cut it short.
func (s *scanner) run(emit func(body []byte) error) (cut bool, err error) {
	c, lines := s.call, 0
	for {
		// A stream looks for replies between runs of lines, so that the shards
		// work on while it writes.
		var until scatter.Time
		for pause := lines + max(runLines, 4*c.Shards); !c.out.late && (lines < pause || s.narrow || cut); lines++ {
			body, ok := s.merge.Next()
			if !ok {
				until = c.Budget.Deadline()
				break
			}
			if err := emit(body); err != nil {
				return false, err
			}
		}
		if s.merge.Finished() {
			return false, nil
		}
		if cut || c.out.late {
			return true, nil
		}
		s.request.Broad = !s.narrow && lines > broadAfterLines
		if !s.ask() {
			until = min(until, s.askAt)
		}
		err := c.Wait(until)
		if cut = errors.Is(err, fanout.ErrDeadline); err != nil && !cut {
			return false, err
		}
		if s.request.Broad && !cut {
			s.ask()
		}
	}
}

// ask sends the grants that are due, and reports false if it must yield instead.
func (s *scanner) ask() bool {
	now := fanout.Now()
	if now < s.askAt {
		return false
	}
	s.asks = s.merge.Ask(s.asks[:0])
	s.call.Fanout.Ask(s.asks...)
	if s.request.Broad {
		bytes := 0
		for _, shard := range s.asks {
			bytes += s.merge.Grant(shard).Bytes
		}
		s.askAt = s.call.service.yielding.charge(len(s.asks), bytes, now)
	}
	return true
}
