package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

// movedError ends an attempt whose gateway was silent or slow while another answered a probe.
type movedError struct{ to int }

func (*movedError) Error() string { return errSilent.Error() }

var errAllSilent = fmt.Errorf("%w, and no other answers", errSilent)

// watchdog ends one attempt at a read if its gateway shows no sign of life.
// A sign of life is a new connection, a byte of the reply, or an answer to a probe.
//
// After a quarter of the timeout without one, it probes the spare gateways, and the read moves to
// the first that answers well ahead of its own. Only probes race. The read is cancelled before it is
// sent again, so an answer comes from one gateway, and an overloaded cluster has no second copy to serve.
//
// If nobody answers, the read ends probeTimeout after its timeout, or twice that while it has
// spares, whose probes need new connections. See journal/bugs/fixed/bug-client-outwaits-its-timeout.md.
//
// A nil watchdog does nothing.
type watchdog struct {
	client  *Client
	gateway int
	timeout time.Duration
	ctx     context.Context // the attempt's
	cancel  context.CancelCauseFunc

	mu       sync.Mutex
	spares   []int     // where the read may still move
	deadline time.Time // when the gateway should have answered
	waiting  bool      // for the gateway, and not for the caller
	timer    *time.Timer
	// endInquiry stops the probes of the present silence. It is nil if there are none.
	endInquiry context.CancelFunc
	verdict    error // why the watchdog ended the attempt, if it did
}

// moveAfter is how long the gateway may be silent before the spares are probed. It is itself probed after half of that, or sooner.
func (w *watchdog) moveAfter() time.Duration {
	return min(max(w.timeout/4, probeAfter), probeAfter+probeTimeout)
}

func (w *watchdog) firstProbeAfter() time.Duration { return min(w.moveAfter()/2, probeAfter) }

// restart begins to time a new silence, if the read is waiting. The caller holds mu.
func (w *watchdog) restart() {
	if w.endInquiry != nil {
		w.endInquiry()
		w.endInquiry = nil
	}
	pause := w.firstProbeAfter()
	if len(w.spares) == 0 {
		pause = max(pause, time.Until(w.deadline)) // until then, a probe could change nothing
	}
	if w.timer == nil {
		w.timer = time.AfterFunc(pause, w.inquire)
	}
	if w.waiting {
		w.timer.Reset(pause)
	} else {
		w.timer.Stop()
	}
}

// update makes a change that ends the present silence, and returns the verdict.
func (w *watchdog) update(change func()) error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.restart()
	return w.verdict
}

// connected starts the timeout again, as the gateway's own starts only when the request arrives.
func (w *watchdog) connected() { _ = w.update(func() { w.deadline = time.Now().Add(w.timeout) }) }

// beginWait notes that the read is waiting for the gateway.
func (w *watchdog) beginWait() { _ = w.update(func() { w.waiting = true }) }

// endWait notes that the wait is over. If it returns an error, whatever came must be dropped, since the read may be moving.
func (w *watchdog) endWait() error { return w.update(func() { w.waiting = false }) }

// stay notes that the caller has some of the answer, so that the read can no longer move.
func (w *watchdog) stay() { _ = w.update(func() { w.spares = nil }) }

// move ends the attempt in favour of a spare, unless the caller may have some of the answer.
func (w *watchdog) move(to int) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.waiting && w.verdict == nil && slices.Contains(w.spares, to) {
		w.verdict = &movedError{to: to}
		w.cancel(w.verdict)
	}
}

// inquire probes the gateways during one silence, and ends the attempt unless a sign of life comes first.
func (w *watchdog) inquire() {
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	w.mu.Lock()
	if !w.waiting || w.endInquiry != nil {
		w.mu.Unlock()
		return
	}
	w.endInquiry = cancel
	spares, limit := w.spares, max(time.Until(w.deadline), 0)+probeTimeout
	w.mu.Unlock()

	verdict := errSilent
	if len(spares) > 0 {
		verdict, limit = errAllSilent, limit+probeTimeout
	}
	go func() {
		if w.client.repliesWithin(ctx, w.client.gateways[w.gateway], limit) {
			_ = w.update(func() {})
		}
	}()
	limited, stop := context.WithTimeout(ctx, limit)
	defer stop()
	if sleep.For(limited, w.moveAfter()-w.firstProbeAfter()) {
		began := time.Now()
		if spare, ok := w.client.firstToAnswer(limited, spares); ok {
			// A spare that is as distant or as busy as this gateway must not win by luck.
			sleep.For(limited, time.Since(began))
			verdict = &movedError{to: spare}
		}
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if ctx.Err() == nil {
		w.verdict = verdict
		w.cancel(verdict)
	}
}

// firstToAnswer probes the gateways together until one answers or ctx ends.
func (c *Client) firstToAnswer(ctx context.Context, gateways []int) (gateway int, ok bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answered := make(chan int, len(gateways))
	for _, i := range gateways {
		go func() {
			for {
				if _, err := c.probe(ctx, c.gateways[i]); err == nil {
					break
				}
				if !sleep.For(ctx, probeAfter) {
					return
				}
			}
			answered <- i
		}()
	}
	select {
	case i := <-answered:
		return i, true
	case <-ctx.Done():
		return 0, false
	}
}
