package search

import (
	"time"

	"github.com/shardlight/shardlight/internal/scatter"
)

// pace tells slow shards from stuck ones. A search that waits for stuck shards may
// give up its seat. If it did so for slow ones, which in overload are always just
// the last few, the seats would limit nothing and every answer would be partial.
//
// Every search asks every shard. So while searches still complete, none is stuck.
type pace struct {
	usual time.Duration // a moving average of the complete searches' running time
	last  scatter.Time  // when one completed
}

func (p *pace) completed(ran time.Duration, now scatter.Time) {
	p.usual, p.last = p.usual+(min(ran, longSeatTime)-p.usual)/16, now
}

// slow reports whether searches complete, and commonly take long enough to give up a seat.
func (p *pace) slow(now scatter.Time) bool { return p.usual > seatTime/2 && now-p.last < longSeatTime }
