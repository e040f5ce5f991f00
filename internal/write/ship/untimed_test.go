package ship

import (
	"strings"
	"testing"
)

func TestLinesThatTakeTheShippingTimeAreReported(t *testing.T) {
	t.Parallel()
	r := newRig(t, "*.log")
	r.appendText("bare.log", "one\ntwo\nthree\n")
	r.appendText("dated.log", "banner\n2027-01-05T10:00:00Z up\n")
	r.ship()
	if !r.noticed("3 lines of "+r.path("bare.log")+" took the time of shipping") || r.noticed("dated.log") {
		t.Error("only the file with no times should be reported, with its count")
	}
}

func TestLinesWithAZoneOfSeveralPlacesAreCounted(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		r := newRig(t, "app.log")
		r.config.ZoneNamed = named
		r.appendText("app.log", "Tue Jan  5 10:00:00 CST 2027 one\n2027-01-05 10:00:00 UTC two\n"+`{"time":"2027-01-05 10:00:00 IST"}`+"\n")
		r.ship()
		if r.noticed("2 lines of "+r.path("app.log")+" named a zone") == named {
			t.Errorf("with a zone named: %t, the notices are %q", named, r.notices)
		}
	}
}

func TestATraceThatOtherContainersSplitIsReported(t *testing.T) {
	t.Parallel()
	for between, split := range map[int]bool{3: false, 150: true} {
		r := newRig(t, "app.log")
		r.appendText("app.log", "web-1  | 2026-01-05 10:00:00 ERROR no\n"+strings.Repeat("db-1   | 2026-01-05 10:00:00 INFO up\n", between)+"web-1  | \tat a.B.c(B.java:1)\n")
		r.ship()
		if stored := len(r.store.Records()); r.noticed("stack trace") != split || (stored == between+2) != split {
			t.Errorf("with %d lines between, %d are stored, with the notices %q", between, stored, r.notices)
		}
	}
}
