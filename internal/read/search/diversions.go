package search

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// maxDiversions bounds a gateway's memory of diverted batches, at about 200 bytes each.
	// A count that meets others takes a second round at their homes.
	maxDiversions = 1 << 17
	// A batch is forgotten after forgetDiversion, and learnt again if counts still meet it.
	forgetDiversion = time.Hour
	// What has been learnt is published at most once in publishTime for each known batch,
	// which is about 50 times the work. Each new list must also be sent to the nodes.
	publishTime = 50 * time.Microsecond
)

// diversions is the diverted batches that a gateway's counts have met.
// It only saves work: no answer depends on its being up to date, within a homeEra. It is safe for concurrent use.
type diversions struct {
	mu      sync.Mutex
	batches map[line.BatchID]diversion
	// changed says that batches differs from what was published, at that time.
	changed     bool
	published   *knownDiversions
	publishedAt scatter.Time
	sweptAt     scatter.Time
	era         homeEra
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
	// copied says that another shard than standIn has held the batch too.
	copied bool
	learnt scatter.Time
}

// knownDiversions is a copy of diversions that never changes, for one count or many.
type knownDiversions struct {
	batches map[line.BatchID]diversion
	shards  map[line.ShardID]*msg.Diversions
}

// of returns a shard's lists, which may be empty.
func (k *knownDiversions) of(shard line.ShardID) *msg.Diversions {
	return cmp.Or(k.shards[shard], &noDiversions)
}

var noDiversions msg.Diversions

// noteStoodIn records that a shard holds diverted batches.
func (d *diversions) noteStoodIn(standIn line.ShardID, batches []msg.DivertedCounts, now scatter.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.batches == nil {
		d.batches = map[line.BatchID]diversion{}
	}
	for _, b := range batches {
		known, isKnown := d.batches[b.Ref.ID]
		switch {
		case isKnown && known.home != b.Home:
			d.batches[b.Ref.ID] = diversion{ref: b.Ref, home: b.Home, standIn: standIn, copied: true, learnt: now}
			d.changed = true
		case isKnown && known.standIn != standIn:
			d.markCopied(b.Ref.ID)
		case !isKnown && len(d.batches) < maxDiversions:
			d.batches[b.Ref.ID] = diversion{ref: b.Ref, home: b.Home, standIn: standIn, learnt: now}
			d.changed = true
		}
	}
}

// noteHeld records that a home holds some of the batches in a list.
func (d *diversions) noteHeld(refs []line.BatchRef, indexes []int) {
	if len(indexes) == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, i := range indexes {
		d.markCopied(refs[i].ID)
	}
}

func (d *diversions) markCopied(id line.BatchID) {
	b, known := d.batches[id]
	if known && !b.copied {
		b.copied = true
		d.batches[id] = b
		d.changed = true
	}
}

// followHomes forgets every batch when homes may have changed. s is the map's StraysToCount.
func (d *diversions) followHomes(m *shardmap.Map, s *shardmap.Strays) {
	era := homeEra{until: s.Until, unsurveyed: s.Unsurveyed, shards: m.Written(), restored: m.Settings.LastRestore()}
	d.mu.Lock()
	defer d.mu.Unlock()
	if era != d.era {
		d.era, d.batches, d.published = era, nil, publish(nil)
	}
}

// known returns what a count that begins now should use.
func (d *diversions) known(now scatter.Time) *knownDiversions {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sweep(now)
	due := now-d.publishedAt >= time.Duration(len(d.batches))*publishTime
	if d.published == nil || d.changed && due {
		d.published, d.publishedAt, d.changed = publish(d.batches), now, false
	}
	return d.published
}

// latest is known, with all that has been learnt so far.
func (d *diversions) latest(now scatter.Time) *knownDiversions {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.changed {
		d.published, d.publishedAt, d.changed = publish(d.batches), now, false
	}
	return d.published
}

func (d *diversions) sweep(now scatter.Time) {
	if now-d.sweptAt < forgetDiversion/6 {
		return
	}
	before := len(d.batches)
	maps.DeleteFunc(d.batches, func(_ line.BatchID, b diversion) bool { return now-b.learnt > forgetDiversion })
	d.sweptAt, d.changed = now, d.changed || len(d.batches) < before
}

// publish sorts the lists, so that gateways which know the same batches give them the same digest.
func publish(batches map[line.BatchID]diversion) *knownDiversions {
	k := &knownDiversions{batches: maps.Clone(batches), shards: map[line.ShardID]*msg.Diversions{}}
	listsOf := func(shard line.ShardID) *msg.Diversions {
		if k.shards[shard] == nil {
			k.shards[shard] = new(msg.Diversions)
		}
		return k.shards[shard]
	}
	for _, b := range batches {
		home := listsOf(b.home)
		home.Away = append(home.Away, b.ref)
		if !b.copied {
			standIn := listsOf(b.standIn)
			standIn.Sole = append(standIn.Sole, b.ref)
		}
	}
	byID := func(a, b line.BatchRef) int { return bytes.Compare(a.ID[:], b.ID[:]) }
	var encoded []byte
	for _, lists := range k.shards {
		slices.SortFunc(lists.Away, byID)
		slices.SortFunc(lists.Sole, byID)
		encoded = pb.Append(encoded[:0], lists)
		lists.Digest = xxh3.Hash128(encoded).Bytes()
	}
	return k
}
