package ship

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
)

// say appends lines that have no time, and must end up stored.
func (r *rig) say(name string, messages ...string) {
	r.appendText(name, strings.Join(messages, "\n")+"\n")
	r.written = append(r.written, messages...)
}

func (r *rig) checkInAnyOrder() {
	r.t.Helper()
	if got, want := slices.Sorted(slices.Values(r.store.Messages())), slices.Sorted(slices.Values(r.written)); !slices.Equal(got, want) {
		r.t.Fatalf("stored %d: %.12q\n  want %d: %.12q\nnotices: %q", len(got), got[:min(len(got), 50)], len(want), want[:min(len(want), 50)], r.notices)
	}
}

// replace renames over a file another, with some text.
func (r *rig) replace(name string, text []byte) {
	temporary := "." + name + ".a1B2c3"
	r.must(os.WriteFile(r.path(temporary), text, 0o600))
	tick()
	r.rename(temporary, name)
}

func (r *rig) link(name, target string) {
	r.must(os.Symlink(target, r.path("next link")))
	r.rename("next link", name)
}

// runningOrStopped tells a story to a shipper that stays running, and to one that is stopped between its looks.
func runningOrStopped(t *testing.T, pattern string, story func(r *rig, poll func())) {
	for _, stopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("%s/stopped=%t", pattern, stopped), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, pattern)
			r.config.Join = false // so that no line waits for a trace
			p := r.start()
			poll := func() {
				if stopped {
					p.s.tracker.close()
					p = r.start()
				}
				p.poll()
				tick()
			}
			story(r, poll)
			poll()
			r.sendOutbox()
			r.checkInAnyOrder()
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

func TestALogMayHaveAnyName(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"app-2027-01-05.log", "worker-1", "job-12345678.log", "10.0.0.1", "app.old"} {
		for _, pattern := range []string{name, name + "*"} {
			runningOrStopped(t, pattern, func(r *rig, poll func()) {
				r.log(name, "first")
				r.appendText("worker-2", tied("another program's"))
				poll()
				r.appendText("worker-2", tied("another program's"))
				r.log(name, "unread")
				r.copy(name, name+".3")
				r.truncate(name)
				r.log(name, "compressed")
				r.rename(name, name+".2")
				r.gzip(name + ".2")
				r.log(name+".1", "renamed")
				r.log(name, "new")
			})
		}
	}
}

func TestDaysBehindALinkAreAllSent(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"app-2027-01-%02d.log", "access_%d.txt", "2027/%02d/access.log"} {
		runningOrStopped(t, "app.log", func(r *rig, poll func()) {
			for day := 8; day <= 11; day++ {
				name := fmt.Sprintf(format, day)
				r.must(os.MkdirAll(r.path(fmt.Sprintf("2027/%02d", day)), 0o700))
				r.log(name, fmt.Sprint("day ", day))
				r.link("app.log", name)
				if day == 8 {
					poll()
				}
			}
			r.gzip(fmt.Sprintf(format, 9))
		})
	}
}

func TestALogThatCameAndWasRotatedUnseenIsSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "*.log", func(r *rig, poll func()) {
		r.appendText("old.log.1", tied("not asked for"))
		tick()
		r.log("app-20270105.log", "seen")
		poll()
		r.log("app-20270106.log", "compressed")
		r.gzip("app-20270106.log")
		r.log("b.log.1", "renamed")
		r.log("b.log", "new")
	})
}

var header = "header" + strings.Repeat(" column", 100)

func TestAShorterFileWithTheSameHeaderIsSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.log("app.log", append([]string{header}, numbers(100)...)...)
		poll()
		r.truncate("app.log")
		r.log("app.log.1", header, "short")
		r.log("app.log", "new")
	})
}

func TestALongerDumpIsNoCopy(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "dump*", func(r *rig, poll func()) {
		r.log("dump", numbers(3000)...)
		poll()
		r.appendText("dump.gz", string(gzipped(append(r.read("dump"), tied("more")...))))
		r.written = append(append(r.written, r.written...), "more")
		tick()
	})
}

func TestGenerationsThatStartWithZerosAreAllSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.log("app.log", numbers(3000)...)
		poll()
		for _, name := range []string{"app.log.2.gz", "app.log.1.gz"} {
			text := r.read("app.log")
			r.appendText(name, string(gzipped(text)))
			r.truncate("app.log")
			r.must(os.Truncate(r.path("app.log"), int64(len(text))))
			tick()
			r.log("app.log", name)
		}
	})
}

func TestAJobThatSaysTheSameAgainIsSentAgain(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "job.log", func(r *rig, poll func()) {
		r.say("job.log", "started", "failed")
		poll()
		r.remove("job.log")
		tick()
		r.say("job.log", "started", "failed", "and why")
	})
}

func TestABannerWithADateIsSentAgain(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "job.log", func(r *rig, poll func()) {
		for run := range 2 {
			r.must(os.WriteFile(r.path("job.log"), nil, 0o600))
			r.say("job.log", "2027-01-05T10:00:00Z is when this was built", header, fmt.Sprint("run ", run))
			poll()
		}
	})
}

