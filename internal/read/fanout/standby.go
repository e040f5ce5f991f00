package fanout

import (
	"math/rand/v2"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// A gateway that runs more than maxStandingBy quick searches at once has no time to spare for their standbys.
	maxStandingBy = 12
	// A machine with more than maxStandbyShards to search has a queue from one search alone, which standbys would lengthen.
	maxStandbyShards = 2
)

// WantStandbys lets the first rounds have standbys, as package scatter describes them. It is for a search whose first replies are small.
func (f *Fanout) WantStandbys() {
	v := f.cluster.topology.Load()
	f.wantsStandbys = true
	running := f.cluster.standingBy.Add(1)
	if running <= maxStandingBy && len(f.shards) <= maxStandbyShards*v.machineCount && !v.OneMachine && v.ClusterVersion >= shardmap.VersionStandbys {
		f.tie, f.standbysDue = rand.Uint64()|1<<63, true
	}
}

// standBy follows the start of some rounds.
func (f *Fanout) standBy(now scatter.Time) {
	if f.standbysDue {
		f.standbysDue = false
		f.scatter.StandBy(now)
	}
}

func (f *Fanout) endStandbys() {
	if f.wantsStandbys {
		f.cluster.standingBy.Add(-1)
	}
	f.tie, f.wantsStandbys, f.standbysDue = 0, false, false
}

// sendStandby takes the way of the node's own first request, so that the two share their packets. Nothing depends on its arrival.
func (f *Fanout) sendStandby(a scatter.Action, now scatter.Time) {
	request := f.request(a, now)
	ask := request.Asking()
	ask.Standby, ask.Expected, ask.Caller = true, 0, 0
	p := relayed(a.Node, now)
	if p.relay == nil {
		f.hold(p, request)
		return
	}
	f.holdOn(p.conn, &msg.Relayed{Node: routeTo(a.Node).id, Message: request, Unanswered: true})
}
