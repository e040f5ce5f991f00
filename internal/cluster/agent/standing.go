package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// To a gateway, control and one node being down looks the same as a cut, beyond which they have accepted a loss and gone on.
// Its standing is a second lease, which rules that out. The controller renews it, and so do all the nodes together. Half of them
// will do for a gateway that the map lists, since a loss then waits for it, unless it has been away for long enough to be removed.

const (
	// standingFile holds a gateway's ID, and when it was last awake, in Unix nanoseconds.
	standingFile = "standing"
	// goodbyePatience is how long a gateway that stops waits for control to note that.
	goodbyePatience = 500 * time.Millisecond
)

// HasStanding reports whether every shard that has saved lines since an accepted loss has that loss in a gateway's map,
// and whether no term that stands in that map has ended.
func (a *Agent) HasStanding() bool {
	if a.standing.age() >= msg.LeaseTime {
		return false
	}
	received, published := a.received.Load(), a.published.Load()
	if published == nil || published == received {
		return published != nil
	}
	for i := range published.Shards {
		used, latest := &published.Shards[i], &received.Shards[i]
		term := used.Arbitration.StandingTerm()
		if used.Doubted != latest.Doubted || term != 0 && term != latest.Arbitration.StandingTerm() {
			return false
		}
	}
	return true
}

// VouchForRead is Vouch, and then gives a standing that has lapsed a share of ctx's time to be renewed. The answer would be partial without it.
func (a *Agent) VouchForRead(ctx context.Context) error {
	err := a.Vouch(ctx)
	deadline, _ := ctx.Deadline()
	if err != nil || a.HasStanding() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, min(time.Until(deadline)/8, msg.LeaseTime))
	defer cancel()
	for !a.HasStanding() && sleep.For(ctx, vouchPoll) {
		signal(a.leaseWanted)
	}
	return nil
}

// renewByNodes renews the standing, if it is enough that a quorum of nodes knew no more than m when they were asked.
func (a *Agent) renewByNodes(m *shardmap.Map, agrees func(shardmap.NodeID) bool, asked time.Time) bool {
	agreeing, all := m.CountNodes(agrees), m.NodesInUse()
	awaited := m.ListsGateway(a.gatewayID) && a.awake.age() < shardmap.StandingTime
	switch {
	case agreeing < all && a.config.NeedsEveryNode:
		return false
	case agreeing == all, awaited && 2*agreeing >= all:
		a.renewStanding(asked)
	case awaited && a.firm.age() < shardmap.MinorityTime:
		a.standing.asked.Store(&asked)
	default:
		return false
	}
	return true
}

func (a *Agent) stayAwake() {
	if now := time.Now(); a.awake.age() < shardmap.StandingTime {
		a.awake.asked.Store(&now)
	}
}

// GatewayID is a gateway's, as in shardmap.Gateway.
func (a *Agent) GatewayID() uint64 { return a.gatewayID }

func (a *Agent) loadStanding() {
	var renewed int64
	data, _ := os.ReadFile(filepath.Join(a.config.Dir, standingFile)) // Without it, this is a new gateway.
	if _, err := fmt.Sscanln(string(data), &a.gatewayID, &renewed); err != nil {
		a.gatewayID = 1 + rand.Uint64N(1<<62)
	} else if at := time.Unix(0, renewed); at.Before(time.Now()) {
		a.awake.asked.Store(&at)
	}
}

// saveStanding stores when the gateway was last awake, if that is well past the one saved, and returns the one that now is.
func (a *Agent) saveStanding(saved time.Time) time.Time {
	renewed := time.Unix(0, 0)
	if at := a.awake.asked.Load(); at != nil {
		renewed = *at
	}
	if !a.isGateway() || renewed.Sub(saved) < msg.LeaseTime {
		return saved
	}
	if vfs.ReplaceFile(vfs.OS, filepath.Join(a.config.Dir, standingFile), fmt.Appendln(nil, a.gatewayID, renewed.UnixNano())) != nil {
		return saved // An earlier time is on the safe side.
	}
	return renewed
}

func (a *Agent) renewStanding(asked time.Time) {
	if a.standing.age() >= msg.LeaseTime {
		defer signal(a.arrived) // to have it saved
	}
	for _, l := range []*lease{&a.awake, &a.firm, &a.standing} {
		l.asked.Store(&asked)
	}
}

// SayGoodbye tells control, if it can, that a gateway has stopped serving, and hands over its marks. Nothing need then wait for it.
func (a *Agent) SayGoodbye(marksOf func(line.ShardID) shardmap.Marks) {
	if a.Current() == nil {
		return
	}
	var marks []msg.ShowMarks
	for _, s := range a.Current().Shards {
		marks = append(marks, msg.ShowMarks{Shard: s.ID, Marks: marksOf(s.ID)})
	}
	a.lastMarks.Store(&marks)
	a.ReportNow()
	ctx, cancel := context.WithTimeout(a.ctx, goodbyePatience)
	defer cancel()
	running := func(g shardmap.Gateway) bool { return g.ID == a.gatewayID && !g.Stopped }
	for slices.ContainsFunc(a.Current().Gateways, running) && !a.cutOff() {
		if !sleep.For(ctx, minHeartbeatGap) {
			return
		}
	}
}
