package ship

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// logNow is log for lines that carry the present time.
func (r *rig) logNow(name string, messages ...string) {
	r.appendText(name, "")
	for _, message := range messages {
		r.appendText(name, fmt.Sprintf("{\"time\":%q,\"message\":%q}\n", time.Now().Truncate(time.Microsecond).Add(1).Format(time.RFC3339Nano), message))
	}
	r.written = append(r.written, messages...)
}

// copyLogs copies the directory logs, which holds app.log, as "cp -r" does, or else as "cp -a".
func (r *rig) copyLogs(to string, keepingTimes bool) {
	r.must(os.CopyFS(r.path(to), os.DirFS(r.path("logs"))))
	if keepingTimes {
		r.keepTime("logs/app.log", to+"/app.log")
		r.keepTime("logs", to)
	}
}

func TestADirectoryThatIsReplacedByItsCopyMayBeKept(t *testing.T) {
	t.Parallel()
	for _, keepingTimes := range []bool{false, true} {
		for _, writers := range []string{"", "logs", "old", "logs old"} {
			t.Run(fmt.Sprint(keepingTimes, " ", writers), func(t *testing.T) {
				t.Parallel()
				runningOrStopped(t, "logs/app.log", func(r *rig, poll func()) {
					log := r.logNow // A copy is known by its files' times, or else by those of its lines.
					if keepingTimes {
						log = r.log
					}
					r.must(os.Mkdir(r.path("logs"), 0o700))
					log("logs/app.log", "read")
					poll()
					log("logs/app.log", "unread")
					tick()
					r.copyLogs("copy", keepingTimes)
					r.rename("logs", "old")
					r.rename("copy", "logs")
					for _, dir := range slices.Backward(strings.Fields(writers)) {
						log(dir+"/app.log", "only in "+dir)
					}
					poll()
					log("old/app.log", "last words")
					poll()
				})
			})
		}
	}
}

func TestALogAndItsCopyMayGoOnWithTheSameLine(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("logs"), 0o700))
	r.logNow("logs/app.log", "first")
	p := r.resting()
	r.copyLogs("copy", true)
	r.rename("logs", "old")
	r.rename("copy", "logs")
	r.logUntimed("old/app.log", "alive")
	r.logUntimed("logs/app.log", "alive")
	p.storesEachLineOnce()
}

func TestARenamedDirectorysLogIsFoundUnderAnyParentAndName(t *testing.T) {
	t.Parallel()
	for moved, old := range map[string]string{"app": "old/logs/app.log", "app/logs": "app/old/app.log.1"} {
		runningOrStopped(t, "app/logs/app.log", func(r *rig, poll func()) {
			r.must(os.MkdirAll(r.path("app/logs"), 0o700))
			r.log("app/logs/app.log", "first")
			poll()
			r.rename("app/logs/app.log", "app/logs/"+filepath.Base(old))
			r.rename(moved, filepath.Join(filepath.Dir(moved), "old"))
			r.must(os.MkdirAll(r.path("app/logs"), 0o700))
			r.log(old, "late")
			r.log("app/logs/app.log", "new")
			poll()
			r.log(old, "last words")
			r.gzip(old)
			poll()
		})
	}
}

func TestANewReleasesBannerIsNoCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("a"), 0o700))
	r.must(os.Mkdir(r.path("b"), 0o700))
	r.link("logs", "a")
	r.log("a/app.log", "banner", "first run")
	p := r.resting()
	r.log("b/app.log", "banner")
	tick()
	r.link("logs", "b")
	p.storesEachLineOnce()
}

func TestTheLogOfADirectoryThatWasCopiedMayBeCompressed(t *testing.T) {
	t.Parallel()
	r := newRig(t, "logs/app.log")
	r.must(os.Mkdir(r.path("a"), 0o700))
	r.link("logs", "a")
	r.log("a/app.log", "first")
	r.ship()
	tick()
	r.must(os.CopyFS(r.path("b"), os.DirFS(r.path("a"))))
	tick()
	r.link("logs", "b")
	r.ship()
	tick()
	r.log("a/app.log", "last words")
	r.gzip("a/app.log")
	r.ship()
	if got := r.store.Messages(); !slices.Contains(got, "last words") {
		t.Errorf("stored %q", got)
	}
}

func TestGenerationsMayBeShiftedByCopying(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log.1", "")
	for _, message := range numbers(3) {
		r.log("app.log", message)
		r.ship()
		tick()
		r.copy("app.log.1", "app.log.2")
		r.copy("app.log", "app.log.1")
		r.truncate("app.log")
		r.ship()
	}
	r.check()
}

// copyTo copies a file, perhaps with its time of modification.
func (h *history) copyTo(from, to string) {
	h.copy(from, to)
	if h.keepsTimes {
		h.keepTime(from, to)
	}
}

// keepTime gives a copy its source's time of modification.
func (r *rig) keepTime(from, to string) {
	info, err := os.Stat(r.path(from))
	r.must(err)
	r.must(os.Chtimes(r.path(to), time.Time{}, info.ModTime()))
}

