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

// lostAndExtra compares what is stored with what was written, in any order.
func (r *rig) lostAndExtra() (lost, extra []string) {
	extra = slices.Clone(r.store.Messages())
	for _, message := range r.written {
		if i := slices.Index(extra, message); i >= 0 {
			extra = slices.Delete(extra, i, i+1)
		} else {
			lost = append(lost, message)
		}
	}
	return lost, extra
}

// Every run of a program starts with one banner, and some say no more. Its log is rotated unseen, and then its directory
// is replaced, perhaps by a copy. No line may be lost, and only a copy that nothing proves may be repeated, with a notice.
func TestRandomHistoriesOfBannersInRenamedDirectories(t *testing.T) {
	t.Parallel()
	for seed := range seeds(histories()) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 12))
			either := func() bool { return random.IntN(2) == 0 }
			pattern := []string{"logs/app.log", "logs/*"}[random.IntN(2)]
			h := &history{rig: newRig(t, pattern), random: random, copyTruncate: random.IntN(3) == 0, shifts: either(), keepsTimes: either()}
			compresses, isCopied, isDated, isTimed := either(), random.IntN(3) == 0, random.IntN(3) == 0, either()
			banner := "starting" + strings.Repeat(" filler", random.IntN(2)*headBytes/6)
			run := func(goesOn bool) {
				h.note("run, and go on: %t", goesOn)
				if isDated {
					h.log("logs/app.log", "built")
				}
				h.logUntimed("logs/app.log", banner)
				if message := fmt.Sprint(len(h.written)); goesOn && isTimed {
					h.logNow("logs/app.log", message, message+" again")
				} else if goesOn {
					h.logUntimed("logs/app.log", message)
				}
				tick()
			}
			suffix := map[bool]string{true: ".gz"}[compresses]
			rotate := func() {
				h.note("rotate")
				h.made++
				to := fmt.Sprint("logs/app.log-", 20270100+h.made)
				if h.shifts {
					for n := h.made; n > 1; n-- {
						h.rename(fmt.Sprint("logs/app.log.", n-1, suffix), fmt.Sprint("logs/app.log.", n, suffix))
					}
					to = "logs/app.log.1"
				}
				if h.copyTruncate {
					h.copy("logs/app.log", to)
					h.truncate("logs/app.log")
				} else {
					h.rename("logs/app.log", to)
					h.appendText("logs/app.log", "")
				}
				if tick(); compresses {
					h.gzip(to)
					tick()
				}
			}
			h.must(os.Mkdir(h.path("logs"), 0o700))
			run(h.copyTruncate || either()) // A log that is refilled with all that it had counts as unchanged.
			h.p = h.resting()
			for range 1 + random.IntN(3) {
				rotate()
				run(either())
			}
			if isCopied {
				h.copyLogs("next", h.keepsTimes)
				entries, err := os.ReadDir(h.path("logs"))
				h.must(err)
				for _, entry := range entries {
					if h.keepsTimes {
						h.keepTime("logs/"+entry.Name(), "next/"+entry.Name())
					}
				}
			} else {
				h.must(os.Mkdir(h.path("next"), 0o700))
				h.made = 0
			}
			tick()
			h.rename("logs", "old")
			h.rename("next", "logs")
			if !isCopied {
				run(either())
				for range random.IntN(3) {
					rotate()
					run(true)
				}
			}
			if !compresses && random.IntN(3) == 0 {
				h.note("compress the old directory")
				entries, err := os.ReadDir(h.path("old"))
				h.must(err)
				for _, entry := range entries {
					h.gzip("old/" + entry.Name())
				}
				tick()
			}
			if either() {
				h.note("kill")
				h.kill()
			}
			h.p.rest()
			h.kill()
			h.p.rest()
			h.sendOutbox()
			lost, extra := h.lostAndExtra()
			mayRepeat := isCopied && !h.keepsTimes && h.noticed("nothing shows that they are the same lines")
			if len(lost) > 0 || len(extra) > 0 && !mayRepeat {
				t.Fatalf("lost %.8q, repeated %.8q: %s, truncating %t, compressing %t, copied %t, keeping times %t, dated %t, timed %t: %s\nnotices: %q",
					lost, extra, pattern[len("logs/"):], h.copyTruncate, compresses, isCopied, h.keepsTimes, isDated, isTimed, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}

func TestAFewTimedLinesFromBeforeTheFirstRunAreNotRepeatedByACopiedDirectory(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/app.log", "a", "b")
	if newDescriptors().birthAt(r.path("logs/app.log")) == 0 {
		t.Skip("the file system keeps no times of birth")
	}
	tick()
	r.ship()
	tick()
	r.copy("logs/app.log", "logs/app.log.1")
	r.truncate("logs/app.log")
	r.logNow("logs/app.log", "c", "d")
	tick()
	r.copyLogs("next", false)
	r.rename("logs", "old")
	r.rename("next", "logs")
	r.ship()
	if lost, extra := r.lostAndExtra(); len(lost)+len(extra) > 0 {
		t.Errorf("lost %q, repeated %q: %q", lost, extra, r.notices)
	}
}

func TestAGenerationIsNoCopyOfALogInADirectoryThatLeftEarlier(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log*")
	begin := func() { tick(); r.must(os.Mkdir(r.path("logs"), 0o700)); r.appendText("logs/app.log", "") }
	job := func() { tick(); r.logUntimed("logs/app.log", "no config"); tick() }
	begin()
	job()
	r.ship()
	r.rename("logs", "old1")
	begin()
	r.ship()
	job()
	r.rename("logs/app.log", "logs/app.log.1")
	r.appendText("logs/app.log", "")
	r.gzip("logs/app.log.1")
	r.rename("logs", "old2")
	begin()
	r.ship()
	if lost, extra := r.lostAndExtra(); len(lost)+len(extra) > 0 {
		t.Errorf("lost %q, repeated %q: %q", lost, extra, r.notices)
	}
}

func TestAGlobRepeatsNoGenerationOfADirectoryThatIsCopiedTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log*")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	write := func() {
		for range 20 {
			r.logNow("logs/app.log", fmt.Sprint(len(r.written)))
		}
		tick()
	}
	rotate := func() { r.rename("logs/app.log", "logs/app.log.1"); r.appendText("logs/app.log", ""); tick() }
	write()
	r.ship()
	r.copyLogs("next", true)
	r.rename("logs", "old1")
	r.rename("next", "logs")
	write()
	rotate()
	r.ship()
	r.copyLogs("next", true)
	r.keepTime("logs/app.log.1", "next/app.log.1")
	r.rename("logs", "old2")
	r.rename("next", "logs")
	r.rename("logs/app.log.1", "logs/app.log.2")
	rotate()
	r.ship()
	if lost, extra := r.lostAndExtra(); len(lost)+len(extra) > 0 {
		t.Errorf("lost %q, repeated %q: %q", lost, extra, r.notices)
	}
}

