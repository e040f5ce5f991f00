package sim

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

var (
	seeds = race.TrialsFlag[uint64]("seeds", 80, "how many histories to run")
	first = flag.Uint64("first", 0, "the first seed")
	trace = flag.Bool("trace-events", false, "print every message, fault and answer")
)

// outcome is what became of one seed.
type outcome struct {
	Seed            uint64
	Violation       string
	Digest          uint64
	Faults, Answers int
	Acks            int
	Lived           time.Duration
	Paths           map[string]bool
}

// bubble is the test that simulate is running.
var bubble *testing.T

// simulate runs f in a bubble, where it can run histories one after another.
func simulate(t *testing.T, f func()) {
	// One processor makes the search server start one worker, and is the quickest.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(300))
	synctest.Test(t, func(t *testing.T) {
		bubble = t
		// A bubble starts in 2000, and package fanout counts from the real start.
		time.Sleep(150 * 365 * 24 * time.Hour)
		f()
	})
}

// checkSeed runs a seed's history. Sums take the place of most searches and change every later draw, so a seed that has them runs without them too.
func checkSeed(t *testing.T, seed uint64) {
	t.Helper()
	runSeed(seed).check(t)
	if hasSums(seed) && !*alwaysSums {
		runHistory(seed, false).check(t)
	}
}

func runSeed(seed uint64) outcome { return runHistory(seed, hasSums(seed)) }

func runHistory(seed uint64, sums bool) outcome {
	finished := false
	defer func() {
		if !finished {
			fmt.Fprintf(os.Stderr, "seed %d panicked\n", seed)
		}
	}()
	w := newWorldWith(seed, nil, sums)
	w.live()
	w.close()
	finished = true
	return outcome{seed, w.violation, w.digest, w.faults, w.answers, len(w.acks), w.now, w.paths}
}

func (o outcome) check(t *testing.T) {
	t.Helper()
	if o.Violation != "" {
		t.Errorf("seed %d: %s\nreplay: go test ./internal/testing/sim -run TestSeeds -first %d -seeds 1 -trace-events", o.Seed, o.Violation, o.Seed)
	}
}

func TestSeeds(t *testing.T) {
	simulate(t, func() {
		for i := range seeds() {
			checkSeed(t, *first+i)
		}
	})
}

func TestASeedReplaysExactly(t *testing.T) {
	replay := func(seed uint64, times int) {
		want := runSeed(seed).Digest
		for range times {
			if runSeed(seed).Digest != want {
				t.Errorf("seed %d gave two histories: real code may depend on map order, a global source of randomness or a race", seed)
				return
			}
		}
	}
	simulate(t, func() {
		for i := range max(seeds()/10, 1) {
			replay(*first+i, 1)
		}
		// In 327 and 2050, a clock request and a search share a connection and an instant.
		for _, seed := range []uint64{327, 2050, 3605} {
			replay(seed, 5)
		}
	})
}
