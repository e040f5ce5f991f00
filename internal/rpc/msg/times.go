package msg

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/pb"
)

// NodeTimes says what an answer cost its node. Barrier, Queue and Work add up
// to the time from the request's arrival to the answer, on the node's own clock.
type NodeTimes struct {
	// Barrier is the wait for a peer to vouch for the replica.
	Barrier time.Duration
	// Queue is the wait for a worker, before the first turn and between turns.
	Queue time.Duration
	// Work is its turns, and its waits for the disk and for its helpers.
	Work time.Duration
	// CPU is the processor time of its turns and its helpers'.
	CPU time.Duration
}

func (t *NodeTimes) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &t.Barrier)
	pb.Uint(c, 2, &t.Queue)
	pb.Uint(c, 3, &t.Work)
	pb.Uint(c, 4, &t.CPU)
}

// RelayTimes divides the time from a request's arrival at a relay until a reply to it leaves, on the relay's own clock.
type RelayTimes struct {
	// In ends when the request is passed on, RoundTrip when the reply has been read, and Held when its bundle leaves.
	In, RoundTrip, Held time.Duration
}
