package ship

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// elapse lets the shipper believe that its files have been silent for longer.
func (p *stepper) elapse(d time.Duration) {
	for _, f := range p.s.tracker.files {
		f.lastData = f.lastData.Add(-d)
	}
}

// rest polls until nothing is left to wait for. No rotation may be under way.
func (p *stepper) rest() {
	p.s.tracker.patience = 0
	for range 4 {
		p.poll()
		p.elapse(deletedGrace)
	}
	p.s.tracker.patience = time.Hour
}

// A program says the same in every generation, while a shipper that is seldom
// restarted still holds the deleted ones open. Every line must be stored once.
func TestRandomCrashLoops(t *testing.T) {
	t.Parallel()
	randomCrashLoops(t, "create")
}

// The same, under logrotate's renamecopy.
func TestRandomCrashLoopsThatAreRenamedAndCopied(t *testing.T) {
	t.Parallel()
	randomCrashLoops(t, "renamecopy")
}

// The same, if the program makes each new log.
func TestRandomCrashLoopsThatMakeTheirOwnLogs(t *testing.T) {
	t.Parallel()
	randomCrashLoops(t, "nocreate")
}

func randomCrashLoops(t *testing.T, directive string) {
	copies := directive == "renamecopy"
	for seed := range seeds(2 * histories()) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 5))
			either := func() bool { return random.IntN(2) == 0 }
			pattern := []string{"app.log", "app.log*"}[random.IntN(2)]
			h := &history{rig: newRig(t, pattern), random: random}
			h.config.Join = false
			timed, varies, shifts, keepsTimes, delay, kills := either(), either(), either(), either(), either(), random.IntN(3) == 0
			rarity, tick := []int{2, 6, 20}[random.IntN(3)], h.clock()
			step := func(format string, args ...any) {
				h.note(format, args...)
				tick()
				if random.IntN(rarity) > 0 {
					return
				}
				if kills && random.IntN(4) == 0 {
					h.note("KILL")
					h.kill()
				}
				wait := time.Duration(random.IntN(3)*random.IntN(3)) * 3 * time.Second
				h.note("POLL+%s", wait)
				h.p.poll()
				h.p.elapse(wait)
			}
			crash := func() {
				lines := 2
				if varies {
					lines = 1 + random.IntN(3)
				}
				for n := range lines {
					if message := fmt.Sprint("crash ", n); timed {
						h.log("app.log", message)
					} else {
						h.appendText("app.log", message+"\n")
						h.written = append(h.written, message)
					}
				}
				step("write %d", lines)
			}
			compress := func() {
				name := h.rotated[len(h.rotated)-1]
				info, err := os.Stat(h.path(name))
				h.must(err)
				h.appendText(name+".gz", string(gzipped(h.read(name))))
				if keepsTimes {
					h.must(os.Chtimes(h.path(name+".gz"), time.Time{}, info.ModTime()))
				}
				step("gzip %s", name)
				h.remove(name)
				h.rotated[len(h.rotated)-1] += ".gz"
				step("remove")
			}
			h.p = h.start()
			if directive == "create" || seed%2 == 0 { // Otherwise the first generation is older than the request for its log.
				h.p.poll()
			}
			tick()
			crash()
			h.p.poll()
			for n := range 2 + random.IntN(4) {
				if delay && n > 0 {
					compress()
				}
				to := fmt.Sprint("app.log-", 20270101+n)
				if shifts {
					for i, name := range h.rotated {
						h.rotated[i] = fmt.Sprint("app.log.", len(h.rotated)-i+1, name[len(withoutCompression(name)):])
						h.rename(name, h.rotated[i])
					}
					to = "app.log.1"
				}
				first := to
				if copies {
					first = "app.log.tmp"
				}
				h.rename("app.log", first)
				h.rotated = append(h.rotated, to)
				step("rename to %s", first)
				if directive != "nocreate" {
					h.appendText("app.log", "")
					step("create")
				}
				early := either()
				if early {
					crash()
				}
				if copies {
					h.copy(first, to)
					step("copy to %s", to)
					h.remove(first)
					step("remove")
				}
				if !delay {
					compress()
				}
				if !early {
					crash()
				}
				if random.IntN(8) == 0 {
					h.note("REST")
					h.p.rest()
				}
			}
			h.p.rest()
			h.sendOutbox()
			if got := h.store.Messages(); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(h.written))) {
				t.Fatalf("stored %d lines of %d: pattern %s, timed %t, keeping times %t: %s\nnotices: %q",
					len(got), len(h.written), pattern, timed, keepsTimes, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}

// Logrotate makes the new log before it compresses the old, so the new one is born
// beside the old, as rsync's copies are, and the archive after it, as backups are.
func TestACrashLoopThatIsCompressedTwiceBetweenLooksLosesNothing(t *testing.T) {
	t.Parallel()
	for _, story := range []string{
		"rename look gzip crash rename crash gzip",
		"rename crash gzip rename look crash gzip",
		"rename gzip crash rename crash restart look gzip",
	} {
		t.Run(story, func(t *testing.T) {
			h := &history{rig: newRig(t, "app.log")}
			h.config.Join = false
			h.p = h.start()
			rotated := func() string { return fmt.Sprint("app.log-", 20270100+h.made) }
			for step := range strings.FieldsSeq("crash look " + story) {
				switch tick(); step {
				case "crash":
					h.log("app.log", "start")
				case "rename":
					h.made++
					h.rename("app.log", rotated())
					h.appendText("app.log", "")
				case "gzip":
					h.appendText(rotated()+".gz", string(gzipped(h.read(rotated()))))
					h.remove(rotated())
				case "restart":
					h.kill()
				case "look":
					h.p.poll()
				}
			}
			h.p.rest()
			h.sendOutbox()
			h.check()
		})
	}
}

func TestACrashLoopWithNoTimesThatIsCompressedTwiceUnseenLosesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logUntimed("app.log", "start")
	tick()
	p := r.resting()
	for _, name := range []string{"app.log.2", "app.log.1"} {
		r.rename("app.log", name)
		r.appendText("app.log", "")
		tick()
		r.gzip(name)
		r.logUntimed("app.log", "start")
		tick()
	}
	p.poll()
	p.storesEachLineOnce()
}

// This is logrotate's "extension", whose names ship has to learn.
func TestACrashLoopsFirstGenerationMayGetAnUnusualName(t *testing.T) {
	t.Parallel()
	for how, finish := range map[string]func(r *rig){
		"compressed": func(r *rig) { r.rename("app.log.tmp", "app.1.log"); r.gzip("app.1.log") },
		"copied":     func(r *rig) { r.copy("app.log.tmp", "app.1.log"); r.remove("app.log.tmp") },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log")
			r.logUntimed("app.log", "fatal")
			tick()
			p := r.resting()
			r.rename("app.log", "app.log.tmp")
			r.appendText("app.log", "")
			tick()
			finish(r)
			r.logUntimed("app.log", "fatal")
			p.storesEachLineOnce()
		})
	}
}
