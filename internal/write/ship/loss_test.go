package ship

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
)

// oldLines have different times, from long before any file.
func oldLines(count int) (lines []string) {
	for minute := range count {
		lines = append(lines, fmt.Sprintf("2026-03-17T09:%02d:00Z served", minute))
	}
	return lines
}

func TestGenerationsWithTheSameFixedDatesAreAllSent(t *testing.T) {
	t.Parallel()
	recent := time.Now().Add(-time.Minute).UTC().Format("2006-01-02T15:04:05") + ".123Z"
	for text, lines := range map[string][]string{
		"a time of build": {recent + " built, and out of memory"},
		"two dates":       {"2026-03-17T09:00:00Z built", "2026-03-18T10:00:00Z configured", "fatal"},
		"a job's report":  oldLines(2 * manyLines),
	} {
		for how, rotate := range map[string]func(r *rig, to string){
			"renamed":    func(r *rig, to string) { r.rename("app.log", to) },
			"compressed": func(r *rig, to string) { r.rename("app.log", to); r.gzip(to) },
			"truncated":  func(r *rig, to string) { r.copy("app.log", to); r.truncate("app.log") },
		} {
			for _, watched := range []bool{true, false} {
				t.Run(fmt.Sprint(text, "/", how, "/watched=", watched), func(t *testing.T) {
					t.Parallel()
					r := newRig(t, "app.log")
					r.say("app.log", lines...)
					p := r.resting()
					for day := range 3 {
						tick()
						rotate(r, fmt.Sprint("app.log-", 20270101+day))
						tick()
						if r.say("app.log", lines...); watched {
							p.rest()
						}
					}
					p.storesEachLineOnce()
				})
			}
		}
	}
}

// A log that is truncated is older than any build.
func TestABuildThatIsYoungerThanTheLogDatesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "served")
	p := r.resting()
	built := time.Now().UTC().Format(time.RFC3339Nano) + " built"
	time.Sleep(stampLead)
	for day := range 3 {
		tick()
		r.say("app.log", built)
		p.rest()
		r.copy("app.log", fmt.Sprint("app.log-", 20270101+day))
		r.truncate("app.log")
	}
	tick()
	r.say("app.log", built, built)
	p.storesEachLineOnce()
}

func TestACopyOfAFetchedLogIsSkipped(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log*")
	r.say("app.log", oldLines(manyLines)...)
	tick()
	r.copy("app.log", "app.log.bak")
	r.resting().storesEachLineOnce()
}

func TestARunFailsOnceIfItsLogWasRotatedOutOfSight(t *testing.T) {
	t.Parallel()
	for how, rotate := range map[string]func(r *rig){
		"renamed":   func(r *rig) { r.rename("logs/app.log", "old/app.log.1"); r.logNow("logs/app.log", "new") },
		"truncated": func(r *rig) { r.copy("logs/app.log", "old/app.log.1"); r.truncate("logs/app.log") },
		"ended":     func(r *rig) { r.remove("logs/app.log") },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "logs/*.log")
			r.must(os.Mkdir(r.path("logs"), 0o700))
			r.must(os.Mkdir(r.path("old"), 0o700))
			r.logNow("logs/other.log", "other")
			r.logNow("logs/app.log", "read")
			r.ship()
			r.logNow("logs/app.log", "unread")
			rotate(r)
			r.failsOnce(true)
		})
	}
}

func TestAFollowingRunGoesOnAfterALossAndFailsWhenStopped(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.logNow("app.log", "read")
	r.ship()
	r.truncate("app.log")
	r.logNow("app.log", "new")
	r.config.Follow = true
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	ended := make(chan error, 1)
	go func() { _, err := Run(ctx, r.config); ended <- err }()
	r.await()
	if stop(); <-ended == nil {
		t.Errorf("it succeeded, with notices %q", r.notices)
	}
}

func TestALogThatWasEmptyWhenLastSeenIsNotLostByCompression(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", "")
	r.ship()
	tick()
	r.logNow("app.log", "unseen")
	r.rename("app.log", "app.log.1")
	r.gzip("app.log.1")
	tick()
	r.logNow("app.log", "new")
	r.ship()
	if r.check(); r.noticed("no copy was found") {
		t.Errorf("the notices are %q", r.notices)
	}
}

// The state is copied while a run reads, which is what a kill leaves.
func TestAKillBeyondTheBoundOfAPackedSpoolIsReported(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	for _, samePipe := range []bool{true, false} {
		t.Run(fmt.Sprint("same pipe: ", samePipe), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			reader, writer, err := os.Pipe()
			r.must(err)
			defer reader.Close()
			r.config.Inputs, r.config.Stdin, r.config.Join = []string{"-"}, reader, false
			r.config.packedBytes, r.config.grace = 64<<10, time.Minute
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { _, _ = Run(ctx, r.config) }) // It reports the stop.
			_, err = io.Copy(writer, bytes.NewReader(unfinished(r.randomLines(partBytes))))
			r.must(err)
			r.await()
			r.eventually("the outbox is empty", func() bool { return !hasRequests(r.config.StateDir) })
			killed := t.TempDir()
			r.must(os.CopyFS(killed, os.DirFS(r.config.StateDir)))
			stop()
			running.Wait()

			parts, err := filepath.Glob(filepath.Join(killed, spoolPrefix+"*", "0*"))
			r.must(err)
			if len(parts) != 1 || len(readFile(t, parts[0])) > magicBytes {
				t.Errorf("the spool is kept beyond its bound, in %q", parts)
			}
			_, err = writer.WriteString("a new writer's first line\n")
			r.must(err)
			writer.Close()
			if r.config.StateDir = killed; !samePipe {
				reader.Close()
				r.config.Stdin = r.pipeIn("a new writer's first line\n")
			}
			_, err = Run(t.Context(), r.config)
			if err == nil || !r.noticed("may be lost") || !slices.Contains(r.store.Messages(), "a new writer's first line") {
				t.Errorf("%v, with notices %q", err, r.notices)
			}
			r.config.Stdin = r.pipeIn("")
			r.ship()
		})
	}
}

func readFile(t *testing.T, path string) []byte {
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// Whatever follows the copied text, the log may have been truncated and begun again.
func TestABackdatedLogThatHasOutgrownItsCopy(t *testing.T) {
	t.Parallel()
	for how, then := range map[string]func(r *rig){
		"has gone on": func(r *rig) { // It leaves the same files as the next case, so the copy repeats.
			r.written = append(r.written, oldLines(manyLines)...)
			r.say("app.log", oldLines(2 * manyLines)[manyLines:]...)
		},
		"has got further": func(r *rig) {
			r.truncate("app.log")
			r.say("app.log", oldLines(2*manyLines)...)
		},
		"has crashed twice": func(r *rig) {
			r.truncate("app.log")
			r.say("app.log", slices.Repeat(oldLines(manyLines), 2)...)
		},
		"has recovered": func(r *rig) {
			r.truncate("app.log")
			r.say("app.log", oldLines(manyLines)...)
			r.logNow("app.log", "served")
		},
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, "app.log*")
			r.say("app.log", oldLines(manyLines)...)
			tick()
			r.copy("app.log", "app.log.1")
			tick()
			then(r)
			r.resting().storesEachLineOnce()
		})
	}
}
