package explore

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/msg"
)

const (
	// rememberFor is how far back, in a shard's arrivals, a tail lists the
	// batches that it showed. Replicas pull from each other at least twice as often.
	rememberFor = 8 * time.Second
	// rememberedBatches bounds those lists together, and so the cursor, to about 100 KB.
	rememberedBatches = 8192

	gapUnsure    = "the tail changed replicas, and left out lines that it may have shown already"
	gapLateStart = "the shard could not be reached when the tail began"
)

// tagOf shortens a batch's ID to 49 bits, which take 7 bytes in a cursor. A new
// batch has under one chance in 10^10 of being taken for one that was shown.
func tagOf(id line.BatchID) uint64 { return xxh3.Hash(id[:]) >> 15 }

// isNewer reports whether either clock puts a after b.
func isNewer(a, b msg.Age) bool { return b == msg.Age{} || a.Arrival > b.Arrival || a.Time > b.Time }

// newer returns the later reading of each clock. The zero Age is before all others.
func newer(a, b msg.Age) msg.Age {
	switch (msg.Age{}) {
	case a:
		return b
	case b:
		return a
	}
	return msg.Age{Arrival: max(a.Arrival, b.Arrival), Time: max(a.Time, b.Time)}
}

// progress is how far a tail has come. It has no I/O and no clock.
type progress struct {
	shards []shardProgress
}

type shardProgress struct {
	marks []msg.Cursor // none until the shard has first answered
	// shown lists the latest batches that were shown and have their home here,
	// wherever they were read, oldest first.
	shown []shownBatch
	// forgotten is the newest Age of the batches dropped from shown.
	forgotten msg.Age
	// elsewhere is the newest Arrival among the batches that came from another
	// log than the one now read. Only those can turn up again in this one.
	elsewhere int64
}

type shownBatch struct {
	tag uint64
	age msg.Age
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
	if len(s.marks) > 0 && s.marks[0].Incarnation != m.Marks[0].Incarnation {
		s.elsewhere = max(s.elsewhere, s.forgotten.Arrival)
		for _, b := range s.shown {
			s.elsewhere = max(s.elsewhere, b.age.Arrival)
		}
	}
	s.marks, s.forgotten, gap = m.Marks, newer(s.forgotten, m.Passed), m.Gap

	for _, b := range m.Batches {
		home, tag := s, tagOf(b.ID)
		if b.Diverted && int(b.Home) < len(p.shards) {
			home = &p.shards[b.Home]
		}
		if slices.ContainsFunc(home.shown, func(shown shownBatch) bool { return shown.tag == tag }) {
			continue
		}
		if !m.Jumped {
			if home.mayHaveShown(&b) {
				gap = gapUnsure
				continue
			}
			show = append(show, b)
		}
		if home.shown = append(home.shown, shownBatch{tag, b.Age}); home != s {
			home.elsewhere = max(home.elsewhere, b.Age.Arrival)
		}
	}
	// While the shard is behind, its other marks stand still, so all is worth keeping.
	if !m.More && m.Arrival != 0 {
		for len(s.shown) > 0 && s.shown[0].age.Arrival < m.Arrival-rememberFor.Milliseconds() {
			s.forgetOldest()
		}
	}
	return show, gap
}

// mayHaveShown judges a batch that is not in shown.
func (s *shardProgress) mayHaveShown(b *msg.TailedBatch) bool {
	if b.Diverted {
		// It may be a retry, which has its own Arrival.
		return s.forgotten != msg.Age{} && b.Age.Time <= s.forgotten.Time
	}
	return b.Age.Arrival <= s.elsewhere && !isNewer(b.Age, s.forgotten)
}

func (s *shardProgress) forgetOldest() {
	s.forgotten, s.shown = newer(s.forgotten, s.shown[0].age), s.shown[1:]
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
		for s := &p.shards[i]; len(s.shown) > most; {
			s.forgetOldest()
		}
	}
}
