package ship

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestAYoungerNamedLogWithItsNeighboursTextIsSent(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"worker", "worker-1"}, {"worker", "worker.2"}, {"worker.log", "worker.log.1"}, {"worker.log", "worker-1.log"}} {
		for _, same := range []string{"same\n", tied("same")} {
			t.Run(names[1]+" "+same, func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "worker*")
				r.config.Join = false
				p := r.start()
				for _, name := range names {
					r.appendText(name, name+"\n")
					tick()
				}
				p.rest()
				for _, name := range names {
					tick()
					r.truncate(name)
					r.appendText(name, same)
				}
				p.rest()
				r.sendOutbox()
				r.written = append(slices.Clone(names), "same", "same")
				r.checkInAnyOrder()
				if !r.noticed("sending all of it") {
					t.Errorf("no word of a possible repeat in %q", r.notices)
				}
			})
		}
	}
}

func TestTwinsThatAreRewrittenBetweenRunsAreBothSent(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	r := newRig(t, "worker*")
	names := []string{"worker", "worker-1"}
	for _, name := range names {
		r.logUntimed(name, name)
		tick()
	}
	r.ship()
	for _, name := range names {
		tick()
		r.truncate(name)
		r.logUntimed(name, "same")
	}
	r.failsOnce(true)
	r.checkInAnyOrder()
}

// Jobs rewrite numbered logs with texts that their neighbours have, or had. Every line must be stored once.
func TestRandomHistoriesOfTwins(t *testing.T) {
	t.Parallel()
	for seed := range seeds(histories()) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 6))
			h := &history{rig: newRig(t, "worker*"), random: random}
			h.config.Join = false
			names := [][]string{{"worker", "worker-1", "worker-2"}, {"worker", "worker.1", "worker_31337"}, {"worker.log", "worker-1.log", "worker_2.log"}}[random.IntN(3)]
			tick, deletes, last := h.clock(), random.IntN(2) == 0, map[string]int{}
			h.p = h.start()
			for round := range 5 {
				stopped := random.IntN(2) == 0
				for _, i := range random.Perm(len(names)) {
					name := names[i]
					if round > 0 && random.IntN(4) == 0 {
						continue
					}
					tick()
					if round > 0 && deletes {
						h.reserveInode(name)
						h.remove(name)
					} else if round > 0 {
						h.truncate(name)
					}
					// A file that is refilled with its own text counts as unchanged.
					last[name] = (last[name] + 1 + random.IntN(2)) % 3
					for n := range 1 + random.IntN(2) {
						message := fmt.Sprint("text ", last[name], " line ", n)
						h.note("%s: %s", name, message)
						h.appendText(name, message+"\n")
						h.written = append(h.written, message)
					}
					if !stopped && random.IntN(3) == 0 {
						h.note("POLL")
						h.p.poll()
					}
				}
				if stopped {
					h.note("KILL")
					h.kill()
				}
				h.note("REST")
				h.p.rest()
			}
			h.sendOutbox()
			if got := h.store.Messages(); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(h.written))) {
				t.Fatalf("stored %d lines of %d: deletes %t: %s\nnotices: %q", len(got), len(h.written), deletes, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}

// This is logrotate with "extension", "copytruncate" and "delaycompress".
func TestANumberedGenerationThatWasCompressedLeavesItsNameToTheNext(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app*")
	r.logUntimed("app.1.log", "first")
	tick()
	r.logUntimed("app.log", "second")
	p := r.resting()
	r.gzip("app.1.log")
	r.rename("app.1.log.gz", "app.2.log.gz")
	r.copy("app.log", "app.1.log")
	r.truncate("app.log")
	p.storesEachLineOnce()
}
