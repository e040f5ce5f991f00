package ship

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func TestAFollowedLogsLastLineWaitsOnlyForAWriter(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	program, err := os.Create(r.path("app.log"))
	r.must(err)
	if _, known := hasWriter(program); !known {
		t.Skip("this file system does not show writers")
	}
	_, err = program.WriteString("first\nlast words")
	r.must(err)
	r.age("app.log", time.Minute)
	p := r.resting()
	if f := p.s.tracker.files[0]; f.held != len("last words") {
		t.Fatalf("%d bytes are held while the program has the file open", f.held)
	}
	r.must(program.Close())
	r.eventually("the last line is read", func() bool { p.poll(); return p.s.tracker.files[0].held == 0 })
	r.written = []string{"first", "last words"}
	p.storesEachLineOnce()
}

func TestAFollowedArchiveThatWasCutShortIsOwedUntilItIsWhole(t *testing.T) {
	t.Parallel()
	whole := gzipped([]byte(strings.Join(numbers(5000), "\n") + "\n"))
	for _, length := range []int{1, 20, len(whole) / 2} {
		for _, restarted := range []bool{false, true} {
			t.Run(fmt.Sprint(length, restarted), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, "app.log.1.gz")
				r.appendText("app.log.1.gz", string(whole[:length]))
				p := r.start()
				if p.poll(); r.noticed("cannot read") {
					t.Errorf("a new archive is reported: %q", r.notices)
				}
				if r.age("app.log.1.gz", 2*time.Hour); restarted {
					p = p.restart()
				}
				if p.rest(); !r.noticed("cannot read all of") || p.s.owed(true) == nil {
					t.Errorf("%v, with notices %q", p.s.owed(true), r.notices)
				}
				r.appendText("app.log.1.gz", string(whole[length:]))
				r.written = numbers(5000)
				if p.storesEachLineOnce(); len(p.s.report.problems) > 0 {
					t.Errorf("the problems are %q", p.s.report.problems)
				}
			})
		}
	}
}

func TestAStoppedRunFailsWhileLinesWaitAndItsAdviceFitsItsInput(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		follow, redirected bool
		advice             string
	}{{false, false, "the same command"}, {true, false, "the same command"}, {false, true, "without the input"}} {
		r := newRig(t, "app.log")
		r.log("app.log", "waits")
		if c.redirected {
			f, err := os.Open(r.path("app.log"))
			r.must(err)
			defer f.Close()
			r.config.Inputs, r.config.Stdin = []string{"-"}, f
		}
		ctx, stop := context.WithCancel(t.Context())
		r.proxy.Store(new(func(w http.ResponseWriter, request *http.Request) bool {
			stop()
			w.WriteHeader(http.StatusServiceUnavailable)
			return true
		}))
		r.config.Follow, r.config.grace = c.follow, time.Millisecond
		if _, err := Run(ctx, r.config); err == nil || !strings.Contains(err.Error(), c.advice) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestAStopInsideARedirectedFileSaysHowToGoOn(t *testing.T) {
	t.Parallel()
	text := strings.Repeat(tied("line"), 200_000)
	for advice, content := range map[string]string{"text, skip those": text, "text, unpack it": string(gzipped([]byte(text)))} {
		for _, follow := range []bool{false, true} {
			r := newRig(t)
			r.appendText("input", content)
			f, err := os.Open(r.path("input"))
			r.must(err)
			defer f.Close()
			ctx, stop := context.WithCancel(t.Context())
			r.proxy.Store(new(func(http.ResponseWriter, *http.Request) bool { stop(); return false }))
			r.config.Inputs, r.config.Stdin, r.config.Follow, r.config.OutboxBytes = []string{"-"}, f, follow, 1
			if _, err := Run(ctx, r.config); err == nil || !strings.Contains(err.Error(), advice) {
				t.Errorf("follow=%t: %v", follow, err)
			}
		}
	}
}
