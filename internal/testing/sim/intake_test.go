package sim

import (
	"context"
	"sync/atomic"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/base/sleep"
	clusteragent "github.com/shardlight/shardlight/internal/cluster/agent"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

// realIntake is the product's whole path for writes, wired as package gateway does it. Only a history
// with receipts has one. Its lease is a stand-in, and everything here may be read by any goroutine.
type realIntake struct {
	service    *intake.Service
	layout     atomic.Pointer[shardmap.Map]
	subscriber func(*shardmap.Map)
	// missedSince is when control made the first change of settings, shards or deletes that layout lacks. It is nil if there is none.
	missedSince atomic.Pointer[time.Time]
}

// rolesKey marks the roles of a request's sender in its context.
type rolesKey struct{}

// startIntake returns what ends the intake's goroutines.
func (r *gatewayRun) startIntake() (stop func()) {
	in := new(realIntake)
	in.missedSince.Store(new(time.Time)) // A gateway starts with no lease.
	writer := ingest.NewWriter(ingest.Config{
		Maps: in, Security: wire.Security{Fake: ingestLane{r.process}}, Now: r.service.ArrivalTime, Saved: r.router.Saved, Vouch: in.vouch,
	})
	rolesOf := func(ctx context.Context) []string { return ctx.Value(rolesKey{}).([]string) }
	in.service = intake.New(intake.Config{
		Writer: writer, Receipts: writer, IsIntact: writer.IsIntact,
		Now: r.service.ArrivalTime, Vouch: in.vouch, Map: in.Current, Roles: rolesOf,
		Informed: func() bool { return in.missedSince.Load() == nil },
		Access: func(ctx context.Context) settings.Access {
			return settings.AccessOf(in.Current().Settings, rolesOf(ctx)...)
		},
	})
	r.intake = in
	return writer.Close
}

// Current implements shardmap.Source.
func (in *realIntake) Current() *shardmap.Map { return in.layout.Load() }

// Subscribe implements shardmap.Source.
func (in *realIntake) Subscribe(f func(*shardmap.Map)) { in.subscriber = f }

func (in *realIntake) follow(m *shardmap.Map) {
	in.subscriber(m)
	in.layout.Store(m)
	synctest.Wait()
}

// vouch lets a gateway go by old settings for as long as any lease could.
func (in *realIntake) vouch(ctx context.Context) error {
	for {
		if since := in.missedSince.Load(); since == nil || time.Since(*since) < msg.LeaseTime {
			return nil
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return clusteragent.ErrUnvouched
		}
	}
}

// reviewLeases runs whenever control's map or a gateway's has changed.
func (w *world) reviewLeases() {
	latest := w.control.layout
	for _, g := range w.gateways {
		if g.run == nil || g.run.intake == nil || g.run.layout == nil {
			continue
		}
		own, missedSince := g.run.layout, &g.run.intake.missedSince
		if own.Settings.Equal(latest.Settings) && len(own.Deletions) == len(latest.Deletions) && len(own.Shards) == len(latest.Shards) {
			missedSince.Store(nil)
		} else {
			missedSince.CompareAndSwap(nil, new(time.Now()))
		}
	}
}

// ingestLane stands in for TCP on the links of an ingest.Writer.
type ingestLane struct{ *process }

// Watch implements wire.Fake.
func (p ingestLane) Watch(l *wire.Link) {
	p.dialFake(l, wire.Ingest, func(e *end) wire.FakeConn {
		conn := l.ConnectFake(func(id uint64, m msg.Message) {
			kind, data, tie := m.Kind(), pb.Append(nil, m), 0
			if _, ok := m.(*msg.ShowMarks); !ok { // Each try and each question has a goroutine of its own.
				tie = 1 + int(xxh3.Hash(data)>>2)
			}
			p.w.postTied(e.id, tie, func() { e.sendBytes(id, kind, data) })
		})
		var ping func()
		ping = func() {
			if e.closed {
				return
			}
			if e.silence() == 0 {
				conn.Hear()
			}
			p.after(laneHeartbeats[wire.Ingest], ping)
		}
		ping()
		return conn
	})
}

// separateTimers moves the bubble's clock on. The timers that two events start are then never due together, and so fire in a fixed order.
func separateTimers() {
	time.Sleep(time.Nanosecond)
	synctest.Wait()
}

// held follows package node.
func (r *nodeRun) held(m *msg.AskHeld) *msg.Held {
	if m.Exchange {
		r.surveys.Merge(m.Surveys)
		return &msg.Held{Surveys: r.surveys.Bytes()}
	}
	if d := r.replicas.Get(m.Shard); d != nil {
		return d.Held(m)
	}
	return new(msg.Held)
}

// takeMap follows the map that a gateway hands to a node that lacks the rules.
func (r *nodeRun) takeMap(m *msg.MapUpdate) {
	var delta shardmap.Delta
	if err := pb.Decode(m.Delta, &delta); err != nil {
		r.w.failf("a handed map does not decode: %v", err)
		return
	}
	r.w.took(mapHanded)
	r.follow(&delta.Changed)
}
