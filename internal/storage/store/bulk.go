package store

import (
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

// A line is usually built twice: into a small segment, so that searches need not scan
// much, and later into a large one. In a bulk load that nobody is searching, the small
// one would be merged away unread. So full tables stay in memory, where they can still
// be searched, until they make a pile that is sealed as one large segment.
//
// A search, a pause or a slower table ends the pile. journal/ingest-cpu.md has the gain.
const (
	// quickFill is the longest that a table of a bulk load takes to fill. A threefold burst takes twice that.
	quickFill = 5 * time.Second
	// A load has paused if nothing was appended in two reviews running.
	reviewPileEvery = 250 * time.Millisecond
	// unsearchedFor is how long ago a search must last have covered any of the node's tables.
	unsearchedFor = 30 * time.Second
	// maxPileBytes is about what the tables of a full segment hold, with their batches.
	maxPileBytes = 352 << 20
)

// pile is neighbouring frozen tables that are sealed together. It is under the store's mu.
type pile struct {
	lines, bytes, textBytes int64
	minArrival, maxArrival  int64
}

// bulkLoad is a store's part in a bulk load. It is under the store's mu.
type bulkLoad struct {
	// share is the memory that Shared has promised to the store's piles, or 0 if there is no load.
	share int64
	// open is the pile that the next table may join, or nil.
	open  *pile
	timer *time.Timer
}

// heldBytes is the memory of a table, with its spare room and its batches.
func (t *table) heldBytes() int64 { return t.source.Info().Bytes*9/8 + t.payloadBytes }

// hasRoom reports whether a table can join the pile, and the pile then make one segment.
func (p *pile) hasRoom(t *table, maxSpan int64) bool {
	info := t.source.Info()
	span := max(p.maxArrival, info.MaxArrival) - min(p.minArrival, t.minArrival)
	return p.lines+info.Lines <= segment.MaxLines && p.textBytes+info.TextBytes <= segment.MaxTextBytes &&
		p.bytes+t.heldBytes() <= maxPileBytes && span <= maxSpan
}

func (p *pile) add(t *table) {
	info := t.source.Info()
	p.lines, p.bytes, p.textBytes = p.lines+info.Lines, p.bytes+t.heldBytes(), p.textBytes+info.TextBytes
	p.minArrival, p.maxArrival = min(p.minArrival, t.minArrival), max(p.maxArrival, info.MaxArrival)
	t.pile = p
}

// pileUp puts the active table, which is about to be frozen, on a pile if a bulk load is under way. The caller holds mu.
func (s *Store) pileUp(full bool) {
	t, memory := &s.active, &s.shared.piles
	bytes := t.heldBytes()
	continues := full && memory.limit > 0 && time.Since(t.began) < quickFill && !s.shared.tablesSearched.within(unsearchedFor)
	if continues && s.load.share == 0 {
		s.beginLoad(min(int64((mergeGain+1)*float64(bytes)/s.freezeAt), maxPileBytes))
	}
	if s.load.open != nil && !s.load.open.hasRoom(t, s.maxArrivalSpan()) {
		s.load.open = nil
	}
	joins := s.load.share > 0 && (continues || s.load.open != nil) && memory.take(bytes)
	if joins {
		if s.load.open == nil {
			s.load.open = &pile{minArrival: t.minArrival, maxArrival: t.source.Info().MaxArrival}
		}
		s.load.open.add(t)
	}
	switch {
	case !joins || !continues:
		s.endLoad()
	case s.load.open.bytes+bytes/2 > s.load.share || !s.load.open.hasRoom(t, s.maxArrivalSpan()):
		s.load.open = nil // There is no room for another such table.
	}
}

// beginLoad starts a bulk load, if Shared has that much memory for it. The caller holds mu.
func (s *Store) beginLoad(share int64) {
	if s.closing || !s.shared.piles.promise(share) {
		return
	}
	s.load.share = share
	if s.shared.manual {
		return
	}
	var timer *time.Timer
	end, idleReviews := s.active.last(), 0
	timer = time.AfterFunc(reviewPileEvery, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.load.timer != timer {
			return
		}
		idleReviews++
		if s.active.last() != end || s.outrunsSealing() {
			end, idleReviews = s.active.last(), 0
		}
		slow := len(s.active.batches) > 0 && time.Since(s.active.began) > quickFill
		if idleReviews == 2 || slow || s.shared.tablesSearched.within(unsearchedFor) {
			s.endLoad()
			return
		}
		timer.Reset(reviewPileEvery)
	})
	s.load.timer = timer
}

// endLoad lets the open pile be sealed, if there is one. The caller holds mu.
func (s *Store) endLoad() {
	if s.load.share == 0 {
		return
	}
	if s.load.timer != nil {
		s.load.timer.Stop()
	}
	s.shared.piles.withdraw(s.load.share)
	s.load = bulkLoad{}
	s.start(&s.sealing)
}

// outrunsSealing reports whether a bulk load must wait for memory. The caller holds mu.
func (s *Store) outrunsSealing() bool { return s.load.share > 0 && s.shared.piles.crowded() }

// nextToSeal returns the oldest frozen table and the rest of its pile, unless that is still open. The caller holds mu.
func (s *Store) nextToSeal() []table {
	frozen := s.view.frozen
	switch {
	case len(frozen) == 0:
		return nil
	case frozen[0].pile == nil:
		return frozen[:1]
	case frozen[0].pile == s.load.open:
		return nil
	}
	end := slices.IndexFunc(frozen, func(t table) bool { return t.pile != frozen[0].pile })
	if end < 0 {
		return frozen
	}
	return frozen[:end]
}

// sealSlots returns what limits the next sealing. A pile takes seconds, for which no single table should wait. The caller holds mu.
func (s *Store) sealSlots() chan struct{} {
	if s.view != nil && len(s.nextToSeal()) > 1 {
		return s.shared.pileSlots
	}
	return s.shared.sealSlots
}

// queued returns how many frozen tables are on no pile. The others have memory set aside for them.
func (v *view) queued() (tables int) {
	for i := range v.frozen {
		if v.frozen[i].pile == nil {
			tables++
		}
	}
	return tables
}

// piledBytes returns the memory of those tables that are on piles.
func piledBytes(tables []table) (bytes int64) {
	for i := range tables {
		if tables[i].pile != nil {
			bytes += tables[i].heldBytes()
		}
	}
	return bytes
}
