package intake_test

import (
	"net/http"
	"testing"
	"time"
)

// misread has lines that were written at 10:00 on 5 January.
var misread = []string{
	`2027-01-05 10:00:00 ERROR booking failed {"timestamp":"2027-01-02T08:00:00Z"}`,
	`2027-01-05 10:00:00 INFO offer ends at {"timestamp":"2027-01-05T11:00:00Z"}`,
	`2027/01/05 10:00:00 booking failed {"date":"2027-02-07T10:00:00Z","message":"m"}`,
	`shop prod 2027-01-05 10:00:00 ERROR failed {"time":"2027-01-05T08:10:00Z","msg":"m"}`,

	"2027-01-05 10:00:00 -12.5 C in reefer",
	"2027-01-05 10:00:00 +10% load",
	"2027-01-05 10:00:00 +12 ms late",
	"2027-01-05 10:00:00-1234-ERROR-boom",
	"2027-01-05 10:00:00-10.0.0.1-ERROR-boom",
}

// expectTime sends a line, and checks the time under which it is stored.
func expectTime(t *testing.T, text, want string, headers ...string) {
	t.Helper()
	g := newGateway(t)
	g.expect(g.post(sentAt, text, headers...), http.StatusOK, "", 1)
	if got := time.Unix(0, g.store.Records()[0].Time).UTC().Format(time.RFC3339); got != want {
		t.Errorf("%s is stored at %s, not %s", text, got, want)
	}
}

func TestWhatFollowsALinesTimeDoesNotMoveIt(t *testing.T) {
	for _, text := range misread {
		expectTime(t, text, "2027-01-05T10:00:00Z")
		expectTime(t, text, "2027-01-05T10:00:00Z", "Idempotency-Key", "k")
	}
}

func TestAWrappedRecordStillGivesItsTime(t *testing.T) {
	for _, text := range []string{
		`2027-01-05 11:00:00 INFO {"timestamp":"2027-01-05T10:00:00Z","event":"e","level":"info"}`,
		`11:00:01.123 [main] INFO {"timestamp":"2027-01-05T10:00:00Z","message":"m"}`,
		`11:00:00.123 [main] INFO  c.a.Access - {"timestamp":"2027-01-05T10:00:00.123Z","status":200}`,
		`[10:00:00 INF] {"timestamp":"2027-01-05T10:00:00Z","status":200}`,
		`2027-01-05 19:00:00,123 INFO access {"timestamp":"2027-01-05T19:00:00.123+09:00","status":200}`,
		`2027-01-05 11:07:00 {"time":"2027-01-05T10:00:00Z"}`,
		`Jan  5 11:07:00 web-1 app[7]: {"time":"2027-01-05T10:00:00Z"}`,
		`INFO stdout {"time":"2027-01-05T10:00:00Z"}`,
	} {
		expectTime(t, text, "2027-01-05T10:00:00Z")
	}
}

func TestALabelledTimeIsNotTheLines(t *testing.T) {
	const text = "INFO: Last backup: 2026-12-15T03:00:00Z"
	expectTime(t, text, "2027-01-05T11:00:00Z")
	expectTime(t, text, "2027-01-05T11:00:00Z", "Idempotency-Key", "k")
}

func TestAnOffsetMayHaveAnyColumnAfterIt(t *testing.T) {
	for _, rest := range []string{"13:00:00 +03 postgres LOG: up", "07:00:00 -03 ann@shop DETAIL:  none", "13:00:00+03,12,up", "13:00:00+0300-INFO-up", "07:00:00-0300-INFO-up", "15:45:00+0545 up", "07:00:00 -03 [7] up", "07:00:00 -03-1234 LOG: up", "07:00:00-03-INFO-up"} {
		expectTime(t, "2027-01-05 "+rest, "2027-01-05T10:00:00Z")
	}
}
