package remote

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// leastPatience, with a few round trips for connecting, is how long a round waits for a remote that answers no probe.
const leastPatience = 200 * time.Millisecond

var errCrowded = fmt.Errorf("%w: this gateway already waits for %d of its replies", ErrBusy, maxOpenRequests)

// Ask sends one round, and returns at once. It has copied req by then. It calls done once, on another goroutine.
//
// The caller gives as req.Budget how long it will wait, and the remote is told what is left of that without the link's time.
// Ask sets the request's name and datasets. An error's text is fit to be the reason why the cluster is missing.
func (r *Remote) Ask(ctx context.Context, req *msg.SourceRequest, done func(*msg.SourceReply, error)) {
	asked := r.fill(req)
	asked.Budget = r.link.budgetOf(req.Budget)
	a := &round{remote: r, link: r.link, body: asked.Encode(), deadline: time.Now().Add(req.Budget)}
	go func() {
		reply, err := a.run(ctx)
		if ctx.Err() == nil || err == nil {
			r.link.set.metrics.countRound(r.Name, err)
		}
		done(reply, err)
	}()
}

// fill returns a copy of a request, with the remote's name and datasets.
func (r *Remote) fill(req *msg.SourceRequest) *msg.SourceRequest {
	asked := *req
	asked.Name, asked.Datasets, asked.AllDatasets, asked.NamesDatasets = r.Name, r.datasets, r.allDatasets, r.namesDatasets
	return &asked
}

// budgetOf returns the remote's share of some time. Half a round trip is spare, for a reply that takes more than one.
func (l *link) budgetOf(left time.Duration) time.Duration {
	return max(left-l.roundTrip()*3/2-left/20, left/4, time.Millisecond)
}

// round is one call of Ask.
type round struct {
	remote   *Remote
	link     *link
	body     []byte
	deadline time.Time
	// untried are in the order of trying, and waiting in that of asking.
	untried, waiting []*gateway
	outcomes         chan outcome
}

type outcome struct {
	gateway *gateway
	reply   *msg.SourceReply
	err     error
}

func (a *round) run(ctx context.Context) (*msg.SourceReply, error) {
	if len(a.body) > msg.MaxSourceBytes {
		return nil, errors.New("the question is too large to send to another cluster")
	}
	ctx, cancel := context.WithDeadline(ctx, a.deadline)
	defer cancel()
	a.untried = a.link.order()
	a.outcomes = make(chan outcome, len(a.untried))
	lateAfter := min(a.link.lateAfter(), time.Until(a.deadline)/4)
	late := time.NewTimer(lateAfter)
	defer late.Stop()
	patience := time.NewTicker(leastPatience + 4*a.link.roundTrip())
	defer patience.Stop()

	failed := errCrowded
	for a.tryNext(ctx, a.body); len(a.waiting) > 0; {
		select {
		case o := <-a.outcomes:
			if _, refused := errors.AsType[*Refusal](o.err); o.err == nil || refused {
				return a.settle(o)
			}
			if ctx.Err() != nil {
				return nil, errSilent
			}
			failed = o.err
			a.giveUp(o.gateway)
			a.tryNext(ctx, nil)
		case <-late.C:
			if a.tryNext(ctx, nil) {
				a.link.set.metrics.hedges.WithLabelValues(a.link.name).Inc()
				lateAfter *= 2
				late.Reset(lateAfter)
			}
		case <-patience.C:
			if err := a.link.unreachable(); err != nil {
				return nil, err
			}
		case <-ctx.Done():
			return nil, errSilent
		}
	}
	return nil, failed
}

// tryNext sends body to one more gateway, if it can. A nil body stands for the request with the budget that is now left.
func (a *round) tryNext(ctx context.Context, body []byte) bool {
	if len(a.untried) == 0 {
		return false
	}
	if a.link.openRequests.Add(1) > maxOpenRequests {
		a.link.openRequests.Add(-1)
		return false
	}
	g, isLast := a.untried[0], len(a.untried) == 1
	a.untried, a.waiting = a.untried[1:], append(a.waiting, g)
	go func() {
		reply, err := a.try(ctx, g, body, isLast)
		a.link.openRequests.Add(-1)
		a.outcomes <- outcome{g, reply, err}
	}()
	return true
}

func (a *round) try(ctx context.Context, g *gateway, body []byte, isLast bool) (*msg.SourceReply, error) {
	if body == nil {
		again, err := msg.DecodeSourceRequest(a.body)
		if err != nil {
			return nil, err
		}
		again.Budget = a.link.budgetOf(time.Until(a.deadline))
		body = again.Encode()
	}
	began := time.Now()
	data, err := a.link.exchange(ctx, g, body, isLast)
	if err != nil {
		return nil, err
	}
	reply, err := decodeReply(data)
	if err != nil {
		return nil, err
	}
	a.link.judge(g, began, reply.ClusterID, reply.Shards, nil)
	a.link.note(&a.link.times, timesKept, time.Since(began))
	return reply, nil
}

func (a *round) giveUp(g *gateway) {
	a.link.avoid(g)
	a.waiting = slices.DeleteFunc(a.waiting, func(other *gateway) bool { return other == g })
}

// settle takes the first answer. The gateways that it has overtaken are slow.
func (a *round) settle(o outcome) (*msg.SourceReply, error) {
	for _, g := range a.waiting[:slices.Index(a.waiting, o.gateway)] {
		a.link.avoid(g)
	}
	if o.err != nil {
		return nil, o.err
	}
	if err := a.remote.identities.add(a.remote.Name, o.reply.ClusterID); err != nil {
		return nil, err
	}
	return o.reply, nil
}
