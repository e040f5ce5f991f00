package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/msg"
	"github.com/shardlight/shardlight/internal/pb"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/wire"
)

const (
	heartbeatInterval = time.Second
	// minHeartbeatGap joins reports that change together into one heartbeat.
	minHeartbeatGap = 20 * time.Millisecond
	// replyTimeout is a little over the time that control takes to elect a new
	// controller, so an agent that gives up on a paused one finds its successor.
	replyTimeout = 3 * time.Second

	minRetry, maxRetry = 50 * time.Millisecond, 800 * time.Millisecond
	// refusalPatience is how long a refusal that may pass is put up with.
	refusalPatience = 15 * time.Second
)

// followController finds the controller, and heartbeats to it for as long as
// it answers. It holds one connection at a time.
func (a *Agent) followController() {
	pool := wire.NewPool(wire.PoolConfig{
		Security: a.config.Security, Lane: wire.Control, Handler: updates{a},
		Heartbeat: 4 * heartbeatInterval, Timeout: 8 * heartbeatInterval,
	})
	defer pool.Close()
	var redirect string
	var lastLogged time.Time
	retry, lostAt := minRetry, time.Now()
	for next := 0; a.ctx.Err() == nil; {
		addr, redirected := redirect, redirect != ""
		if !redirected {
			addr = a.config.Control[next%len(a.config.Control)]
			next++
		}
		var err error
		redirect, err = a.beatUntilFailure(pool.Link(addr))
		pool.Retain(func(string) bool { return false })
		if a.controller.Swap(nil) != nil {
			retry, lostAt = minRetry, time.Now()
		}
		if err != nil && a.ctx.Err() == nil && time.Since(lostAt) > 3*replyTimeout && time.Since(lastLogged) > time.Minute {
			a.config.Log.Warn("cannot reach the controller", "error", err)
			lastLogged = time.Now()
		}
		// Every address is tried before the first pause.
		if redirect == "" && next%len(a.config.Control) == 0 || redirect != "" && redirected {
			a.sleep(retry/2 + rand.N(retry/2))
			retry = min(2*retry, maxRetry)
		}
	}
}

// beatUntilFailure returns the address to try next, if link's member gave one.
func (a *Agent) beatUntilFailure(link *wire.Link) (redirect string, err error) {
	var conn *wire.Conn
	var refusedAt time.Time
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	for {
		beat := a.heartbeat(conn == nil)
		reply, err := call(a.ctx, link, beat, replyTimeout)
		if err != nil {
			return "", err
		}
		if conn == nil {
			conn = link.Conn()
		}
		if conn == nil || conn != link.Conn() {
			return "", wire.ErrDown
		}
		switch reply := reply.(type) {
		case *msg.Redirect:
			return reply.Controller, errors.New("control has no quorum")
		case *msg.HeartbeatReply:
			if reply.Refusal == "" {
				refusedAt = time.Time{}
			} else if refusedAt.IsZero() {
				refusedAt = time.Now()
			}
			if reply.Final || !refusedAt.IsZero() && time.Since(refusedAt) > refusalPatience {
				a.exitf("%s", reply.Refusal)
			}
			if m := a.received.Load(); reply.WantMap && m != nil {
				_ = conn.Send(0, &msg.MapUpdate{Delta: whole(m)}) // if lost, it is asked for again
			}
			if reply.Uncreated {
				a.noteUncreated()
			}
			a.controller.Store(link)
		default:
			return "", fmt.Errorf("unexpected reply %T", reply)
		}

		timer.Reset(heartbeatInterval)
		select {
		case <-timer.C:
		case <-a.reportNow:
			a.sleep(minHeartbeatGap)
		case <-conn.Done():
			return "", wire.ErrDown
		case <-a.ctx.Done():
			return "", a.ctx.Err()
		}
	}
}

func (a *Agent) heartbeat(first bool) *msg.Heartbeat {
	c, id, disk, m := &a.config, a.identity.Load(), a.disk.Load(), a.received.Load()
	beat := &msg.Heartbeat{
		Gateway: a.isGateway(), Name: c.Name, Address: c.Address, Zone: c.Zone, Machine: c.Machine,
		Cluster: id.Cluster, Node: id.Node, Version: versionOf(m),
		Clock: time.Now().UnixNano(), DiskUsed: disk.used, DiskTotal: disk.total, Stored: disk.stored,
	}
	if first && m != nil {
		beat.Sum = m.Sum()
	}
	if !beat.Gateway && a.Current() != nil {
		beat.Reports = c.Reports()
	}
	return beat
}

func whole(m *shardmap.Map) []byte { return pb.Append(nil, &shardmap.Delta{Changed: *m}) }

func call(ctx context.Context, link *wire.Link, m msg.Message, timeout time.Duration) (msg.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return link.Call(ctx, m)
}

func (a *Agent) sleep(d time.Duration) {
	select {
	case <-a.ctx.Done():
	case <-time.After(d):
	}
}

// updates receives the maps that the controller pushes.
type updates struct{ *Agent }

func (u updates) Handle(c *wire.Conn, _ uint64, m msg.Message) {
	if update, ok := m.(*msg.MapUpdate); ok && u.receive(update.Delta) != nil {
		c.Close() // a new connection starts from the map that this member has
	}
}

func (updates) Closed(*wire.Conn) {}
