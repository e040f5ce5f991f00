package critpath

import (
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Answer is what a gateway knows of the attempt that answered a round.
type Answer struct {
	// Origin is from the Begin of its round.
	Origin *Origin
	Shard  line.ShardID
	Reason Reason
	// Node and Relay are names. Relay is empty if the attempt went directly.
	Node, Relay string
	// Asked is when the attempt began, and Arrived when its reply had been read.
	Asked, Arrived Time
	NodeTimes      msg.NodeTimes
	RelayTimes     msg.RelayTimes
}

// Round is one round on a path.
type Round struct {
	Shard       line.ShardID
	Node, Relay string
	// Reason is empty for the first round on a path.
	Reason Reason
	Parts  Parts
	CPU    time.Duration

	previous *Round
}

func (r *Round) report() api.PathRound {
	return api.PathRound{
		Shard: int(r.Shard), Node: r.Node, Relay: r.Relay, Reason: string(r.Reason),
		MS: Milliseconds(r.Parts.Total()), Parts: r.Parts.list(), CPUMS: Milliseconds(r.CPU),
	}
}

// divide shares out the time from a round's start until its answer is taken. Each member's figures lie
// inside those of the member that asked it. They are cut to fit, since clocks may run at different rates.
func (a *Answer) divide(taken Time) (p Parts) {
	p[Hedge], p[Wakeup] = a.Asked-a.Origin.path.until, taken-a.Arrived
	left := a.Arrived - a.Asked
	take := func(part Part, d time.Duration) {
		p[part] = min(max(d, 0), left)
		left -= p[part]
	}
	take(Work, a.NodeTimes.Work)
	take(Barrier, a.NodeTimes.Barrier)
	take(Queue, a.NodeTimes.Queue)
	take(RelayNetwork, a.RelayTimes.RoundTrip-p[Work]-p[Barrier]-p[Queue])
	take(RelayIn, a.RelayTimes.In)
	take(RelayHeld, a.RelayTimes.Held)
	take(Sending, a.Origin.sent-a.Asked)
	p[Network] = left
	return p
}
