package diverted

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While batches are being diverted, nearly every count meets one that the gateway has not heard of, or has a list that a node
// has not seen. Neither needs a second round. A home that has lately diverted names its newest batches in its first reply,
// and a list that has just changed comes with the first request. journal/searching/first-round-diversions.md has the measurements.

const (
	// A home names its batches for DivertingFor after one of them was last found on a stand-in.
	DivertingFor = 2 * time.Minute
	// It names those of the last DatedWithin of the count's range, which is taken to end DatedAhead from now at the latest.
	// A batch is dated by its oldest line, and a large one mostly has a line that is late.
	DatedWithin, DatedAhead = 90 * time.Second, time.Second
	// The homes share datedBatches for each count, within these bounds for each.
	datedBatches, leastDated, MostDated = 16_384, 32, 1024
	// A shard's lists come unasked for youngFor after a change, which is long enough for each of its replicas to be asked.
	// One count sends youngBatches that way at most.
	youngFor, youngBatches = 2 * time.Second, 8192
)

// lastDiverted is the batch of a home that was learnt last.
type lastDiverted struct {
	minTime int64
	learnt  Time
}

// noteDiverting records that a new batch has been found on a stand-in. The caller holds mu.
func (d *Memory) noteDiverting(b *msg.DivertedCounts, now Time) {
	if d.diverting == nil {
		d.diverting = map[line.ShardID]lastDiverted{}
	}
	d.diverting[b.Home] = lastDiverted{b.Ref.MinTime, now}
}

// divertingBefore returns the homes that have lately diverted a batch that is dated before a time.
func (d *Memory) divertingBefore(end int64, now Time) (homes []line.ShardID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for home, last := range d.diverting {
		if now-last.learnt > DivertingFor {
			delete(d.diverting, home)
		} else if last.minTime < end {
			homes = append(homes, home)
		}
	}
	return homes
}

// askForDated has the homes that have lately diverted name their newest batches.
func (l *Ledger) askForDated(c Config, now Time) {
	// The later pages of statistics repeat the first one's answer about each batch, so they must ask about each.
	if c.Map.ClusterVersion < shardmap.VersionDatedBatches || c.Request.Aggregate == msg.CountStates || c.Request.Aggregate == msg.CountSamples {
		return
	}
	end := min(c.Request.To, c.WallClock+int64(DatedAhead))
	homes := l.memory.divertingBefore(end, now)
	for _, home := range homes {
		if l.has(home) {
			l.shards[home].diverting = true
			l.dated = msg.DatedBatches{First: end - int64(DatedWithin), Last: end, Most: min(max(datedBatches/len(homes), leastDated), MostDated)}
		}
	}
}

// sendYoungLists has the first round carry what has just changed in the shards' lists.
func (l *Ledger) sendYoungLists(now Time) {
	if l.known.batches <= ShortList || now-l.known.publishedAt >= youngFor {
		return
	}
	room := youngBatches
	for i := range l.shards {
		lists := l.known.shards[line.ShardID(i)]
		if lists != nil && now-lists.changedAt < youngFor && lists.Listed() > ShortList && lists.freshListed <= room {
			l.shards[i].youngLists, room = true, room-lists.freshListed
		}
	}
}

// settleByDated answers for a home, about the batches that it has not been asked about, for as long as its reply says whether it holds them.
func (l *Ledger) settleByDated(home line.ShardID) {
	s := &l.shards[home]
	if s.reply == nil || s.awaited || l.dated.Most == 0 {
		return
	}
	for ; s.answered.holds < len(s.holds) && s.reply.Dated.Covers(s.holds[s.answered.holds]); s.answered.holds++ {
		if i := s.answered.holds; s.reply.Dated.Names(s.holds[i].ID) {
			s.reply.Held = append(s.reply.Held, i)
			l.memory.noteHeld(s.holds, []int{i})
		}
	}
	s.asked.holds = s.answered.holds
}
