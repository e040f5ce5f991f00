package explore

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	// rememberFor is how long the log being read must have held a batch, before
	// a tail forgets it. Replicas pull from each other at least twice as often.
	rememberFor = 8 * time.Second
	// rememberedBatches bounds those lists together, and so the cursor, to about 150 KB.
	rememberedBatches = 8192
	// maxForgotten bounds the logs by which a shard's other batches are known.
	maxForgotten = 4

	gapUnsure    = "the tail left out lines that it may have shown already, from another replica"
	gapLoss      = "the shard accepted a loss, or was restored from a backup, so lines that the tail had not reached may be gone"
	gapLateStart = "the shard could not be reached when the tail began"
)

// tagOf shortens a batch's ID to 49 bits, which take 7 bytes in a cursor. A new
// batch has under one chance in 10^10 of being taken for one that was shown.
func tagOf(id line.BatchID) uint64 { return xxh3.Hash(id[:]) >> 15 }

// progress is how far a tail has come. It has no I/O and no clock.
type progress struct {
	shards []shardProgress
	seen   seen // not part of the cursor
}

type shardProgress struct {
	marks []msg.Cursor // none until the shard has first answered
	// shown lists the latest batches that were shown and have their home here,
	// wherever they were read, oldest first.
	shown []shownBatch
	// forgotten covers the batches dropped from shown, with one entry a log.
	forgotten []msg.Forgotten
	// lossEpoch is that of the shard's latest loss when it last answered, or 0.
	lossEpoch shardmap.Epoch
}

type shownBatch struct {
	tag  uint64
	time int64
	// from is where it was read. It is zero for a diverted batch, which a retry
	// may bring to its home at any time.
	from msg.Cursor
}

// extend makes room for shards that were added. A tail that has begun reads them from their first batch.
func (p *progress) extend(shards int, begun bool) {
	for len(p.shards) < shards {
		var added shardProgress
		if begun {
			added.marks = []msg.Cursor{{}}
		}
		p.shards = append(p.shards, added)
	}
}

// request fills in the shard's part of m.
func (p *progress) request(shard line.ShardID, m *msg.Tail) {
	s := &p.shards[shard]
	m.Marks, m.Forgotten, m.Shown = s.marks, s.forgotten, m.Shown[:0]
	for _, b := range s.shown {
		m.Shown = append(m.Shown, b.tag)
	}
}

// advance takes a shard's reply. It returns the batches to show, and the reason
// for a gap if there is one.
func (p *progress) advance(shard line.ShardID, m *msg.Tailed) (show []msg.TailedBatch, gap string) {
	s := &p.shards[shard]
	gap = m.Gap
	if len(s.marks) > 0 && m.Loss.Epoch > s.lossEpoch {
		gap = gapLoss
	}
	s.marks, s.lossEpoch = m.Marks, max(s.lossEpoch, m.Loss.Epoch)
	for _, passed := range m.Passed {
		s.forget(passed)
	}
	listed := listedTags{}
	for _, b := range m.Batches {
		home, shown := s, shownBatch{tag: tagOf(b.ID), time: b.Time}
		if !b.Diverted {
			shown.from = msg.Cursor{Incarnation: m.Marks[0].Incarnation, Pos: b.Pos}
		} else if int(b.Home) < len(p.shards) {
			home = &p.shards[b.Home]
		}
		switch {
		case listed.of(home)[shown.tag]:
			continue
		case m.Jumped:
		case b.Diverted && slices.ContainsFunc(home.forgotten, func(f msg.Forgotten) bool { return f.Spans(b.Time) }):
			gap = gapUnsure // no position in a stand-in's log can show that it is new
			continue
		default:
			isNew := p.seen.add(shown.tag)
			if isNew {
				show = append(show, b)
			}
		}
		home.shown = append(home.shown, shown)
		listed.of(home)[shown.tag] = true
	}
	if len(m.Settled) > 0 {
		s.settle(m.Settled)
	}
	return show, gap
}

// listedTags has the tags in shards' lists of shown batches, which small batches make too long to search for each.
type listedTags map[*shardProgress]map[uint64]bool

func (l listedTags) of(s *shardProgress) map[uint64]bool {
	if l[s] == nil {
		l[s] = make(map[uint64]bool, len(s.shown))
		for _, b := range s.shown {
			l[s][b.tag] = true
		}
	}
	return l[s]
}

// settle forgets the batches that lie in the given prefixes, all of which the
// first one holds. From now on they are known by that one, which is in a live log.
func (s *shardProgress) settle(prefixes []msg.Cursor) {
	old := s.forgotten
	s.forgotten = nil
	for _, f := range old {
		if f.In.Within(prefixes) {
			f.In = prefixes[0]
		}
		s.forget(f)
	}
	s.shown = slices.DeleteFunc(s.shown, func(b shownBatch) bool {
		settled := b.from.Within(prefixes)
		if settled {
			s.forget(msg.Forgotten{In: prefixes[0], First: b.time, Last: b.time})
		}
		return settled
	})
}

func (s *shardProgress) forget(f msg.Forgotten) {
	i := slices.IndexFunc(s.forgotten, func(g msg.Forgotten) bool { return g.In.Incarnation == f.In.Incarnation })
	if i >= 0 {
		g := &s.forgotten[i]
		g.In.Pos, g.First, g.Last = max(g.In.Pos, f.In.Pos), min(g.First, f.First), max(g.Last, f.Last)
		return
	}
	s.forgotten = append(s.forgotten, f)
	for len(s.forgotten) > maxForgotten { // only timestamps are kept of the log that is longest gone
		i := slices.IndexFunc(s.forgotten, func(g msg.Forgotten) bool { return g.In.Incarnation != 0 })
		oldest := s.forgotten[i]
		s.forgotten, oldest.In = slices.Delete(s.forgotten, i, i+1), msg.Cursor{}
		s.forget(oldest)
	}
}

// trim holds the lists to rememberedBatches, at the expense of the longest.
func (p *progress) trim() {
	lengths := make([]int, len(p.shards))
	for i := range p.shards {
		lengths[i] = len(p.shards[i].shown)
	}
	slices.Sort(lengths)
	room, most := rememberedBatches, 0
	for i, length := range lengths {
		most = room / (len(lengths) - i)
		room -= min(length, most)
	}
	for i := range p.shards {
		for s := &p.shards[i]; len(s.shown) > most; s.shown = s.shown[1:] {
			s.forget(msg.Forgotten{In: s.shown[0].from, First: s.shown[0].time, Last: s.shown[0].time})
		}
	}
}
