package search

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// While batches are being diverted, nearly every count meets one that the gateway has not heard of, or has a list that a node
// has not seen. Neither needs a second round. A home that has lately diverted names its newest batches in its first reply,
// and a list that has just changed comes with the first request. journal/first-round-diversions.md has the measurements.

const (
	// A home names its batches for divertingFor after one of them was last found on a stand-in.
	divertingFor = 2 * time.Minute
	// It names those of the last datedWithin of the count's range, which is taken to end datedAhead from now at the latest.
	datedWithin, datedAhead = 10 * time.Second, time.Second
	// The homes share datedBatches for each count, within these bounds for each.
	datedBatches, leastDated, mostDated = 8192, 32, 1024
	// A shard's lists come unasked for youngFor after a change, which is long enough for each of its replicas to be asked.
	// One count sends youngBatches that way at most.
	youngFor, youngBatches = 2 * time.Second, 8192
)

// lastDiverted is the batch of a home that was learnt last.
type lastDiverted struct {
	minTime int64
	learnt  scatter.Time
}

// noteDiverting records that a new batch has been found on a stand-in. The caller holds mu.
func (d *diversions) noteDiverting(b *msg.DivertedCounts, now scatter.Time) {
	if d.diverting == nil {
		d.diverting = map[line.ShardID]lastDiverted{}
	}
	d.diverting[b.Home] = lastDiverted{b.Ref.MinTime, now}
}

// divertingBefore returns the homes that have lately diverted a batch that is dated before a time.
func (d *diversions) divertingBefore(end int64, now scatter.Time) (homes []line.ShardID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for home, last := range d.diverting {
		if now-last.learnt > divertingFor {
			delete(d.diverting, home)
		} else if last.minTime < end {
			homes = append(homes, home)
		}
	}
	return homes
}

// askForDated has the homes that have lately diverted name their newest batches.
func (n *counter) askForDated(m *shardmap.Map, now scatter.Time) {
	// The later pages of statistics repeat the first one's answer about each batch, so they must ask about each.
	if m.ClusterVersion < shardmap.VersionDatedBatches || n.request.Aggregate == msg.CountStates || n.request.Aggregate == msg.CountSamples {
		return
	}
	end := min(n.request.To, n.call.service.Now()+int64(datedAhead))
	homes := n.call.service.diversions.divertingBefore(end, now)
	for _, home := range homes {
		if int(home) < len(n.shards) {
			n.shards[home].diverting = true
			n.dated = msg.DatedBatches{First: end - int64(datedWithin), Last: end, Most: min(max(datedBatches/len(homes), leastDated), mostDated)}
		}
	}
}

// sendYoungLists has the first round carry what has just changed in the shards' lists.
func (n *counter) sendYoungLists(now scatter.Time) {
	if n.known.batches <= shortDiversions || now-n.known.publishedAt >= youngFor {
		return
	}
	room := youngBatches
	for i := range n.shards {
		lists := n.known.shards[line.ShardID(i)]
		if lists != nil && now-lists.changedAt < youngFor && lists.Listed() > shortDiversions && lists.freshListed <= room {
			n.shards[i].youngLists, room = true, room-lists.freshListed
		}
	}
}

// settleByDated answers for a home, about the batches that it has not been asked about, for as long as its reply says whether it holds them.
func (n *counter) settleByDated(home line.ShardID) {
	s := &n.shards[home]
	if s.reply == nil || n.group.owes(n.part, home) {
		return
	}
	for ; s.answered.holds < len(s.holds) && s.reply.Dated.Covers(s.holds[s.answered.holds]); s.answered.holds++ {
		if i := s.answered.holds; s.reply.Dated.Names(s.holds[i].ID) {
			s.reply.Held = append(s.reply.Held, i)
			n.call.service.diversions.noteHeld(s.holds, []int{i})
		}
	}
	s.asked.holds = s.answered.holds
}

// askForDatedOnce leaves the question in only the first of a request's counts, since they share a snapshot.
func askForDatedOnce(parts []msg.Request) {
	asked := false
	for _, part := range parts {
		if count, isCount := part.(*msg.Count); isCount && count.Dated.Most > 0 {
			if asked {
				count.Dated = msg.DatedBatches{}
			}
			asked = true
		}
	}
}

// shareDated gives a part's reply the answer that came with an earlier part of the same request, or else keeps its answer for the later ones.
func shareDated(part fanout.Asker, reply msg.Reply, shared *msg.DatedBatches) {
	n, isCounter := part.(*counter)
	counts, isCounts := reply.(*msg.Counts)
	switch {
	case !isCounter || !isCounts || n.dated.Most == 0:
	case counts.Dated.Most > 0:
		*shared = counts.Dated
	default:
		counts.Dated = *shared
	}
}
