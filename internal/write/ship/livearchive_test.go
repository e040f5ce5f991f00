package ship

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestALogThatIsWrittenCompressedMayBeRotated(t *testing.T) {
	t.Parallel()
	for _, generation := range []string{"app.log.%d.gz", "app.log.gz.%d"} {
		for how, rotate := range map[string]func(r *rig, to string){
			"renamed":              func(r *rig, to string) { r.rename("app.log.gz", to) },
			"copied and truncated": func(r *rig, to string) { r.copy("app.log.gz", to); r.truncate("app.log.gz") },
		} {
			t.Run(generation+" "+how, func(t *testing.T) {
				t.Parallel()
				runningOrStopped(t, "app.log.gz", func(r *rig, poll func()) {
					log := func(message string) {
						r.appendText("app.log.gz", string(gzipped([]byte(tied(message)))))
						r.written = append(r.written, message)
						tick()
					}
					log("read")
					poll()
					log("unread")
					rotate(r, fmt.Sprintf(generation, 2))
					log("never seen under the log's name")
					rotate(r, fmt.Sprintf(generation, 1))
					log("new")
				})
			})
		}
	}
}

func TestAFinishedArchiveHasNoGenerations(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "*.log.gz", func(r *rig, poll func()) {
		r.log("app.log", "asked for")
		r.gzip("app.log")
		poll()
		for _, name := range []string{"app.log.1", "other.log.1"} {
			r.appendText(name, tied("not asked for"))
			r.gzip(name)
			poll()
		}
	})
}

func TestArchivesWithTheSameTextAreEachSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.gz")
	p := r.start()
	for _, message := range numbers(2) {
		for _, name := range []string{"svc.gz", "svc-1.gz", "svc-20270105.gz"} {
			r.appendText(name, string(gzipped([]byte(tied(message)))))
			r.written = append(r.written, message)
			tick()
			p.rest()
		}
	}
	r.sendOutbox()
	r.checkInAnyOrder()
}

// As TestRandomHistories, for a log that is written compressed.
func TestRandomHistoriesOfACompressedLog(t *testing.T) {
	t.Parallel()
	for seed := range seeds(histories()) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 7))
			either := func() bool { return random.IntN(2) == 0 }
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			stem, suffix := pick("app.log", "svc-1", "events-2027-01-05.json"), pick(".gz", ".zst")
			pattern := pick(stem+suffix, "*"+stem[len(stem)-2:]+suffix, "*")
			h := &history{rig: newRig(t, pattern), random: random, name: stem + suffix, copyTruncate: either(), keepsTimes: either(), renew: func() {}}
			h.crashLoop = !h.copyTruncate && either()
			h.add = func(message string) {
				h.appendText(h.name, string(compressors[suffix]([]byte(tied(message)))))
				h.written = append(h.written, message)
			}
			naming, first := pick(stem+".%d"+suffix, h.name+".%d", stem+"-%d"+suffix), 0
			if strings.Contains(naming, "-%d") {
				first = 20270200
			}
			h.nameOf = func(n int) string { return fmt.Sprintf(naming, first+n) }
			quickTick := h.clock()
			h.appendText(h.name, "")
			if either() {
				h.add("first")
			}
			h.p = h.start()
			h.p.poll()
			tick()
			for range 5 {
				quickTick()
				h.write()
				quickTick()
				h.rotate()
			}
			h.p.rest()
			h.sendOutbox()
			h.ship()
			if got, want := slices.Sorted(slices.Values(h.store.Messages())), slices.Sorted(slices.Values(h.written)); !slices.Equal(got, want) {
				t.Fatalf("stored %d lines of %d: pattern %s, copying %t, keeping times %t: %s\nnotices: %q", len(got), len(want), pattern, h.copyTruncate, h.keepsTimes, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}
