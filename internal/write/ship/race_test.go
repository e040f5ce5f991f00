package ship

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/race"
)

func nap() { time.Sleep(rand.N(1 + rand.N(1500*time.Microsecond))) }

// rotateQuickly logs and rotates as logrotate would, but within the time of one
// scan. It sets the times of modification, which would otherwise tie.
func (r *rig) rotateQuickly(copyTruncate bool) {
	start := time.Now()
	for generation := range 25 {
		stamp := func(name string) {
			r.must(os.Chtimes(r.path(name), time.Time{}, start.Add(time.Duration(generation+1)*time.Hour)))
		}
		for range rand.IntN(4) {
			r.log("app.log", fmt.Sprint(len(r.written)))
			nap()
		}
		rotated := fmt.Sprint("app.log-", 20270101+generation)
		if copyTruncate {
			r.appendText(rotated, "")
			nap()
			r.appendText(rotated, string(r.read("app.log")))
			stamp(rotated)
			nap()
			r.truncate("app.log")
		} else {
			stamp("app.log")
			r.rename("app.log", rotated)
			nap()
			r.appendText("app.log", "")
		}
		if rand.IntN(2) == 0 {
			packed := string(gzipped(r.read(rotated)))
			cut := rand.IntN(len(packed))
			r.appendText(rotated+".gz", packed[:cut])
			nap()
			r.appendText(rotated+".gz", packed[cut:])
			stamp(rotated + ".gz")
			r.remove(rotated)
		}
	}
}

// The other tests rotate between a shipper's steps. Here rotation falls between
// its system calls.
func TestRotationRacesTheScan(t *testing.T) {
	for run := range race.Trials(200) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "*.log")
			r.log("app.log", "first")
			p := r.start()
			p.poll()
			tick()
			done := make(chan struct{}, 1)
			go func() {
				defer signal(done)
				r.rotateQuickly(run%2 == 0)
			}()
			for len(done) == 0 {
				if rand.IntN(3) == 0 {
					p.s.tracker.close()
					p = r.start()
				}
				p.scan()
				nap()
				p.readAll()
				p.must(p.s.batch.commit())
			}
			r.ship()
			if got := r.store.Messages(); !slices.Equal(got, r.written) {
				t.Fatalf("%d lines were written, and these stored: %v", len(r.written), got)
			}
		})
	}
}
