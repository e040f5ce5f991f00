package intake_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const tenOClock = "2027-01-05T10:00:00Z"

// readAt sends lines at a given time, and returns the time and text that each is stored with, and how many guesses were counted.
func readAt(t *testing.T, sent string, lines ...string) (times, texts []string, guesses int) {
	t.Helper()
	g, registry := newGateway(t), prometheus.NewRegistry()
	g.service = intake.New(intake.Config{Writer: g.store, Metrics: registry})
	g.expect(g.post(ingestPath+"?sent_at="+sent, strings.Join(lines, "\n")), http.StatusOK, "", len(lines))
	for _, r := range g.store.Records() {
		times = append(times, time.Unix(0, r.Time).UTC().Format(time.RFC3339))
	}
	families, err := registry.Gather()
	if err != nil {
		t.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == "shardlight_intake_guesses_total" {
			guesses = int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	return times, g.store.Messages(), guesses
}

// expectAtTen checks that lines are all stored at ten o'clock, with no guess.
func expectAtTen(t *testing.T, sent string, lines ...string) {
	t.Helper()
	times, _, guesses := readAt(t, sent, lines...)
	if slices.ContainsFunc(times, func(s string) bool { return s != tenOClock }) || guesses != 0 {
		t.Errorf("%q are stored at %s, with %d guesses", lines, times, guesses)
	}
}

func TestTheSendingSettlesALoneLiveLine(t *testing.T) {
	for _, text := range []string{
		"2027-01-05 10:00:00 +12 apples", "2027-01-05 13:00:00 +03 apples", "2027-01-05 10:00:00-12-ERROR-boom", "2027-01-05 10:00:00 +1000 points",
		"2027-01-05 10:00:00 EST arrival at noon", "2027-01-05 10:00:00 PM approved it", "Jan  5 10:00:00 2019 pallets",
		"2027-01-05 04:00:00 CST [7] LOG:  up", "2027-01-05 18:00:00 CST [7] LOG:  up", "2027-01-05 15:30:00 IST up", "2027-01-05 12:00:00 IST up",
		`{"time":"2027-01-05 18:00:00 CST"}`, `{"ts":"Tue Jan  5 15:30:00 IST 2027"}`, "Tue Jan  5 04:00:00 CST 2027 up", `time="2027-01-05 13:00:00 AST" msg=up`,
	} {
		expectAtTen(t, "2027-01-05T10:05:00Z", text)
	}
}

func TestARareZoneIsReadOnlyWhereNothingElseCanStand(t *testing.T) {
	for _, sent := range []string{"2027-01-05T10:05:00Z", "2027-02-01T00:00:00Z"} {
		expectAtTen(t, sent, `{"time":"2027-01-05 07:00:00 BRT"}`, `{"ts":"Tue Jan 05 15:45:00 NPT 2027"}`, `time="2027-01-05 14:00:00 GST" msg=up`)
		expectAtTen(t, sent, "Tue Jan 05 17:00:00 ICT 2027 ERROR down", "Tue Jan 05 15:00:00 PKT 2027 INFO up", "[Tue Jan 05 05:00:00 PET 2027] up")
	}
	expectAtTen(t, tenOClock, "2027-01-05 10:00:00 GST [18%] applied", "2027-01-05 10:00:00 NDT [10.0.0.7] up", "2027-01-05 10:00:00 GET /a 200")
}

func TestNeighboursSettleAnOldLine(t *testing.T) {
	const later, plain = "2027-01-09T00:00:00Z", "2027-01-05 10:00:00 truck arrived"
	expectAtTen(t, later, "2027-01-05 13:00:00 +03 apples", "2027-01-05 13:00:00 +03 pears")
	expectAtTen(t, later, "2027-01-05 10:00:00-12-ERROR-boom", "2027-01-05 10:00:00-4711-INFO-up", "2027-01-05 10:00:00-4711-INFO-up")
	expectAtTen(t, later, plain, plain, "2027-01-05 11:00:00 +0100 another program", plain)
	expectAtTen(t, later, plain, "2027-01-05 10:00:00 -12 degrees", "2027-01-05 10:00:00 -03 degrees", "2027-01-05 10:00:00 +10 degrees")
	expectAtTen(t, tenOClock, "INFO Last backup: 2026-12-15T03:00:00Z was whole", "INFO up", "INFO down")
	// The lines are three hours old, so they would be live without their offset.
	expectAtTen(t, "2027-01-05T13:00:00Z", "2027-01-05 13:00:00 +03 apples", "2027-01-05 13:00:00 +03 pears")
}

func TestALiveLineShowsWhatTheZoneOfOlderOnesMeans(t *testing.T) {
	times, _, guesses := readAt(t, tenOClock, "2027-01-05 16:00:00 CST old", "2027-01-05 18:00:00 CST new")
	if want := []string{"2027-01-05T08:00:00Z", tenOClock}; !slices.Equal(times, want) || guesses != 0 {
		t.Errorf("got %s, with %d guesses", times, guesses)
	}
}

func TestALoneOldLineWithTwoReadingsKeepsItsTextAndIsCounted(t *testing.T) {
	for _, text := range []string{
		"2027-01-05 10:00:00 CST [7] LOG:  up",
		"2027-01-05 10:00:00 +12 apples", "2027-01-05 10:00:00-12-ERROR-boom", "INFO Last backup: 2026-12-15T03:00:00Z was whole",
		`11:00:00.000 [main] ERROR failed {"date":"2027-01-02T08:00:00Z"}`,
		"2027-01-05T10:00:00.123456+00:00 Unhandled rejection: timeout", "2027-01-05T10:00:00Z gateway nginx: up",
		"2027-01-05 10:00:00 - TRACE - ERROR - lost", "2027-01-05 10:00:00 [alert] INFO sent",
	} {
		if _, texts, guesses := readAt(t, "2027-01-09T00:00:00Z", text); texts[0] != text || guesses != 1 {
			t.Errorf("%q is stored as %q, with %d guesses", text, texts, guesses)
		}
	}
}

// The first chunks are saved before the doubtful line is met, and the request is then read again.
func TestASecondReadingRepeatsAndSkipsNoLine(t *testing.T) {
	const count = 30_000
	for _, odd := range []int{0, count / 2, count - 3} {
		lines := make([]string, count)
		for i := range lines {
			lines[i] = fmt.Sprint(i)
		}
		copy(lines[odd:], []string{"2027-01-05 10:00:00 +1000 points", "2027-01-05 10:00:00 up", "2027-01-05 10:00:00 down"})
		if odd > 0 {
			lines[0] = "[" + tenOClock + "] first"
		}
		times, texts, _ := readAt(t, "2027-01-09T00:00:00Z", lines...)
		slices.Sort(lines)
		slices.Sort(texts)
		if times = slices.Compact(times); !slices.Equal(texts, lines) || len(times) != 1 || times[0] != tenOClock {
			t.Errorf("with the doubt at line %d, %d lines are stored, at %s", odd, len(texts), times)
		}
	}
}

func TestASteadyQuantityIsNoOffset(t *testing.T) {
	for _, text := range []string{"2027-01-05 10:00:00 -12 C", "2027-01-05 10:00:00 +10 ms late", "Tue Jan  5 10:00:00 2027 -12 C"} {
		expectAtTen(t, tenOClock, text, text, text)
		expectAtTen(t, "2027-01-09T00:00:00Z", text, text, text)
	}
	const frost = "2027-01-05 10:00:00 -12 outside"
	if times, _, _ := readAt(t, tenOClock, frost, frost, frost); slices.Compact(times)[0] != tenOClock {
		t.Errorf("live lines are stored in the future, at %s", times)
	}
}

func TestALoneLineAsOldAsItsOffsetKeepsIt(t *testing.T) {
	for _, rest := range []string{"+03 [7] LOG:  up", `+03,"ann",up`, "+0300 up", "+03:00 up", "MSK INFO up"} {
		if times, _, _ := readAt(t, "2027-01-05T13:00:00Z", "2027-01-05 13:00:00 "+rest); times[0] != tenOClock {
			t.Errorf("%q is stored at %s", rest, times)
		}
	}
}

func TestOneProgramsRecordsKeepTheirTimesInASyslogFile(t *testing.T) {
	const plain = "Jan  5 11:00:07 alpha cron[7]: up"
	times, _, _ := readAt(t, tenOClock, plain, plain, `Jan  5 11:00:07 alpha shop[8]: {"time":"2027-01-05T10:00:07Z","msg":"up"}`)
	if !slices.Contains(times, "2027-01-05T10:00:07Z") {
		t.Errorf("got %s", times)
	}
}

func TestAMinoritysPlainOffsetServes(t *testing.T) {
	for _, sent := range []string{tenOClock, "2027-01-05T11:00:00Z", "2027-01-09T00:00:00Z"} {
		for _, plain := range []string{"2027-01-05 11:00:00 up", "2027-01-05 03:00:00 up"} {
			for _, text := range []string{"2027-01-05 11:00:00 +0100 x", "2027-01-05 05:00:00 -0500 x", "2027-01-05 20:00:00 +10:00 [INF] x"} {
				if times, texts, guesses := readAt(t, sent, plain, plain, text, plain); times[slices.Index(texts, text)] != tenOClock || guesses != 0 {
					t.Errorf("sent at %s among %q, %q gives %s, with %d guesses", sent, plain, text, times, guesses)
				}
			}
		}
	}
}

func TestAMinoritysLiveTimeBehindItsLevelServes(t *testing.T) {
	expectAtTen(t, "2027-01-05T10:05:00Z", "INFO up", "INFO up", "INFO 2027-01-05 10:00:00 x", "INFO down")
}

func TestOnlyHeadsOfTheSameShapeVoteOnALevel(t *testing.T) {
	for _, c := range [][3]string{{"app.web INFO up", "[warn] ERROR x", "warn"}, {"INFO up", "[alert] INFO x", "info"}} {
		g, usual := newGateway(t), "2027-01-05 10:00:00 "+c[0]+"\n"
		g.expect(g.post(sentAt, usual+usual+usual+"2027-01-05 10:00:01 "+c[1]), http.StatusOK, "", 4)
		if got := strings.ToLower(intaketest.Format(g.store.Records()[3])); !strings.Contains(got, "level="+c[2]) && !strings.Contains(got, `level="`+c[2]) {
			t.Errorf("among %q: %s", c[0], got)
		}
	}
}

func TestAMajorityThatMayBeWrongIsCounted(t *testing.T) {
	const ten = "2027-01-05 10:00:00 "
	for _, c := range []struct {
		usual, odd string
		guesses    int
	}{
		{"INFO up", "INFO " + ten + "x", 1},
		{ten + "[main] INFO up", ten + "[warn] ERROR x", 1},
		{ten + "[info] up", ten + "[alert] INFO x", 1},
		{"2027-01-05 03:00:00 up", ten + "+1000 x", 1},
		{ten + "up", ten + "+01:00 x", 1},
		{ten + "+12 pallets", ten + "+12 boxes", 4},
		{ten + "+12 [7] LOG:  up", ten + "+12 [7] LOG:  down", 0},
	} {
		if _, _, guesses := readAt(t, "2027-01-09T00:00:00Z", c.usual, c.usual, c.odd, c.usual); guesses != c.guesses {
			t.Errorf("%q among %q: %d guesses", c.odd, c.usual, guesses)
		}
	}
	if _, _, guesses := readAt(t, "2027-01-05T13:00:00Z", "2027-01-05 13:00:00 +03 apples"); guesses != 1 {
		t.Errorf("a lone line that is as old as its offset: %d guesses", guesses)
	}
}
