package intake_test

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// unconfirmedBodies each have something that releases have read in more than one way.
var unconfirmedBodies = []string{
	`2027-01-05 10:00:00 ERROR booking failed {"timestamp":"2027-01-02T08:00:00Z"}`,
	`11:00:00.000 [main] INFO {"timestamp":"2027-01-05T10:00:00Z","message":"m"}`,
	"2027-01-05 10:00:00 -12.5 C in reefer", "2027-01-05 10:00:00 +03 postgres LOG: up", "2027-01-05 05:00:00 CST [7] ERROR:  x",
	"INFO: Last backup: 2026-12-15T03:00:00Z", "2030-01-01 00:00:00 certificate expires", "[05-Jan-2027 10:00:00 Europe/Berlin] up",
	"2027-01-05 10:00:00 - alert - INFO - sent", "2027-01-05T10:00:00+00:00 Mail delivery: failed", "no time",
	`2027-01-05 10:00:00 up {"msg":"a=1 b=2 2027-01-05 10:00:00 x"}`, `1799143200 a "GET / HTTP/1.1" 200 {"a":1}`,
	`1.2.3.4 - - [05/Jan/2027:10:00:00 +0000] "GET / HTTP/1.1" 200 5 {"status":"ok"}`,
	`{"timestamp":"2027-01-05T10:00:00Z","job":"x","line":"y"}`, indented, "[" + indented + "]", strings.TrimSpace(timed),
}

func expectOneReading(t *testing.T, body string) {
	t.Helper()
	plain, keyed := newGateway(t), newGateway(t)
	without, with := plain.post(sentAt, body), keyed.post(sentAt, body, "Idempotency-Key", "k")
	if a, b := plain.store.Records(), keyed.store.Records(); without.Code != with.Code || !reflect.DeepEqual(a, b) {
		t.Errorf("%.300q\nwithout a key: %d %.600s\n     with one: %d %.600s", body, without.Code, intaketest.Format(a...), with.Code, intaketest.Format(b...))
	}
}

func TestAKeyNeverChangesTheReading(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 300 {
		var body strings.Builder
		for range 1 + random.IntN(5) {
			body.WriteString(unconfirmedBodies[random.IntN(len(unconfirmedBodies))] + "\n")
		}
		expectOneReading(t, body.String())
	}
	long := strings.Repeat("x", line.MaxLineBytes)
	expectOneReading(t, "2027-01-05 10:00:00 - alert - INFO - "+long)
	expectOneReading(t, `{"timestamp":"2027-01-05T10:00:00Z","job":"x","line":"`+long+`"}`)
}

func FuzzAKeyNeverChangesTheReading(f *testing.F) {
	for _, body := range unconfirmedBodies {
		f.Add(body + "\n" + body)
	}
	f.Fuzz(expectOneReading)
}
