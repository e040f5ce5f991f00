// Package failover tells a client which of several equal servers to leave, because it is much slower than another.
//
// A late reply says nothing of its server: the request may be costly, or whatever is behind all the servers may be busy.
// So requests are never raced. When one is late its server is probed, and if that is late too, so are two others.
// The server is left if it loses that race by far:
//
//	  0 ms  a request goes to A
//	 50 ms  no reply yet, so A is probed
//	 75 ms  no answer to that either, so B and C are probed
//	 77 ms  B answers, in 2 ms. That allows A 4 × 2 + 50 ms
//	108 ms  A is avoided, and the request may move to B
//
// An avoided server is probed again while it is wanted, and gets no request until it keeps up.
// journal/searching/sick-machines.md has the measurements.
package failover

import (
	"context"
	"sync"
	"time"
)

const (
	// A server is far slower than another if it takes margin more than factor times as long.
	// The factor is above 3, since a probe that needs a new TLS connection takes three round trips.
	factor, margin = 4, 50 * time.Millisecond
	// A request's server is checked after firstCheck, and each time that its wait has doubled, during watchFor.
	// An older request has too much to lose by moving.
	firstCheck, watchFor = 50 * time.Millisecond, time.Second
	// A check's result is used again for so long.
	keepGood, keepBad = 50 * time.Millisecond, time.Second
	probeTimeout      = time.Second
	rivals            = 2
	// passesToReturn is how many checks in a row an avoided server must pass. One with a lossy link passes some.
	passesToReturn = 3
	// forgetAfter ends the avoidance of a server that the client has not wanted, and so has not checked.
	forgetAfter = 5 * time.Second
)

// FarSlower reports whether a delay is further beyond another than load or distance usually makes it.
func FarSlower(delay, other time.Duration) bool { return delay > allowance(other) }

func allowance(other time.Duration) time.Duration { return factor*other + margin }

// MostAvoided is how many of so many servers may be avoided for being slow, so that the rest can carry the load.
func MostAvoided(servers int) int { return min(max(1, servers/3), servers-1) }

// Probe asks a server something trivial. It returns the delay that the server says it adds to real requests.
type Probe func(ctx context.Context, server int) (delay time.Duration, err error)

// Servers is what one client knows of its servers, which it numbers from 0. It is safe for concurrent use.
type Servers struct {
	probe Probe

	mu      sync.Mutex
	servers []server
}

type server struct {
	// passesOwed is above 0 while the server is avoided.
	passesOwed int
	nextLoss   *loss
	checking   bool
	nextCheck  time.Time
}

// loss tells all the requests that wait for a server that it has lost a race.
type loss struct {
	happened chan struct{}
	better   int
}

func newLoss() *loss { return &loss{happened: make(chan struct{})} }

func (s *server) avoided() bool {
	if s.passesOwed > 0 && time.Since(s.nextCheck) > forgetAfter {
		s.passesOwed = 0
	}
	return s.passesOwed > 0
}

// New returns servers of which none is avoided.
func New(servers int, probe Probe) *Servers {
	s := &Servers{probe: probe, servers: make([]server, servers)}
	for i := range s.servers {
		s.servers[i].nextLoss = newLoss()
	}
	return s
}

// Avoided reports whether a server that the caller would like to use is too slow.
func (s *Servers) Avoided(i int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	avoided := s.servers[i].avoided()
	if avoided {
		s.check(i)
	}
	return avoided
}

// Watch checks a server while a request waits for it, until ctx ends. If the server
// loses a race in the request's first second, leave is called with a better one.
func (s *Servers) Watch(ctx context.Context, i int, leave func(better int)) {
	if len(s.servers) == 1 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	go s.watch(ctx, i, s.servers[i].nextLoss, leave)
}

func (s *Servers) watch(ctx context.Context, i int, loss *loss, leave func(better int)) {
	began := time.Now()
	for wait := firstCheck; ; wait *= 2 {
		select {
		case <-ctx.Done():
			return
		case <-loss.happened:
			leave(loss.better)
			return
		case <-time.After(min(wait, watchFor) - time.Since(began)):
		}
		if wait >= watchFor {
			return
		}
		s.mu.Lock()
		s.check(i)
		s.mu.Unlock()
	}
}

// check begins to compare a server with others, if that is due. The caller holds mu.
func (s *Servers) check(i int) {
	own := &s.servers[i]
	if own.checking || time.Now().Before(own.nextCheck) {
		return
	}
	own.checking = true
	others := s.usableAfter(i)
	go func() {
		result, better := s.race(i, others[:min(rivals, len(others))])
		s.mu.Lock()
		defer s.mu.Unlock()
		mayAvoid := len(s.servers)-len(s.usableAfter(i)) <= MostAvoided(len(s.servers))
		switch {
		case result == lost && mayAvoid:
			own.nextLoss.better = better
			close(own.nextLoss.happened)
			own.passesOwed, own.nextLoss = passesToReturn, newLoss()
		case result == keptUp:
			own.passesOwed = max(own.passesOwed-1, 0)
		}
		own.nextCheck = time.Now().Add(keepGood)
		if own.passesOwed > 0 {
			own.nextCheck = time.Now().Add(keepBad)
		}
		own.checking = false
	}()
}

// usableAfter lists the other servers that are not avoided. The caller holds mu.
func (s *Servers) usableAfter(i int) (usable []int) {
	for n := 1; n < len(s.servers); n++ {
		if other := (i + n) % len(s.servers); !s.servers[other].avoided() {
			usable = append(usable, other)
		}
	}
	return usable
}
