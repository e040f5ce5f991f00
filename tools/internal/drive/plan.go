// Package drive puts load on a log store through its public HTTP interface,
// and records what happened for package oracle to judge afterwards.
//
// Logs and questions keep their own clock. A Plan ties it to the wall clock, so
// a backfill can take as long as it needs, and two stores can be given the very
// same lines and questions one after the other.
package drive

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// Plan is what all the processes of one run agree on.
type Plan struct {
	Logs gen.Config
	// Epoch is where history ends and the live logs begin, on the logs' clock.
	Epoch   time.Time
	History time.Duration
	// Start is when the live run begins, on the wall clock.
	Start    time.Time
	Duration time.Duration
	Part     Part
}

// Part is one process's share of the work: Index, from 0, of Count.
type Part struct{ Index, Count int }

// shift is the wall clock less the logs' clock.
func (p *Plan) shift() int64 { return p.Start.UnixNano() - p.Epoch.UnixNano() }

// senders deals them out back and forth, since they come busiest first.
func (p *Plan) senders(g *gen.Generator) (mine []int) {
	n := max(1, p.Part.Count)
	for sender := range g.Config().Senders {
		if turn := sender % (2 * n); min(turn, 2*n-1-turn) == p.Part.Index {
			mine = append(mine, sender)
		}
	}
	return mine
}

// Surge multiplies a rate by Factor from At after the start, For that long.
type Surge struct {
	At, For time.Duration
	Factor  float64
}

// Store is a log store under test.
type Store interface {
	// Sender opens connection number n.
	Sender(n int) Sender
	// Ask reads a reply at no more than bytesPerSecond, unless that is 0.
	Ask(ctx context.Context, q oracle.Question, bytesPerSecond int) oracle.Answer
}

// Sender is one ingest connection.
type Sender interface {
	// Send returns once the lines are acknowledged, retrying as needed. It fails
	// if ctx ends or the store refuses them for good.
	Send(ctx context.Context, key string, body []byte, lines int) (retries int, err error)
	Close()
}

func now() int64 { return time.Now().UnixNano() }
