package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/backoff"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/cluster/identity"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

var retryDelays = backoff.Policy{Min: 50 * time.Millisecond, Max: 800 * time.Millisecond}

const (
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
		peer     wire.Identity
		err      error
	}
	answers, asking := make(chan answer), map[string]error{}
	ask := func(addr string) {
		if _, ok := asking[addr]; ok || addr == "" {
			return
		}
		asking[addr] = nil
		link := pool.Link(wire.Target{Address: addr})
		wg.Go(func() {
			for retry := retryDelays.Min; ctx.Err() == nil; retry = retryDelays.Next(retry) {
				reply, err := call(ctx, link, &msg.Locate{}, replyTimeout)
				redirect, _ := reply.(*msg.Redirect)
				got := answer{link: link, err: err}
				if conn := link.Conn(); conn != nil {
					got.redirect, got.peer = redirect, conn.Peer()
				}
				select {
				case answers <- got:
				case <-ctx.Done():
				}
				sleep.For(ctx, retry/2+rand.N(retry/2))
			}
		})
	}
	for _, addr := range a.controls {
		ask(addr)
	}

	complain := time.NewTimer(complainAfter)
	defer complain.Stop()
	started := time.Now()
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
			addr, own := got.link.Target().Address, a.identity.Load().Cluster
			asking[addr] = got.err
			if wire.IsEarlierProtocol(got.err) && a.Current() == nil {
				a.exitBelowFloor(addr)
			}
			if got.redirect == nil {
				continue
			}
			if own != "" && got.peer.Cluster != "" && got.peer.Cluster != own {
				// Another cluster may have taken over one of control's addresses. Only a
				// member that has never met its own control was started in the wrong place.
				asking[addr] = fmt.Errorf("%s is a member of another cluster, %s", addr, got.peer.Cluster)
				if got.redirect.Here && !a.located && slices.Contains(a.config.Control, addr) && time.Since(started) > replyTimeout {
					a.exitf("%s", identity.OtherCluster(own, got.peer.Cluster))
				}
				continue
			}
			a.located = a.located || got.peer.Cluster != "" && got.peer.Node == 0
			if got.redirect.Here {
				return got.link
			}
			ask(got.redirect.Controller)
		}
	}
}

// learnControls takes the addresses that the controller has given. It runs in locate's goroutine.
func (a *Agent) learnControls(addresses []string) {
	if !slices.ContainsFunc(addresses, func(addr string) bool { return !slices.Contains(a.controls, addr) }) {
		return
	}
	a.controls = slices.Concat(a.config.Control, addresses)
	a.wg.Go(func() { // A slow disk must hold up no heartbeat.
		if err := identity.SaveControlAddresses(a.config.Dir, addresses); err != nil {
			a.config.Log.Warn("cannot save control's addresses, so a restart needs one that works in --control", "error", err)
		}
	})
}
