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
// journal/sick-machines.md has the measurements.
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
	// A request's server is checked after firstCheck, and each time that its wait has doubled, up to lastCheck.
	// An older request has too much to lose by moving.
	firstCheck, lastCheck = 50 * time.Millisecond, time.Second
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
	// better is the server that it last lost to.
	better int
	// checking is closed when the check under way ends. It is nil if there is none.
	checking  chan struct{}
	nextCheck time.Time
}

func (s *server) avoided() bool {
	if s.passesOwed > 0 && time.Since(s.nextCheck) > forgetAfter {
		s.passesOwed = 0
	}
	return s.passesOwed > 0
}

// New returns servers of which none is avoided.
func New(servers int, probe Probe) *Servers {
	return &Servers{probe: probe, servers: make([]server, servers)}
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

// Watch checks a server while a request waits for it, until ctx ends.
// Each time that it finds the server avoided, it calls leave with a better one.
func (s *Servers) Watch(ctx context.Context, i int, leave func(better int)) {
	if len(s.servers) == 1 {
		return
	}
	for wait := firstCheck; wait <= lastCheck; wait *= 2 {
		timer := time.AfterFunc(wait, func() {
			if better, avoided := s.awaitCheck(i); avoided && ctx.Err() == nil {
				leave(better)
			}
		})
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
}

func (s *Servers) awaitCheck(i int) (better int, avoided bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own := &s.servers[i]
	s.check(i)
	if checking := own.checking; checking != nil && !own.avoided() {
		s.mu.Unlock()
		<-checking
		s.mu.Lock()
	}
	return own.better, own.avoided()
}

// check begins to compare a server with others, if that is due. The caller holds mu.
func (s *Servers) check(i int) {
	own := &s.servers[i]
	if own.checking != nil || time.Now().Before(own.nextCheck) {
		return
	}
	own.checking = make(chan struct{})
	others := s.usableAfter(i)
	go func() {
		result, better := s.race(i, others[:min(rivals, len(others))])
		s.mu.Lock()
		defer s.mu.Unlock()
		mayAvoid := len(s.servers)-len(s.usableAfter(i)) <= MostAvoided(len(s.servers))
		switch {
		case result == lost && mayAvoid:
			own.passesOwed, own.better = passesToReturn, better
		case result == keptUp:
			own.passesOwed = max(own.passesOwed-1, 0)
		}
		own.nextCheck = time.Now().Add(keepGood)
		if own.passesOwed > 0 {
			own.nextCheck = time.Now().Add(keepBad)
		}
		close(own.checking)
		own.checking = nil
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
