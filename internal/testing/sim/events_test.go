package sim

import (
	"cmp"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/testing/agenda"
)

// schedule is the fake clock, and what is due to happen by it.
type schedule struct {
	start  time.Time // on the bubble's clock
	now    time.Duration
	events agenda.Agenda
	timer  *time.Timer
	// digest sums up the history, to show that a replay is exact.
	digest  uint64
	stopped bool

	mu     sync.Mutex
	posted []posting
	wake   chan struct{}
}

// posting is something that a goroutine of the real code has done.
type posting struct {
	order, tie int
	run        func()
}

func newSchedule() *schedule {
	return &schedule{start: time.Now(), timer: time.NewTimer(time.Hour), wake: make(chan struct{}, 1)}
}

func (s *schedule) after(d time.Duration, run func()) {
	s.events.Add(s.now+max(d, 0), run)
}

// post is the only way in for other goroutines. What they post at one instant
// runs sorted by order, whichever of them came first.
func (s *schedule) post(order int, run func()) { s.postTied(order, 0, run) }

// postTied is post for goroutines that share an order. Each must give its own tie.
func (s *schedule) postTied(order, tie int, run func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.posted = append(s.posted, posting{order, tie, run})
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// collect waits for the other goroutines to block, and runs what they posted.
func (s *schedule) collect() {
	synctest.Wait()
	select {
	case <-s.wake:
	default:
	}
	s.mu.Lock()
	posted := s.posted
	s.posted = nil
	s.mu.Unlock()
	slices.SortStableFunc(posted, func(a, b posting) int { return cmp.Or(a.order-b.order, a.tie-b.tie) })
	for _, p := range posted {
		p.run()
	}
}

func (s *schedule) mix(n uint64) { s.digest = (s.digest ^ n) * 0x100000001b3 }

// runUntil runs events until done, and reports whether that came within limit.
// It asks done every so often, since asking may be costly.
func (s *schedule) runUntil(limit time.Duration, done func() bool) bool {
	const every = 50 * time.Millisecond
	for end := s.now + limit; !s.stopped && !done(); s.run(every) {
		if s.now >= end {
			return false
		}
	}
	return true
}

func (s *schedule) run(d time.Duration) {
	for end := s.now + d; !s.stopped; {
		if len(s.wake) > 0 {
			s.collect()
			continue
		}
		next := end
		if s.events.Len() > 0 {
			next = min(next, s.events.Next())
		}
		switch {
		case next > s.now:
			s.sleep(next - s.now)
		case s.events.Len() > 0 && s.events.Next() <= s.now:
			s.mix(uint64(s.now))
			_, run := s.events.Take()
			run()
		default:
			return
		}
	}
}

// sleep moves the bubble's clock on by d, or until another goroutine posts.
func (s *schedule) sleep(d time.Duration) {
	s.timer.Reset(d)
	select {
	case <-s.timer.C:
	case <-s.wake:
	}
	s.now = time.Since(s.start)
	s.collect()
}

// site is a machine: a node, a gateway or control.
type site struct {
	name  string
	index int
	*process
	// skew is how far its wall clock is ahead.
	skew time.Duration
}

// process is one run of a site's program. Its events wait while it is paused,
// and never happen once it is dead.
type process struct {
	w            *world
	site         *site
	dead, paused bool
	held         []func()
	accept       acceptor // nil if it listens on no port
}

func (s *site) launch(w *world) *process {
	s.process = &process{w: w, site: s}
	w.tracef("%s starts", s.name)
	return s.process
}

func (s *site) running() bool { return s.process != nil && !s.dead }

func (p *process) after(d time.Duration, run func()) { p.w.after(d, func() { p.do(run) }) }

func (p *process) do(run func()) {
	switch {
	case p.dead:
	case p.paused:
		p.held = append(p.held, run)
	default:
		run()
	}
}

func (p *process) every(d time.Duration, run func()) {
	p.after(d, func() {
		run()
		p.every(d, run)
	})
}

func (p *process) resume() {
	held := p.held
	p.paused, p.held = false, nil
	for _, run := range held {
		p.do(run)
	}
}

// die ends the process. A machine that still has power closes its connections.
func (p *process) die(powered bool) {
	if powered {
		for _, e := range p.w.ends {
			if e.owner == p {
				e.hangUp()
			}
		}
	}
	p.dead = true
	p.w.tracef("%s dies", p.site.name)
}
