package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/httpcoding"
)

// A long search and a slowed ingest are rightly quiet, so quiet alone says
// nothing about a gateway. After probeAfter without a reply the client asks the
// same gateway something trivial. If that takes probeTimeout, it is silent.
const (
	probeAfter   = 250 * time.Millisecond
	probeTimeout = time.Second
	probePath    = "/healthz"
	// A request that cannot move to another gateway has more to lose, so it
	// bears far longer with its own. Without this, it could wait out an hour.
	defaultLastProbeTimeout = 15 * time.Second
)

var errSilent = errors.New("the gateway is silent")

// request is one call, which may be made to several gateways in turn.
type request struct {
	method, path string
	header       http.Header
	body         []byte
	// repeatable is set if sending the request twice does no harm.
	repeatable bool
	// patience is the longest wait for the reply's next byte.
	patience time.Duration
	// admission is how much longer the reply may take to begin.
	admission time.Duration
	// timeout is the deadline that the gateway gives a read, which a watchdog then keeps. Other requests have 0.
	timeout time.Duration
	// lastResort is set once there is no other gateway to try.
	lastResort bool
	// moved is set once the read has left a gateway for a spare. It leaves no second one for being slow.
	moved bool
}

// do sends the request to one gateway after another until accept takes a
// successful reply. Accept owns the reply's body, whatever it returns.
func (c *Client) do(ctx context.Context, req request, accept func(body io.ReadCloser) error) error {
	// A read goes on during the survey, and only its answer waits. Anything else may change a cluster.
	verdict := c.surveyClusters(ctx, min(probeTimeout, cmp.Or(req.timeout/4, probeTimeout)))
	if req.timeout == 0 {
		if err := verdict(); err != nil {
			return err
		}
	}
	err := c.tryInTurn(ctx, req, func(body io.ReadCloser) error {
		if !c.knowsCluster() { // There is nothing to compare the others with.
			return accept(body)
		}
		if err := verdict(); err != nil {
			body.Close()
			return err
		}
		return accept(body)
	})
	if err != nil {
		return cmp.Or(c.checkClusters(), err)
	}
	return nil
}

func (c *Client) tryInTurn(ctx context.Context, req request, accept func(body io.ReadCloser) error) error {
	var errs []error
	// A gateway that was left for a spare may only have paused, and a slow one still works, so each gets a second turn if all the others fail.
	untried, left := c.inTurn(), []int(nil)
	for len(untried)+len(left) > 0 {
		var i int
		req.lastResort = len(untried) == 0 || len(untried)+len(left) == 1
		if len(untried) > 0 {
			i, untried = untried[0], untried[1:]
		} else {
			i, left = left[0], left[1:]
		}
		sent, err := c.attempt(ctx, i, req, untried, accept)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if errors.Is(err, ErrSeveralClusters) {
			return err
		}
		if moved, ok := errors.AsType[*movedError](err); ok {
			at := slices.Index(untried, moved.to)
			untried, left = slices.Concat(untried[at:], untried[:at]), append(left, i)
			c.current.CompareAndSwap(int32(i), int32(moved.to))
			req.moved = true
			continue
		}
		refusal, refused := errors.AsType[*Error](err)
		if refused && refusal.slow && req.repeatable && !req.lastResort {
			left = append(left, i)
			continue
		}
		if refused && (refusal.StatusCode < 500 || refusal.OverQuota != nil) {
			return err // every gateway would say the same, or the cluster needs less load
		}
		if !refused {
			err = fmt.Errorf("%s: %w", c.gateways[i], err)
		}
		if len(errs) == 0 || errs[len(errs)-1].Error() != err.Error() { // gateways often refuse alike
			errs = append(errs, err)
		}
		c.moveOnFrom(i)
		if sent && !req.repeatable {
			break
		}
		if req.timeout > 0 && errors.Is(err, errSilent) {
			break // the watchdog has probed the spares
		}
	}
	return errors.Join(errs...)
}

// inTurn lists the gateways in the order to try them.
func (c *Client) inTurn() []int {
	if current := int(c.current.Load()); c.speeds.Avoided(current) { // The request that had it checked has ended first.
		c.moveOnFrom(current)
	}
	first, order := int(c.current.Load()), make([]int, len(c.gateways))
	for n := range order {
		order[n] = (first + n) % len(order)
	}
	return order
}

// moveOnFrom makes later requests start at the gateway after i.
func (c *Client) moveOnFrom(i int) {
	c.current.CompareAndSwap(int32(i), int32((i+1)%len(c.gateways)))
}