// Generations are shifted by copying, appended to one file, unpacked beside their archives, or moved with
// their directory. No line may be lost, and none repeated unless it could be a new generation.
func TestRandomHistoriesOfCopies(t *testing.T) {
	t.Parallel()
	for _, seed := range slices.AppendSeq([]uint64{81000905, 81002147, 93000542}, seeds(2*histories())) { // the first few once failed
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 8))
			either := func() bool { return random.IntN(2) == 0 }
			kind := []string{"chain", "unpack", "directory", "link", "append", "append plain"}[random.IntN(6)]
			h := &history{rig: newRig(t, "logs/app.log"), random: random, keepsTimes: either(), crashLoop: either()}
			h.config.Join = false
			quickTick, restarts := h.clock(), either()
			// A file that replaces a missing one, and has its lines with their own times, counts as that file.
			untimed := either() || restarts && (kind == "directory" || kind == "link")
			step := func(what string) {
				h.note("%s", what)
				quickTick()
				if random.IntN(3) > 0 {
					return
				}
				if restarts && either() {
					h.note("KILL")
					h.kill()
				}
				h.note("POLL")
				h.p.poll()
			}
			write := func(generation int) {
				for n := range 2 {
					message := fmt.Sprint(len(h.written))
					if h.crashLoop && (kind == "chain" || strings.HasPrefix(kind, "append")) { // A file that is refilled with its own text counts as unchanged.
						message = fmt.Sprint("crash ", generation%2, n)
					} else if h.crashLoop {
						message = fmt.Sprint("crash ", n)
					}
					if kind == "append" && seed%2 == 0 { // An unfinished archive may have a whole head, or less.
						message += strings.Repeat(" filler", headBytes/12)
					}
					if h.crashLoop && untimed {
						h.appendText("logs/app.log", message+"\n")
						h.written = append(h.written, message)
					} else if kind == "unpack" && !h.crashLoop {
						h.logNow("logs/app.log", message)
					} else {
						h.log("logs/app.log", message)
					}
					step("write")
				}
			}
			name := func(n int, suffix string) string { return fmt.Sprint("logs/app.log.", n, suffix) }
			if kind == "link" {
				h.must(os.Mkdir(h.path("first"), 0o700))
				h.link("logs", "first")
			} else {
				h.must(os.Mkdir(h.path("logs"), 0o700))
			}
			h.appendText("logs/app.log", "")
			h.p = h.start()
			h.p.poll()
			tick()
			write(0)
			for n := 1; n <= 4; n++ {
				switch kind {
				case "chain":
					for i := n; i > 1; i-- {
						h.copyTo(name(i-1, ""), name(i, ""))
						step(fmt.Sprint("copy to ", i))
					}
					h.copyTo("logs/app.log", name(1, ""))
					step("copy to 1")
					h.truncate("logs/app.log")
					step("truncate")
					if h.crashLoop && n%2 == 0 { // or the log could come round to its old text unseen
						h.p.poll()
					}
				case "append", "append plain":
					to, text := "logs/app.log.old", h.read("logs/app.log")
					if kind == "append" {
						to, text = to+".gz", gzipped(text)
					}
					cut := random.IntN(len(text))
					h.appendText(to, string(text[:cut]))
					step("begin")
					h.appendText(to, string(text[cut:]))
					step("finish")
					h.truncate("logs/app.log")
					step("truncate")
					if h.crashLoop && n%2 == 0 {
						h.p.poll()
					}
				case "unpack":
					text, to := h.read("logs/app.log"), fmt.Sprint("logs/app.log-", 20270100+n)
					h.rename("logs/app.log", to)
					h.appendText("logs/app.log", "")
					step("rotate")
					h.gzip(to)
					step("gzip")
					if either() {
						h.appendText(to, string(text))
						if info, err := os.Stat(h.path(to + ".gz")); err == nil && h.keepsTimes {
							h.must(os.Chtimes(h.path(to), time.Time{}, info.ModTime()))
						}
						step("unpack")
					}
				default:
					h.p.scan() // A file that leaves with its directory is found only if it has been seen.
					h.must(h.p.s.batch.commit())
					next := fmt.Sprint("next-", strings.Repeat("x", n))
					h.must(os.Mkdir(h.path(next), 0o700))
					quickTick()
					if !h.crashLoop || either() {
						h.copyTo("logs/app.log", next+"/app.log")
						h.note("copy")
						if h.keepsTimes {
							h.keepTime("logs", next)
						}
					}
					quickTick()
					if kind == "link" {
						h.link("logs", next)
					} else {
						h.rename("logs", next+".old")
						h.rename(next, "logs")
					}
					step("switch")
				}
				write(n)
				if random.IntN(3) == 0 {
					h.note("REST")
					h.p.rest()
				}
			}
			h.p.rest()
			h.sendOutbox()
			got := h.store.Messages()
			extra := slices.Clone(got)
			lost := slices.DeleteFunc(slices.Clone(h.written), func(message string) bool {
				i := slices.Index(extra, message)
				if i >= 0 {
					extra = slices.Delete(extra, i, i+1)
				}
				return i >= 0
			})
			mayRepeat := h.crashLoop || (kind == "directory" || kind == "link") && !h.keepsTimes && h.noticed("sending all of it")
			if len(lost) > 0 || len(extra) > 0 && !mayRepeat {
				t.Fatalf("stored %d lines of %d: kind is %s, crash loop %t, keeping times %t: %s\nnotices: %q", len(got), len(h.written), kind, h.crashLoop, h.keepsTimes, strings.Join(h.steps, "; "), h.notices)
			}
		})
	}
}
