package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

const (
	heartbeatInterval = time.Second
	// minHeartbeatGap joins reports that change together into one heartbeat.
	minHeartbeatGap = 20 * time.Millisecond
	// replyTimeout is a little over the time that control takes to elect a new
	// controller, so an agent that gives up on a paused one finds its successor.
	replyTimeout = 3 * time.Second

	// refusalPatience is how long a refusal that may pass is put up with.
	refusalPatience = 15 * time.Second
)

// thisRun is as in msg.Heartbeat.
var thisRun = rand.Uint64()

// followController finds the controller, and heartbeats to it for as long as
// it answers. Meanwhile it holds one connection.
func (a *Agent) followController() {
	pool := wire.NewPool(wire.PoolConfig{
		Security: a.config.Security, Lane: wire.Control, Handler: updates{a},
		Heartbeat: 4 * heartbeatInterval, Timeout: 8 * heartbeatInterval,
	})
	defer pool.Close()
	for link := a.locate(pool); link != nil; link = a.locate(pool) {
		pool.Retain(func(t wire.Target) bool { return t == link.Target() })
		err := a.beatUntilFailure(link)
		a.controller.Store(nil)
		a.config.Log.Debug("lost the controller", "addr", link.Target().Address, "error", err)
		// The controller knows by the connection which map a member has.
		pool.Retain(func(wire.Target) bool { return false })
		sleep.For(a.ctx, retryDelays.Min)
	}
}

func (a *Agent) beatUntilFailure(link *wire.Link) error {
	if err := a.checkFloor(link); err != nil {
		return err
	}
	var conn *wire.Conn
	var refusedAt time.Time
	timer := time.NewTimer(heartbeatInterval)
	defer timer.Stop()
	for {
		beat := a.heartbeat(conn == nil)
		sent := time.Now()
		reply, err := call(a.ctx, link, beat, replyTimeout)
		if err != nil {
			return err
		}
		if conn == nil {
			conn = link.Conn()
		}
		if conn == nil || conn != link.Conn() {
			return wire.ErrDown
		}
		switch reply := reply.(type) {
		case *msg.Redirect:
			return errors.New("it has stepped down")
		case *msg.HeartbeatReply:
			a.accepted.Store(reply.Refusal == "")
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
			if a.config.OnAllowances != nil {
				a.config.OnAllowances(reply.Allowances)
			}
			if a.config.OnSlow != nil {
				a.config.OnSlow(reply.Slow)
			}
			a.learnControls(reply.Controls)
			if reply.Uncreated {
				a.noteUncreated()
			}
			if reply.Refusal == "" && !reply.WantMap && !reply.Unsure {
				a.renewStanding(sent)
				a.controlLease.asked.Store(&sent)
			} else if reply.Lease {
				a.renewStanding(sent)
				a.otherLease.asked.Store(&sent)
			}
			a.controller.Store(link)
			a.catchUp()
		default:
			return fmt.Errorf("unexpected reply %T", reply)
		}

		timer.Reset(heartbeatInterval)
		select {
		case <-timer.C:
		case <-a.reportNow:
			sleep.For(a.ctx, minHeartbeatGap)
		case <-conn.Done():
			return wire.ErrDown
		case <-a.ctx.Done():
			return a.ctx.Err()
		}
	}
}

func (a *Agent) heartbeat(first bool) *msg.Heartbeat {
	c, id, disk, m := &a.config, a.identity.Load(), a.disk.Load(), a.received.Load()
	beat := &msg.Heartbeat{
		Gateway: a.isGateway(), Name: c.Name, Address: c.Address, Zone: c.Zone, Machine: c.Machine, Run: thisRun, Accepted: a.accepted.Load(),
		Cluster: id.Cluster, Node: id.Node, Version: versionOf(m), Release: c.Release, Supports: shardmap.SupportedClusterVersion,
		Clock: time.Now().UnixNano(), DiskUsed: disk.used, DiskTotal: disk.total, Stored: disk.stored, Sizes: disk.sizes, Unconverted: disk.unconverted,
		Holdings: disk.holdings, GatewayID: a.gatewayID,
	}
	if m != nil {
		beat.ClusterVersion, beat.CommonSum, beat.SavedSum = m.ClusterVersion, m.CommonSum(), a.savedSum.Load()
		beat.Horizon, beat.Nodes, beat.Deletions, beat.Counted = m.LatestHorizon(), len(m.Nodes), m.DeleteCount(), a.counted()
	}
	if !beat.Gateway {
		beat.Leased = a.grants.before(beat.CommonSum)
		beat.RepairMillis = a.stopwatch.repairMillis()
	}
	if first && m != nil {
		beat.Sum = m.Sum()
	}
	if !beat.Gateway && a.Current() != nil {
		if c.Followed != nil {
			beat.Followed = c.Followed()
		}
		beat.Reports, beat.Unreachable = c.Reports(), c.Unreachable()
		if c.Reaches != nil {
			beat.Reaches = c.Reaches()
		}
		if c.Vouches != nil {
			beat.Vouches = c.Vouches()
		}
		beat.SlowDisk = c.SlowDisk != nil && c.SlowDisk()
		beat.Busy = c.Busy != nil && beat.ClusterVersion >= shardmap.VersionGentleCopies && c.Busy()
		beat.FailingDisk = c.FailingDisk != nil && c.FailingDisk()
	}
	if c.Marks != nil {
		beat.Marks = c.Marks()
	} else if last := a.lastMarks.Load(); last != nil {
		beat.Marks, beat.Stopping = *last, true
	}
	if c.Archiving != nil {
		beat.Archiving = c.Archiving()
	}
	if c.ScrubbedAt != nil {
		beat.ScrubbedAt = max(0, c.ScrubbedAt().Unix())
	}
	if c.Erased != nil {
		beat.Erased = c.Erased()
	}
	if c.Records != nil {
		beat.Fetching, beat.Lacking = c.Records()
	}
	if c.Intake != nil {
		beat.Intake, beat.Misdirected = c.Intake()
		for i := range beat.Intake {
			beat.Intake[i].Overdrawn = beat.Intake[i].Overdrawn && beat.ClusterVersion >= shardmap.VersionOverdrawnQuotas
		}
	}
	if c.ExpiringTokens != nil && beat.ClusterVersion >= shardmap.VersionExpiringTokens {
		beat.ExpiringTokens = c.ExpiringTokens()
	}
	if c.Senders != nil {
		beat.Senders = c.Senders()
	}
	if c.Pace != nil {
		c.Pace(beat)
	}
	return beat
}

func whole(m *shardmap.Map) []byte { return pb.Append(nil, &shardmap.Delta{Changed: *m}) }

func call(ctx context.Context, link *wire.Link, m msg.Message, timeout time.Duration) (msg.Message, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return link.Call(ctx, m)
}

// updates receives the maps and notices that the controller pushes.
type updates struct{ *Agent }

func (u updates) Handle(c *wire.Conn, id uint64, m msg.Message) {
	if notice, ok := m.(*msg.Notice); ok {
		u.hearNotice(c, id, notice)
	}
	if update, ok := m.(*msg.MapUpdate); ok && u.receive(update.Delta, true) != nil {
		c.Close() // a new connection starts from the map that this member has
	}
}

func (updates) Closed(*wire.Conn) {}
