package ship

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/testing/short"
)

func (r *rig) age(name string, by time.Duration) {
	r.must(os.Chtimes(r.path(name), time.Time{}, time.Now().Add(-by)))
}

func TestOneRunLeavesALineThatIsBeingWritten(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	program, err := os.Create(r.path("app.log"))
	r.must(err)
	defer program.Close()
	for _, part := range []string{tied("whole") + tied("cut")[:20], tied("cut")[20:]} {
		_, err = program.WriteString(part)
		r.must(err)
		r.ship()
	}
	r.written = []string{"whole", "cut"}
	r.check()
	if !r.noticed("still being written") {
		t.Errorf("notices: %q", r.notices)
	}
}

func TestOneRunEndsThoughItsLogNeverRests(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	r := newRig(t, "app.log")
	program, err := os.Create(r.path("app.log"))
	r.must(err)
	defer program.Close()
	r.config.Progress = func(Progress) {
		_, err := program.WriteString("more")
		r.must(err)
	}
	r.config.Progress(Progress{})
	r.ship()
	r.check()
}

func TestALineThatWasSentTooSoonIsSentWhole(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	for _, part := range []string{"one\ntw", "o\nthree", "\nfour\n"} {
		r.appendText("app.log", part)
		r.age("app.log", 2*time.Hour)
		r.ship()
	}
	r.written = []string{"one", "tw", "two", "three", "four"}
	r.checkInAnyOrder()
}

func TestAFollowedWideFileWaitsForItsNewline(t *testing.T) {
	t.Parallel()
	r := newRig(t, "app.log")
	r.appendText("app.log", "\xff\xfea\x00")
	p := r.start()
	p.poll()
	p.s.tracker.files[0].lastData = time.Now().Add(-time.Hour)
	p.poll()
	r.appendText("app.log", "b\x00\n\x00")
	r.written = []string{"ab"}
	r.ship()
	r.check()
}

func TestAContainersLineIsJoinedAcrossARotation(t *testing.T) {
	t.Parallel()
	cut := func(flag, text string) string { return "2027-01-05T10:00:00Z stdout " + flag + " " + text + "\n" }
	for _, between := range []bool{false, true} {
		runningOrStopped(t, "0.log", func(r *rig, poll func()) {
			r.appendText("0.log", cut("F", `{"message":"first"}`))
			poll()
			r.appendText("0.log", cut("P", `{"message":"`+strings.Repeat("a", 16<<10)))
			if between {
				poll()
			}
			r.rename("0.log", "0.log.20270105-100000")
			r.appendText("0.log", cut("P", "b"))
			poll()
			r.appendText("0.log", cut("F", `c"}`))
			r.written = []string{"first", strings.Repeat("a", 16<<10) + "bc"}
		})
	}
}

func TestALastLineWithNoNewlineStaysInItsEvent(t *testing.T) {
	t.Parallel()
	short.Skip(t)
	const event = "2027-01-05 09:00:01 ERROR query failed:\nduplicate key"
	record := func(message string) string { return strings.TrimSpace(tied(message)) }
	for _, c := range []struct {
		name, text string
		follow     bool
		want       []string
	}{
		{"app.log", event, false, []string{event}},
		{"app.log.gz", string(gzipped([]byte(event))), false, []string{event}},
		{"app.log.gz", string(gzipped([]byte(event))), true, []string{event}},
		{"export.json", "{\n  \"Records\": [\n    " + record("a") + ",\n    " + record("b") + "\n  ]\n}", false, []string{"a", "b"}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, c.name)
			r.config.Join = true
			r.appendText(c.name, c.text)
			r.written = c.want
			if c.follow {
				r.follow()
				r.await()
			} else {
				r.ship()
			}
			r.checkInAnyOrder()
		})
	}
}
