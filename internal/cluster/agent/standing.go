package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// To a gateway, control and one node being down looks the same as a cut, beyond which they have accepted a loss and gone on.
// Its standing is a second lease, which rules that out. The controller renews it, and so do all the nodes together. Most of them
// will do for a gateway that the map lists, since a loss then waits for it, unless it has been away for long enough to be removed.

const (
	// standingFile holds a gateway's ID, and when its standing was last renewed, in Unix nanoseconds.
	standingFile = "standing"
	// goodbyePatience is how long a gateway that stops waits for control to note that.
	goodbyePatience = 500 * time.Millisecond
)

// HasStanding reports whether every shard that has saved lines since an accepted loss has that loss in a gateway's map.
func (a *Agent) HasStanding() bool {
	if a.standing.age() >= msg.LeaseTime {
		return false
	}
	received, published := a.received.Load(), a.published.Load()
	if published == nil || published == received {
		return published != nil
	}
	for i := range published.Shards {
		if published.Shards[i].Doubted != received.Shards[i].Doubted {
			return false
		}
	}
	return true
}

// sufficeForStanding reports whether it is enough that some nodes know no more than m.
func (a *Agent) sufficeForStanding(m *shardmap.Map, agrees func(shardmap.NodeID) bool) bool {
	agreeing, all := m.CountNodes(agrees), m.NodesInUse()
	awaited := m.ClusterVersion < shardmap.FifthClusterVersion || m.ListsGateway(a.gatewayID) && a.standing.age() < shardmap.StandingTime
	return agreeing == all || 2*agreeing > all && awaited && !a.config.NeedsEveryNode
}

// GatewayID is a gateway's, as in shardmap.Gateway.
func (a *Agent) GatewayID() uint64 { return a.gatewayID }

func (a *Agent) loadStanding() {
	var renewed int64
	data, _ := os.ReadFile(filepath.Join(a.config.Dir, standingFile)) // Without it, this is a new gateway.
	if _, err := fmt.Sscanln(string(data), &a.gatewayID, &renewed); err != nil {
		a.gatewayID = 1 + rand.Uint64N(1<<62)
	} else if at := time.Unix(0, renewed); at.Before(time.Now()) {
		a.standing.asked.Store(new(at.Add(-msg.LeaseTime))) // It must be renewed first.
	}
}

// saveStanding stores the time of the last renewal, if that is well past the one saved, and returns the one that now is.
func (a *Agent) saveStanding(saved time.Time) time.Time {
	renewed := time.Unix(0, 0)
	if at := a.standing.asked.Load(); at != nil {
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
	a.standing.asked.Store(&asked)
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
	for a.Current().ListsGateway(a.gatewayID) && !a.cutOff() {
		if !sleep.For(ctx, minHeartbeatGap) {
			return
		}
	}
}
