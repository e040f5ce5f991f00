package ship

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

// rotateInSteps logs and rotates as logrotate would, and calls step after each
// system call. It sets the times of modification, which would otherwise tie.
func (r *rig) rotateInSteps(random *rand.Rand, copyTruncate bool, beforeBirth, step func()) {
	start := time.Now()
	for generation := range 25 {
		stamp := func(name string) {
			r.must(os.Chtimes(r.path(name), time.Time{}, start.Add(time.Duration(generation+1)*time.Hour)))
			step()
		}
		write := func(name, text string) { r.appendText(name, text); step() }
		create := func(name string) { beforeBirth(); write(name, "") }
		for range random.IntN(4) {
			r.log("app.log", fmt.Sprint(len(r.written)))
			step()
		}
		rotated := fmt.Sprint("app.log-", 20270101+generation)
		if copyTruncate {
			create(rotated)
			write(rotated, string(r.read("app.log")))
			stamp(rotated)
			r.truncate("app.log")
			step()
		} else {
			stamp("app.log")
			r.rename("app.log", rotated)
			step()
			create("app.log")
		}
		if random.IntN(2) == 0 {
			packed := string(gzipped(r.read(rotated)))
			cut := random.IntN(len(packed))
			create(rotated + ".gz")
			write(rotated+".gz", packed[:cut])
			write(rotated+".gz", packed[cut:])
			stamp(rotated + ".gz")
			r.reserveInode(rotated)
			r.remove(rotated)
			step()
		}
	}
}

// The other tests rotate between a shipper's steps. Here rotation falls between
// its system calls, at places that the seed picks. Files are born either each
// at its own time, or all within one tick of the file system's clock.
func TestRotationRacesTheScan(t *testing.T) {
	t.Parallel()
	for seed := range seeds(race.Trials(200)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			r := newRig(t, "*.log")
			beforeBirth, birth := func() {}, func(*os.File) int64 { return 1 }
			if seed%4 < 2 {
				beforeBirth, birth = r.clock(), birthOf
			}
			next, stop := iter.Pull(func(yield func(int) bool) {
				going := true
				r.rotateInSteps(rand.New(rand.NewPCG(seed, 3)), seed%2 == 0, beforeBirth, func() { going = going && yield(0) })
			})
			defer stop()
			rotating, rarity := false, []int{3, 10, 40, 150}[random.IntN(4)]
			r.prepare = func(t *tracker) {
				t.descriptors.birth = birth
				t.descriptors.pause = func() {
					if random.IntN(rarity) == 0 {
						for steps := 1 + random.IntN(1+random.IntN(12)); rotating && steps > 0; steps-- {
							_, rotating = next()
						}
					}
				}
			}
			r.log("app.log", "first")
			if seed%16 == 2 { // A file that has rested is trusted by its time of change.
				time.Sleep(clockGrain + clockGrain/10)
			}
			p := r.start()
			p.poll()
			tick()
			for rotating = true; rotating; p.poll() {
				if random.IntN(3) == 0 {
					p.s.tracker.close()
					p = r.start()
				}
			}
			p.s.tracker.close()
			p = r.start()
			p.poll()
			r.sendOutbox()
			if got := r.store.Messages(); !slices.Equal(got, r.written) {
				t.Fatalf("%d lines were written, and these stored: %v\nnotices: %q", len(r.written), got, r.notices)
			}
		})
	}
}
