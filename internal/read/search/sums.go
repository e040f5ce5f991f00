package search

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/read/sum"
)

// newSums returns what the service's sums share. pagerBytes is as in a sum.Config.
func (s *Service) newSums(pagerBytes int) *sum.Gateway {
	return sum.NewGateway(sum.Config{Map: s.cluster.Map, MemoryBytes: s.config.MemoryBytes, PagerBytes: pagerBytes})
}

// sums returns the call as package sum sees it. The call's range and budget must be settled.
func (c *Call) sums() *sum.Call {
	return &sum.Call{
		Host: sumHost{c}, Gateway: c.service.sums, Context: c.ctx,
		Sources: c.Sources(), Remotes: c.Remotes(), RemotesBefore: c.remotesBefore(), From: c.From, To: c.To, Budget: c.Budget, Unwatched: c.name == alertName,
	}
}

// sumHost implements sum.Host.
type sumHost struct{ call *Call }

func (h sumHost) Admit(plan query.Encoded, leastBytes int) error {
	h.call.planBytes = len(plan)
	return h.call.Admit(min(leastBytes, maxReservedBytes), false)
}

func (h sumHost) AdmittedBytes() int      { return h.call.permit.search.LeastBytes }
func (h sumHost) Take(bytes int) bool     { return h.call.permit.Take(bytes) }
func (h sumHost) Overdraw(bytes int) bool { return h.call.permit.takeOrOverdraw(bytes) }
func (h sumHost) Force(bytes int)         { h.call.permit.Force(bytes) }
func (h sumHost) Overdue(work int) bool   { return h.call.overdue(work) }
func (h sumHost) NewRounds() sum.Rounds   { return h.call.NewGroup().forSums() }

func (h sumHost) IsCrowded() bool {
	load := h.call.service.Load()
	return load.MemoryBytes > load.MemoryLimit/4
}

func (h sumHost) StopAt(t scatter.Time) {
	h.call.sumUntil, h.call.gaveUp = t, h.call.gaveUp && t != 0
}

// AskAside uses a Fanout of its own, which may take half of the summary's reserve.
func (h sumHost) AskAside(asker fanout.Asker, reason critpath.Reason, shards []line.ShardID) {
	c, began := h.call, fanout.Now()
	budget := scatter.Budget{Arrival: began, Timeout: (c.Budget.Stop()+c.Budget.Deadline())/2 - began, Lag: c.Budget.Lag}
	if budget.Timeout <= 0 {
		return
	}
	asking := c.startAside(budget, reason)
	defer asking.Close()
	asking.Use(asker)
	asking.Ask(shards...)
	for err := error(nil); err == nil && (asking.Open() > 0 || asking.AwaitsRemote()) && fanout.Now() < budget.Stop(); {
		err = asking.Wait(budget.Stop())
	}
}

// sumRounds implements sum.Rounds.
type sumRounds struct {
	sum.Sources
	group *Group
}

func (g *Group) forSums() sum.Rounds { return sumRounds{g.call.Fanout, g} }

func (r sumRounds) Add(part fanout.Asker) int                { return r.group.add(part) }
func (r sumRounds) Want(part int, shard line.ShardID)        { r.group.want(part, shard) }
func (r sumRounds) Owes(part int, shard line.ShardID) bool   { return r.group.owes(part, shard) }
func (r sumRounds) IsOpen(part int, shard line.ShardID) bool { return r.group.isOpen(part, shard) }
func (r sumRounds) Owed(part int) int                        { return r.group.owed[part] }
func (r sumRounds) Wait(until scatter.Time) error            { return r.group.wait(until) }
func (r sumRounds) Refuse(err error)                         { r.group.refusal = err }
func (r sumRounds) Close()                                   { r.group.Close() }

func (r sumRounds) Queue(turns chan<- struct{}, until scatter.Time) error {
	c := r.group.call
	c.permit.progress(c.Fanout.Open())
	c.path.Spent(critpath.Merging, fanout.Now())
	defer func() { c.path.Spent(critpath.Admission, fanout.Now()) }()
	select {
	case turns <- struct{}{}:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	case <-time.After(until - fanout.Now()):
	}
	if len(r.group.scanners)+len(r.group.ended) == 0 {
		return ErrBusy
	}
	c.gaveUp = true // The lines have been sent, so it is too late to refuse.
	return sum.ErrOverdue
}
