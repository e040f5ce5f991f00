package serve

import (
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/shardmap"
	"github.com/shardlight/shardlight/internal/store"
	"github.com/shardlight/shardlight/internal/wire"
)

// sessionID names one search's dealings with one replica.
type sessionID struct {
	conn   *wire.Conn
	search uint64
	shard  line.ShardID
}

// session is what a search's rounds on one replica can share. The snapshot was
// taken after the search began, so it serves any later round as well.
type session struct {
	snapshot *store.Snapshot
	unproven bool
	doubt    shardmap.Doubt
	scan     *openScan // or nil
	noAhead  bool      // one has given up
	worked   time.Duration
	// park is set by a job that expects another round.
	park bool
	age  int // sweeps since it was parked
}

func (s *session) closeScan() {
	if s.scan != nil {
		s.scan.Close()
		s.scan = nil
	}
}

func (s *session) close() {
	s.closeScan()
	s.snapshot.Release()
}

const (
	// A parked session lasts between one and two sweeps.
	sweepEvery = time.Second
	// A snapshot only delays the freeing of what it holds, while an open scan
	// has decoded blocks of its own.
	maxParked      = 4096
	maxParkedScans = 64
)

// parking holds sessions between rounds. Its timer runs only while it has some.
type parking struct {
	mu       sync.Mutex
	sessions map[sessionID]*session
	scans    int
	timer    *time.Timer
	closed   bool
}

func (p *parking) take(id sessionID) *session {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.sessions[id]
	if s != nil {
		p.remove(id, s)
	}
	return s
}

func (p *parking) remove(id sessionID, s *session) {
	delete(p.sessions, id)
	if s.scan != nil {
		p.scans--
	}
}

func (p *parking) put(id sessionID, s *session) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || len(p.sessions) == maxParked || p.sessions[id] != nil {
		s.close()
		return
	}
	if p.scans == maxParkedScans {
		s.closeScan()
	} else if s.scan != nil {
		p.scans++
	}
	if p.sessions == nil {
		p.sessions = map[sessionID]*session{}
	}
	p.sessions[id], s.age = s, 0
	if p.timer == nil {
		p.timer = time.AfterFunc(sweepEvery, p.sweep)
	}
}

func (p *parking) sweep() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, s := range p.sessions {
		if s.age++; s.age > 1 || p.closed {
			p.remove(id, s)
			s.close()
		}
	}
	if p.timer != nil && len(p.sessions) > 0 {
		p.timer.Reset(sweepEvery)
	} else if p.timer != nil {
		p.timer.Stop()
		p.timer = nil
	}
}

func (p *parking) close() {
	p.mu.Lock()
	p.closed = true
	p.mu.Unlock()
	p.sweep()
}
