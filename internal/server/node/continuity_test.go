package node

import (
	"errors"
	"log/slog"
	"runtime"
	"testing"
	"time"
)

func TestContinuity(t *testing.T) {
	var monotonic, wall time.Duration
	var identityErr error
	identity := "first"
	c := &continuity{
		log:      slog.New(slog.DiscardHandler),
		elapsed:  func() (time.Duration, time.Duration) { return monotonic, wall },
		identify: func() (string, error) { return identity, identityErr },
	}
	c.check()
	after := func(what string, onMonotonic, onWall time.Duration, want uint64) {
		t.Helper()
		monotonic, wall = monotonic+onMonotonic, wall+onWall
		if got := c.count(); got != want {
			t.Fatalf("after %s: %d breaks, want %d", what, got, want)
		}
	}
	after("a pause", time.Hour, time.Hour, 0)
	for range 100 {
		after("drift", time.Minute, time.Minute+30*time.Millisecond, 0)
	}
	after("a step back", time.Second, -time.Hour, 0)
	after("a restored machine's clock is set", time.Millisecond, time.Minute, 1)
	after("the next event", time.Millisecond, time.Millisecond, 1)
	identity, identityErr = "", errors.New("too many open files")
	after("a failed reading", time.Second, time.Second, 1)
	identity, identityErr = "second", nil
	after("a restored process", time.Second, time.Second, 2)
}

func TestProcessIdentityIsSteady(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	first, err := processIdentity()
	time.Sleep(20 * time.Millisecond)
	if second, _ := processIdentity(); err != nil || first != second {
		t.Fatalf("%q, then %q: %v", first, second, err)
	}
}
