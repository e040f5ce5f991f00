package ship

import (
	"strings"
	"testing"
	"time"
)

const (
	banner    = "2026-01-01T08:00:00Z log opened\n"
	clockOnly = "10:00:00.123 INFO served\n"
)

func TestABannersTimeGoesStaleInABusyFile(t *testing.T) {
	t.Parallel()
	for age, borrows := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		r := newRig(t, "app.log")
		r.appendText("app.log", banner+clockOnly)
		p := r.start()
		p.poll()
		f := p.s.tracker.files[0]
		f.TimeRead, f.lastData, f.Paused = time.Now().Add(-age).UnixNano(), time.Now().Add(time.Hour), 0 // There has been no silence.
		r.appendText("app.log", clockOnly+clockOnly)
		p.readAll()
		if (f.Time != 0) != borrows {
			t.Errorf("%s after the banner was read, lines take the time %d", age, f.Time)
		}
	}
}

func TestABannersTimeGoesStaleInABusyPipe(t *testing.T) {
	t.Parallel()
	for age, borrows := range map[time.Duration]bool{-time.Hour: true, time.Hour: false} {
		r := newRig(t, "app.log")
		b, p, from := r.start().s.batch, newPipe("-", &r.config, r.dir, nil), new(stream)
		r.must(p.accept(b, chunk{data: []byte(banner + clockOnly), stream: from}))
		p.carry.TimeRead, p.lastData = time.Now().Add(-age).UnixNano(), time.Now().Add(time.Hour)
		r.must(p.accept(b, chunk{data: []byte(clockOnly + clockOnly), stream: from}))
		if (b.untimed.counts["-"] == 0) != borrows {
			t.Errorf("%s after the banner was read, %d lines took the present", age, b.untimed.counts["-"])
		}
	}
}

func TestUnreadTimesUnderABannerAreReported(t *testing.T) {
	t.Parallel()
	for text, reported := range map[string]bool{
		clockOnly:                           true,
		"03/04/2020 09:00:00 INFO served\n": true,
		`{"when":"5 janv. 10:00:00","msg":"served"}` + "\n": true,
		"INFO served\n":                 false,
		"INFO from 00:11:22:33:44:55\n": false,
		clockOnly + banner:              false,
	} {
		r := newRig(t, "app.log")
		r.appendText("app.log", banner+strings.Repeat(text, 5))
		r.ship()
		if r.noticed("could not be read") != reported {
			t.Errorf("%q: the notices are %q", text, r.notices)
		}
	}
}
