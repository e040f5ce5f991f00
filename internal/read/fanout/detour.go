package fanout

import (
	"cmp"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// A search that has heard few shards takes the cluster for overloaded, and does not hedge. But an
// overloaded node still answers somebody. If nothing at all comes from it by a relay, the relay may be at fault.

// detourDelay is how long a relayed path may be silent. Any less, and nodes that are short of processors are asked twice.
func (f *Fanout) detourDelay() time.Duration {
	return min(max(f.budget.Timeout/8, 250*time.Millisecond), time.Second)
}

// detour repeats directly, once, each relayed attempt whose path is silent. It returns when to look again.
func (f *Fanout) detour(now scatter.Time) (next scatter.Time) {
	if f.detourAt != 0 && now >= f.detourAt {
		f.detourAt = 0
		for i := range f.shards {
			sh := &f.shards[i]
			if sh.relayedAt == 0 || !f.scatter.AwaitsBlindly(line.ShardID(i), sh.relayedSerial) {
				continue
			}
			if due := max(sh.relayedAt, scatter.Time(sh.relayed.heard.Load())) + f.detourDelay(); now < due {
				f.detourAt = min(cmp.Or(f.detourAt, due), due)
				continue
			}
			sh.relayedAt = 0
			routeTo(sh.relayed.node).directUntil.Store(int64(now + directFor))
			f.scatter.Repeat(line.ShardID(i), sh.relayed.node, now)
		}
	}
	return cmp.Or(f.detourAt, f.budget.Deadline())
}
