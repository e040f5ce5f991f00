package search

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/read/fanout"
)

// An answer of over maxSharedBytes is not shared, and nor is one that would take all of them past maxAllSharedBytes.
const maxSharedBytes, maxAllSharedBytes = 4 << 20, 64 << 20

// sharedAnswer is the whole reply of a flight's leader.
type sharedAnswer struct {
	head     Head
	body     []byte
	summary  api.Summary
	from, to int64
	// senders counts the calls that are sending it.
	senders atomic.Int32
}

// use counts an answer's memory, once for all its senders, until the function that it returns is called.
func (all *flights) use(a *sharedAnswer) (done func()) {
	if a.senders.Add(1) == 1 {
		all.bytes.Add(int64(len(a.body)))
	}
	return func() {
		if a.senders.Add(-1) == 0 {
			all.bytes.Add(-int64(len(a.body)))
		}
	}
}

// recordingSink holds a leader's reply back until it is whole, so that its client cannot hold up the followers.
type recordingSink struct {
	call *Call
	// own and ownCtx are the leader's. Nothing is sent once that context has ended, since the leader may have lost its rights.
	own    Sink
	ownCtx context.Context
	// answer is nil once the reply goes to the leader's own sink.
	answer *sharedAnswer
	begun  bool
}

func (s *recordingSink) Begin(h Head) { s.answer.head, s.begun = h, true }

func (s *recordingSink) Send(part []byte, last bool) error {
	if a := s.answer; a != nil {
		if len(a.body)+len(part) <= maxSharedBytes && s.call.service.flights.bytes.Load() < maxAllSharedBytes {
			a.body = append(a.body, part...)
			s.call.service.flights.bytes.Add(int64(len(part)))
			return nil
		}
		s.call.flyAlone()
		if err := s.ownCtx.Err(); err != nil {
			return err
		}
		if err := s.stopRecording(false); err != nil {
			return err
		}
	}
	return s.own.Send(part, last)
}

// stopRecording sends the leader's client what has been held back.
func (s *recordingSink) stopRecording(last bool) error {
	a := s.answer
	s.answer = nil
	defer s.call.service.flights.use(a)()
	s.call.service.flights.bytes.Add(-int64(len(a.body)))
	s.own.Begin(a.head)
	if len(a.body) == 0 && !last {
		return nil
	}
	return s.own.Send(a.body, last)
}

// land ends the call's flight, if it leads one. Only an answer that has reached its end is shared.
func (c *Call) land(served error) error {
	sink, recorded := c.out.sink.(*recordingSink)
	if recorded {
		defer func() { c.ctx = sink.ownCtx }()
	}
	if !recorded || sink.answer == nil || !sink.begun {
		c.endFlight(nil)
		return served
	}
	a := sink.answer
	if served == nil && c.out.last && c.answered != nil && c.ctx.Err() == nil {
		a.head.Bytes, a.summary, a.from, a.to = len(a.body), *c.answered, c.From, c.To
		c.endFlight(a)
	}
	c.endFlight(nil)
	if err := sink.ownCtx.Err(); err != nil {
		c.service.flights.bytes.Add(-int64(len(a.body)))
		c.out.started = false
		c.auditUnsent()
		return err
	}
	if err := sink.stopRecording(served == nil); served == nil {
		return err
	}
	return served
}

// sendShared gives a follower's client its leader's reply.
func (c *Call) sendShared(a *sharedAnswer) error {
	const callCost, byteCost = 100 * time.Microsecond, 4 * time.Nanosecond
	c.From, c.To = a.from, a.to
	defer c.service.flights.use(a)()
	waiting, cancel := context.WithTimeout(c.ctx, c.Budget.Deadline()-fanout.Now())
	defer cancel()
	flow := fair.Flow{Caller: c.service.config.Caller(c.ctx)}
	if c.service.config.Pacer.Wait(waiting, flow, time.Now(), callCost+time.Duration(len(a.body))*byteCost) != nil {
		return ErrBusy
	}
	head := a.head
	head.Deadline = time.Now().Add(max(c.Budget.Deadline()-fanout.Now(), 0) + writeGrace)
	c.out.started = true
	c.out.sink.Begin(head)
	err := c.out.sink.Send(a.body, true)
	c.auditAnswer(&a.summary)
	c.service.flights.shared.Add(1)
	// It has asked no shard.
	c.service.metrics.observe(c.name, &api.Summary{Status: a.summary.Status, Missing: a.summary.Missing, Lines: a.summary.Lines}, fanout.Now()-c.Budget.Arrival)
	return err
}