// attempt tries gateway i, and reports whether the request may have reached it.
// If there is a spare gateway to go to, it gives up on a silent one early.
func (c *Client) attempt(ctx context.Context, i int, req request, spares []int, accept func(io.ReadCloser) error) (sent bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var connected atomic.Bool
	var dog *watchdog
	if req.timeout > 0 {
		dog = &watchdog{client: c, gateway: i, timeout: req.timeout, ctx: ctx, cancel: cancel, spares: spares, deadline: time.Now().Add(req.timeout)}
		defer dog.stay()
	} else if len(spares) > 0 {
		probeCtx, stopProbing := context.WithCancel(ctx)
		defer stopProbing()
		timer := time.AfterFunc(probeAfter, func() {
			if !c.fallsSilent(probeCtx, c.gateways[i], probeTimeout) {
				return
			}
			c.moveOnFrom(i)
			if req.repeatable || !connected.Load() {
				cancel(errSilent)
			}
		})
		defer timer.Stop()
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	c.speeds.Watch(watching, i, func(better int) {
		// Only a read moves at once. A write is left to finish, since sending it again would cost the cluster more than the wait.
		c.current.CompareAndSwap(int32(i), int32(better))
		if !req.moved {
			dog.move(better)
		}
	})
	last := time.AfterFunc(c.lastProbeTimeout/3, func() {
		if c.fallsSilent(ctx, c.gateways[i], c.lastProbeTimeout) {
			cancel(errSilent)
		}
	})
	context.AfterFunc(ctx, func() { last.Stop() })

	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) {
			if err == nil {
				dog.connected()
			}
		},
		GotConn: func(httptrace.GotConnInfo) {
			connected.Store(true)
			dog.connected()
		},
	})
	httpReq, err := http.NewRequestWithContext(traced, req.method, c.gateways[i]+req.path, bytes.NewReader(req.body))
	if err != nil {
		cancel(nil)
		return false, err
	}
	if req.header != nil {
		httpReq.Header = req.header.Clone()
	}
	if req.repeatable && httpReq.Header.Get("Idempotency-Key") == "" {
		httpReq.Header["Idempotency-Key"] = nil // not sent: lets net/http retry on a stale idle connection
	}
	httpReq.Header.Set("Accept-Encoding", httpcoding.Zstd)
	if req.lastResort {
		httpReq.Header.Set(api.LastResortHeader, "true")
	}
	if id := c.expectedCluster(i); id != "" {
		httpReq.Header.Set(api.ClusterHeader, id)
	}
	if c.token != "" {
		httpReq.Header.Set("Authorization", "Bearer "+c.token)
	}

	body := &watchedBody{cancel: cancel, patience: req.patience, dog: dog}
	body.timer = time.AfterFunc(req.admission+req.patience, func() { cancel(fmt.Errorf("no reply for %v", req.patience)) })
	dog.beginWait()
	resp, err := c.http.Do(httpReq)
	body.timer.Stop()
	if verdict := dog.endWait(); verdict != nil {
		if err == nil {
			resp.Body.Close()
		}
		err = verdict
	}
	if err != nil {
		cancel(nil)
		if urlErr, ok := errors.AsType[*url.Error](err); ok {
			err = urlErr.Err // the caller names the gateway
		}
		return connected.Load(), err
	}
	c.noteCluster(c.gateways[i], resp.Header)
	body.body, resp.Body = resp.Body, body
	httpcoding.Decompress(resp)
	if resp.Header.Get(api.SlowHeader) != "" {
		c.moveOnFrom(i)
	}
	if resp.StatusCode/100 != 2 {
		return true, readRefusal(c.gateways[i], resp)
	}
	return true, accept(resp.Body)
}

// fallsSilent probes the gateway until it fails to reply or ctx ends.
func (c *Client) fallsSilent(ctx context.Context, gateway string, timeout time.Duration) bool {
	for c.repliesWithin(ctx, gateway, timeout) {
		select {
		case <-ctx.Done():
			return false
		case <-time.After(timeout / 3):
		}
	}
	return ctx.Err() == nil
}

// repliesWithin probes the gateway. Any reply will do, even a refusal. So will a
// refused connection: a gateway that is shutting down finishes its requests, and a dead
// one breaks them by itself. A dial or a handshake that gives up early is tried again.
func (c *Client) repliesWithin(ctx context.Context, gateway string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		_, err := c.probe(ctx, gateway)
		if err == nil || ctx.Err() == nil && !unanswered(err) {
			return true
		}
		select {
		case <-ctx.Done():
		case <-time.After(probeAfter):
		}
	}
	return false
}

// probe returns the delay that the gateway reports.
func (c *Client) probe(ctx context.Context, gateway string) (time.Duration, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodHead, gateway+probePath, nil)
	if err != nil {
		return 0, err
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return 0, err
	}
	c.noteCluster(gateway, resp.Header)
	return api.GatewayDelay(resp.Header), resp.Body.Close()
}

// unanswered reports whether a request failed with no word from the gateway's machine.
func unanswered(err error) bool {
	netErr, ok := errors.AsType[net.Error](err)
	return ok && netErr.Timeout() || errors.Is(err, syscall.EHOSTUNREACH) || errors.Is(err, syscall.ENETUNREACH)
}

// watchedBody fails a read that waits too long. Time that the caller spends
// between reads does not count.
type watchedBody struct {
	body     io.ReadCloser
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	patience time.Duration
	dog      *watchdog
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.timer.Reset(b.patience)
	defer b.timer.Stop()
	b.dog.beginWait()
	n, err := b.body.Read(p)
	if verdict := b.dog.endWait(); verdict != nil {
		return 0, verdict
	}
	return n, err
}

func (b *watchedBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
