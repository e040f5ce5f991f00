package diverted

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// maxDiversions bounds a gateway's memory of diverted batches, at about 200 bytes each. It keeps the newest.
	// A count that meets others takes a second round at their homes.
	maxDiversions = 1 << 18
	// A batch is forgotten once no count has reached back to it for forgetDiversion, or else after
	// longestDiversion. It is learnt again if counts still meet it.
	forgetDiversion, longestDiversion = time.Hour, 24 * time.Hour
	// What has been learnt is published at most once in publishTime for each known batch, since a new
	// list costs its nodes a round. With pieces, that wait is longestPublishTime at most.
	publishTime, longestPublishTime = 50 * time.Microsecond, time.Second
)

// Memory has the diverted batches that a gateway's counts have met.
// It only saves work: no answer depends on its being up to date, within a homeEra. It is safe for concurrent use. The zero value is empty.
type Memory struct {
	mu          sync.Mutex
	published   *publication
	publishedAt Time
	// changes has what differs from published, and added counts the batches that only it has.
	changes map[line.BatchID]diversion
	added   int
	// While crowded, no batch is learnt that is dated before crowdedBefore.
	crowded       bool
	crowdedBefore int64
	// reached has the earliest time that counts have covered, since each of the last sweeps.
	reached  [sweepsToForget + 1]reach
	sweptAt  Time
	era      homeEra
	inPieces bool
}

const sweepsToForget = 6

type reach struct {
	counted bool
	from    int64
}

// homeEra changes whenever a batch may get another home: by a rule for strays, or if it has gone, and comes back after a growth or in a restore.
type homeEra struct {
	until, unsurveyed int64
	shards            int
	restored          int64
}

type diversion struct {
	ref           line.BatchRef
	home, standIn line.ShardID
	// copied says that another shard than standIn has held the batch too. forgotten is set only among the changes.
	copied, forgotten bool
	learnt            Time
}

func (d *Memory) get(id line.BatchID) (_ diversion, known bool) {
	if b, changed := d.changes[id]; changed || d.published == nil {
		return b, changed
	}
	return d.published.get(id)
}

func (d *Memory) change(b diversion) {
	if d.changes == nil {
		d.changes = map[line.BatchID]diversion{}
	}
	d.changes[b.ref.ID] = b
}

// noteStoodIn records that a shard holds diverted batches.
func (d *Memory) noteStoodIn(standIn line.ShardID, batches []msg.DivertedCounts, now Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i := range batches {
		b := &batches[i]
		known, isKnown := d.get(b.Ref.ID)
		switch {
		case isKnown && known.home != b.Home:
			d.change(diversion{ref: b.Ref, home: b.Home, standIn: standIn, copied: true, learnt: now})
		case isKnown && known.standIn != standIn:
			d.markCopied(b.Ref.ID)
		case !isKnown && d.added < maxDiversions && (!d.crowded || b.Ref.MinTime >= d.crowdedBefore):
			d.change(diversion{ref: b.Ref, home: b.Home, standIn: standIn, learnt: now})
			d.added++
		}
	}
}

// noteHeld records that a home holds some of the batches in a list.
func (d *Memory) noteHeld(refs []line.BatchRef, indexes []int) {
	if len(indexes) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, i := range indexes {
		d.markCopied(refs[i].ID)
	}
}

func (d *Memory) markCopied(id line.BatchID) {
	if b, known := d.get(id); known && !b.copied {
		b.copied = true
		d.change(b)
	}
}

// follow takes note of a count that reaches back to from. It forgets every batch when homes may have changed. s is the map's StraysToCount.
func (d *Memory) follow(m *shardmap.Map, s *shardmap.Strays, from int64) {
	era := homeEra{until: s.Until, unsurveyed: s.Unsurveyed, shards: m.Written(), restored: m.Settings.LastRestore()}
	d.mu.Lock()
	defer d.mu.Unlock()
	if era != d.era || d.published == nil {
		d.era, d.published, d.changes, d.added, d.crowded = era, new(publication), nil, 0, false
	}
	d.inPieces = m.ClusterVersion >= shardmap.VersionDiversionPieces
	if r := &d.reached[0]; !r.counted || from < r.from {
		*r = reach{true, from}
	}
}

// known returns what a count that begins now should use. It must come after follow.
func (d *Memory) known(now Time) *publication {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sweep(now)
	wait := time.Duration(d.published.batches+d.added) * publishTime
	if d.inPieces {
		wait = min(wait, longestPublishTime)
	}
	if now-d.publishedAt >= wait {
		d.publish(now)
	}
	return d.published
}

// maxUnpublished bounds the batches that a count asks about before it has met them.
const maxUnpublished = 128

// unpublished returns the batches that have been learnt since the last publication, in order, or none if they are many.
func (d *Memory) unpublished() (batches []diversion) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.changes) > maxUnpublished {
		return nil
	}
	for id, b := range d.changes {
		if _, published := d.published.get(id); !published {
			batches = append(batches, b)
		}
	}
	slices.SortFunc(batches, func(a, b diversion) int { return compareRefs(a.ref, b.ref) })
	return batches
}

// Publish lets the next counts use all that has been learnt, without the usual wait.
func (d *Memory) Publish(now Time) { d.latest(now) }

// latest is known, with all that has been learnt so far.
func (d *Memory) latest(now Time) *publication {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.publish(now)
	return d.published
}

func (d *Memory) publish(now Time) {
	if len(d.changes) == 0 {
		return
	}
	d.published, d.publishedAt, d.changes, d.added = d.published.with(d.changes, d.inPieces, now), now, nil, 0
	if d.published.batches <= maxDiversions {
		return
	}
	times := make([]int64, 0, d.published.batches)
	d.published.each(func(b diversion) { times = append(times, b.ref.MinTime) })
	slices.Sort(times)
	d.crowded, d.crowdedBefore = true, times[len(times)-maxDiversions/8*7]+1
	d.forget(now, func(b diversion) bool { return b.ref.MinTime < d.crowdedBefore })
}

// forget is for a time when all is published.
func (d *Memory) forget(now Time, which func(diversion) bool) {
	d.published.each(func(b diversion) {
		if which(b) {
			b.forgotten = true
			d.change(b)
		}
	})
	d.publish(now)
}

func (d *Memory) sweep(now Time) {
	if now-d.sweptAt < forgetDiversion/sweepsToForget {
		return
	}
	from := int64(math.MaxInt64)
	for _, r := range d.reached {
		if r.counted {
			from = min(from, r.from)
		}
	}
	copy(d.reached[1:], d.reached[:])
	d.reached[0], d.sweptAt = reach{}, now
	d.publish(now)
	d.forget(now, func(b diversion) bool {
		return now-b.learnt > forgetDiversion && b.ref.MinTime < from || now-b.learnt > longestDiversion
	})
	d.crowded = d.crowded && d.published.batches > maxDiversions/2
}
