package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/sleep"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	minRetry, maxRetry = 50 * time.Millisecond, 800 * time.Millisecond
	// complainAfter is longer than any election.
	complainAfter = 3 * replyTimeout
)

// locate returns a link to the controller, or nil once the agent has stopped.
//
// It asks every address at once, so a dead one costs no time. Connections stay
// open between attempts: a thousand members that each made a TLS handshake for
// every attempt would starve the very election that they are waiting for.
func (a *Agent) locate(pool *wire.Pool) *wire.Link {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(a.ctx)
	defer cancel()

	type answer struct {
		link     *wire.Link
		redirect *msg.Redirect // nil on failure
		err      error
	}
	answers, asking := make(chan answer), map[string]error{}
	ask := func(addr string) {
		if _, ok := asking[addr]; ok || addr == "" {
			return
		}
		asking[addr] = nil
		link := pool.Link(addr)
		wg.Go(func() {
			for retry := minRetry; ctx.Err() == nil; retry = min(2*retry, maxRetry) {
				reply, err := call(ctx, link, &msg.Locate{}, replyTimeout)
				redirect, _ := reply.(*msg.Redirect)
				select {
				case answers <- answer{link, redirect, err}:
				case <-ctx.Done():
				}
				sleep.For(ctx, retry/2+rand.N(retry/2))
			}
		})
	}
	for _, addr := range a.config.Control {
		ask(addr)
	}

	complain := time.NewTimer(complainAfter)
	defer complain.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-complain.C:
			failures := []error{errors.New("no control member that answers has a quorum")}
			for _, err := range asking {
				failures = append(failures, err)
			}
			a.config.Log.Warn("cannot reach the controller", "error", errors.Join(failures...))
			complain.Reset(time.Minute)
		case got := <-answers:
			if asking[got.link.Addr()] = got.err; got.redirect == nil {
				continue
			}
			if got.redirect.Here {
				return got.link
			}
			ask(got.redirect.Controller)
		}
	}
}