func TestTarMayCopyADirectoryInTheSecondOfARotation(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logUntimed("logs/app.log", "read")
	r.resting().s.tracker.close()
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	tick()
	r.copy("logs/app.log", "logs/app.log.1")
	r.truncate("logs/app.log")
	second := fileClock().Truncate(time.Second)
	tick()
	r.copyLogs("next", false)
	r.must(os.Chtimes(r.path("next/app.log.1"), second, second))
	r.rename("logs", "old")
	r.rename("next", "logs")
	r.logUntimed("logs/app.log", "new")
	r.start().storesEachLineOnce()
}

func TestACrashLoopsDirectoryMayBeCopiedTwice(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	job := func() {
		r.logUntimed("logs/app.log", "2026-12-01 10:00:00 build 1.2")
		r.logUntimed("logs/app.log", "fatal: no config")
		tick()
	}
	rotate := func() {
		r.rename("logs/app.log", "logs/app.log.1")
		r.appendText("logs/app.log", "")
		r.gzip("logs/app.log.1")
		tick()
	}
	swap := func(old string, archives ...string) {
		r.copyLogs("next", true)
		for _, name := range archives {
			r.keepTime("logs/"+name, "next/"+name)
		}
		r.rename("logs", old)
		r.rename("next", "logs")
		tick()
	}
	job()
	job()
	p := r.resting()
	rotate()
	p.rest()
	swap("old", "app.log.1.gz")
	p.rest()
	job()
	r.rename("logs/app.log.1.gz", "logs/app.log.2.gz")
	rotate()
	swap("older", "app.log.1.gz", "app.log.2.gz")
	job()
	job()
	p.storesEachLineOnce()
}