func TestEqualDatedGenerationsUnderAGlobAreAllSent(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*")
	r.log("app.log", "first")
	r.ship()
	tick()
	r.log("app.log-20270105", "crash")
	r.ship()
	tick()
	r.log("app.log-20270106", "crash")
	r.remove("app.log-20270105")
	r.failsOnce(true)
	r.checkInAnyOrder()
}

func TestAFileRefilledBetweenTheSameEndsIsSent(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "job.log", func(r *rig, poll func()) {
		for run := range 3 {
			r.must(os.WriteFile(r.path("job.log"), nil, 0o600))
			r.say("job.log", header, fmt.Sprint("run ", run), header, header)
			if run == 2 {
				r.say("job.log", "and it has grown")
			}
			poll()
		}
	})
}

func TestARsyncedLogIsSentOnce(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "*.log*", func(r *rig, poll func()) {
		r.log("app.log", "first")
		poll()
		for _, message := range numbers(4) {
			r.written = append(r.written, message)
			text := append(r.read("app.log"), tied(message)...)
			r.appendText(".app.log.a1B2c3", string(text))
			poll()
			r.replace("app.log", text)
		}
	})
}

func TestAQuietLogThatIsRsyncedBetweenAScanAndARead(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "first")
	p := r.start()
	p.poll()
	r.replace("app.log", r.read("app.log"))
	f := p.s.tracker.files[0]
	f.lastData = time.Now().Add(-time.Hour)
	r.must(f.stat())
	p.readAll()
	p.poll()
	r.ship()
	r.check()
}

func TestAWriterIsFollowedAfterAnEditorReplacesItsLog(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.say("app.log", "first")
	program, err := os.OpenFile(r.path("app.log"), os.O_WRONLY|os.O_APPEND, 0)
	r.must(err)
	defer program.Close()
	p := r.start()
	p.poll()
	r.replace("app.log", r.read("app.log"))
	p.poll()
	_, err = program.WriteString(tied("to the old file"))
	r.must(err)
	r.written = append(r.written, "to the old file")
	p.poll()
	r.ship()
	r.checkInAnyOrder()
}

func TestALogThatLostItsEndIsNotSentAgain(t *testing.T) {
	t.Parallel()
	for _, lost := range []int{1, 500} {
		runningOrStopped(t, "app.log", func(r *rig, poll func()) {
			r.log("app.log", numbers(2000)...)
			synced := len(r.read("app.log"))
			r.log("app.log", slices.Repeat([]string{"unsynced"}, lost)...)
			poll()
			r.must(os.Truncate(r.path("app.log"), int64(synced)))
			r.log("app.log", "after", "the restart")
		})
	}
}

func TestAYoungLogThatLostMostOfItsLinesIsNotSentAgain(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.log("app.log", numbers(20)...)
		synced := len(r.read("app.log"))
		r.log("app.log", slices.Repeat([]string{"unsynced"}, 100)...)
		poll()
		r.must(os.Truncate(r.path("app.log"), int64(synced)))
	})
}

func TestZerosAheadOfTheWriterAreNotPassed(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{400, 1 << 20} {
		runningOrStopped(t, "app.log", func(r *rig, poll func()) {
			f, err := os.Create(r.path("app.log"))
			r.must(err)
			defer f.Close()
			r.must(f.Truncate(size))
			for _, message := range numbers(5) {
				poll()
				_, err = f.WriteString(tied(message))
				r.must(err)
				r.written = append(r.written, message)
			}
			poll()
			r.must(f.Truncate(5 * int64(len(tied("0")))))
		})
	}
}

func TestABackupMadeUnseenDoesNotTakeTheCursor(t *testing.T) {
	t.Parallel()
	runningOrStopped(t, "app.log", func(r *rig, poll func()) {
		r.logNow("app.log", "first")
		poll()
		r.logNow("app.log", "in the backup")
		r.copy("app.log", "app.log.bak")
		tick()
		r.logNow("app.log", "unread")
		r.rename("app.log", "app.log.1")
		r.gzip("app.log.1")
		r.logNow("app.log", "new")
	})
}

func TestGenerationsWithEqualTimesAreOrderedByNumber(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "first")
	r.ship()
	r.remove("app.log")
	when := time.Now().Add(time.Hour)
	for n := 12; n > 0; n-- {
		name := fmt.Sprint("app.log.", n)
		r.log(name, name)
		r.must(os.Chtimes(r.path(name), when, when))
	}
	r.log("app.log", "new")
	r.failsOnce(true)
	r.check()
}

func TestAGenerationThatCannotBeReadIsReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "first")
	r.ship()
	tick()
	r.appendText("app.log.1", "PK\x03\x04 and so on")
	if _, err := Run(t.Context(), r.config); err == nil || !r.noticed("app.log.1: it is compressed") {
		t.Errorf("%v, with notices %q", err, r.notices)
	}
}

func TestCopiesOfOneStateShareNoNewKeys(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.log("app.log", "in the image")
	r.start().poll()
	clone := t.TempDir()
	r.must(os.CopyFS(clone, os.DirFS(r.config.StateDir)))
	r.log("app.log", "on each machine")
	r.ship()
	r.config.StateDir, r.written = clone, append(r.written, "on each machine")
	r.ship()
	r.check()
}
