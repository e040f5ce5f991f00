package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/replication/host"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// journal/cluster/gentle-copies.md has the measurements behind these.
const (
	// leastCopyBytes a second for each processor, and for two at least, go each way whatever the load.
	// That is several times what those processors can take in, so every copy ends.
	leastCopyBytes = 4 << 20
	// Copies speed up while less than copyBelow of the processors' time is taken. Standbys, too, have the time below that.
	copyBelow = 0.55
	// The pace is reviewed every copyReview, which is long enough for the system's ticks to tell.
	copyReview = 250 * time.Millisecond
	// A part of a segment is what the pace allows in partTime, so that it holds a processor only briefly.
	partTime = 30 * time.Millisecond
	// maxReplyDelay is well within the time that a peer gives a request.
	maxReplyDelay = 400 * time.Millisecond
	// Looking up a listed batch costs about as much as copying listedBatchBytes.
	listedBatchBytes = 256

	// A node is busy while it has used busyFrom of its processors over about busyMemory, or had a rush within that time.
	busyFrom, busyMemory = 0.5, 10 * time.Second
)

// copyPace gives the copies of whole replicas the processor time that searches leave, at both ends.
// A member that catches up is not paced by it, since its shard is waiting. Nor is the copy of a shard's last replica.
type copyPace struct {
	least, most float64 // bytes a second

	mu   sync.Mutex
	rate float64
	// in and out are when the bytes that have been taken and held so far are paid for.
	in, out time.Time
	// ownShare is the moving average of load.own, and rushedAt the last review that found a rush.
	ownShare float64
	rushedAt time.Time
}

// load is what a review finds.
type load struct {
	searched, rush bool
	// own is the share of its processors' time that the process took, and all is the share that was not idle, or 0 if that is not known.
	own, all float64
}

func newCopyPace(mostBytes, processors int) *copyPace {
	least := float64(min(mostBytes, leastCopyBytes*max(processors, 2)))
	return &copyPace{least: least, most: float64(mostBytes), rate: least}
}

// take charges for bytes that a learner here has received, and returns how long it should wait before it asks for more.
func (p *copyPace) take(bytes int, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.charge(&p.in, bytes, now)
}

// hold charges for a reply that a peer's request or this node's awaits, and returns how long to hold it back.
func (p *copyPace) hold(bytes int, now time.Time) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if latest := now.Add(maxReplyDelay); p.out.After(latest) {
		p.out = latest
	}
	return p.charge(&p.out, bytes, now)
}

// charge returns the wait for the bytes that came before these.
func (p *copyPace) charge(paid *time.Time, bytes int, now time.Time) time.Duration {
	wait := max(paid.Sub(now), 0)
	*paid = now.Add(wait + time.Duration(float64(bytes)/p.rate*float64(time.Second)))
	return wait
}

func (p *copyPace) partBytes() int {
	const least = 64 << 10
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(int(p.rate*partTime.Seconds()), least)
}

// copying reports whether any bytes have lately been charged for.
func (p *copyPace) copying(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.copyingLocked(now)
}

func (p *copyPace) copyingLocked(now time.Time) bool {
	return min(now.Sub(p.in), now.Sub(p.out)) < 4*copyReview
}

// review sets the pace. Beside searches each copy starts at the least, and grows by less as the room gets smaller.
func (p *copyPace) review(l load, now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ownShare += (l.own - p.ownShare) * copyReview.Seconds() / busyMemory.Seconds()
	if l.rush {
		p.rushedAt = now
	}
	switch room := copyBelow - max(l.own, l.all); {
	case !l.searched:
		p.rate = p.most
	case l.rush, !p.copyingLocked(now):
		p.rate = p.least
	default:
		p.rate *= max(1+2*room, 0.5)
	}
	p.rate = min(max(p.rate, p.least), p.most)
}

// busy is as in msg.Heartbeat.
func (p *copyPace) busy(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.ownShare >= busyFrom || now.Sub(p.rushedAt) < busyMemory
}

// follow reviews the pace until ctx ends.
func (p *copyPace) follow(ctx context.Context, processors int, searched func() bool) error {
	var idle, ticks int64
	at, used := time.Now(), machine.ProcessCPU()
	for sleep.For(ctx, copyReview) {
		lastAt, lastUsed, lastIdle, lastTicks := at, used, idle, ticks
		at, used, idle, ticks = time.Now(), machine.ProcessCPU(), 0, 0
		l := load{searched: searched(), rush: gosched.Rush() > 0, own: float64(used-lastUsed) / float64(at.Sub(lastAt)) / float64(processors)}
		if l.searched && p.copying(at) {
			idle, ticks = machine.Ticks()
		}
		if lastTicks != 0 && ticks > lastTicks {
			l.all = 1 - float64(idle-lastIdle)/float64(ticks-lastTicks)
		}
		p.review(l, at)
	}
	return nil
}

// pacedLearner returns the node whose copy of a shard may take its time, or 0. A shard that is
// down to one member takes no writes until the copy ends, and one more failure would lose its lines.
func pacedLearner(a *host.Assignment, id line.ShardID) shardmap.NodeID {
	if a == nil {
		return 0
	}
	shard, up := a.Entry(id), 0
	for _, member := range shard.Members {
		if !a.Node(member).Down {
			up++
		}
	}
	if up < 2 {
		return 0
	}
	return shard.Learner
}

// mayListSlowly reports whether a replica can take its time over a peer's long log. Both members look up every batch
// of a new third, which for two weeks takes ten seconds of a processor. Meanwhile they have each other for their barriers.
func (n *Node) mayListSlowly(id line.ShardID) bool {
	a, r := n.replicas.Assignment(), n.replicas.Get(id)
	if a == nil || r == nil {
		return false
	}
	shard := a.Entry(id)
	return r.Report().Proven && len(shard.Members) == shardmap.Copies && len(shard.GivenUp) == 0 &&
		!slices.ContainsFunc(shard.Members, func(member shardmap.NodeID) bool { return a.Node(member).Down })
}

// replyDelay returns how long to hold back a reply on the bulk lane.
func (n *Node) replyDelay(to msg.Route, reply msg.Message) time.Duration {
	bytes := 0
	switch m := reply.(type) {
	case *msg.Part:
		bytes = len(m.Data)
	case *msg.Bodies:
		for _, b := range m.Batches {
			bytes += len(b.Payload)
		}
	}
	if bytes == 0 || pacedLearner(n.replicas.Assignment(), to.Shard) != to.Asker {
		return 0
	}
	return n.copies.hold(bytes, time.Now())
}

// ReadSegment implements replica.Log.
func (l watchedLog) ReadSegment(info store.SegmentInfo, offset int64, maxBytes int) ([]byte, error) {
	if pacedLearner(l.node.replicas.Assignment(), l.shard) != 0 {
		maxBytes = min(maxBytes, l.node.copies.partBytes())
	}
	return l.Log.ReadSegment(info, offset, maxBytes)
}
