package control

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// doubtTimer ends the doubts about lines that would have expired by now.
//
// A doubt's date comes from clocks, which may all have been behind when the loss was accepted. So the horizon
// alone cannot show that the lost lines have had their time. A doubt that keeps answers partial must also have
// lasted the longest retention on this controller's monotonic clock. A new controller starts that wait again.
type doubtTimer struct {
	firstSeen map[line.ShardID]sighting
}

// sighting is when the controller first saw the doubt that an epoch brought.
type sighting struct {
	epoch shardmap.Epoch
	at    time.Duration
}

func (t *doubtTimer) endExpired(d *draft, now time.Duration) {
	m := d.read()
	retentions, horizon := m.Retentions(), m.EarliestHorizon()
	if retentions.AnyOff {
		return
	}
	seen := map[line.ShardID]sighting{}
	for i, s := range m.Shards {
		if s.InDoubt() {
			first, known := t.firstSeen[s.ID]
			if !known || first.epoch != s.Doubted {
				first = sighting{s.Doubted, now}
			}
			seen[s.ID] = first
			if now-first.at < retentions.Longest {
				continue
			}
		}
		if next, changed := s.Expire(horizon); changed {
			d.edit().Shards[i] = next
		}
	}
	t.firstSeen = seen
}
