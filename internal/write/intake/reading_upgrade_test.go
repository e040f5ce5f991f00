package intake_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

func TestADateInsideAValueMovesNoLine(t *testing.T) {
	g := newRuled(t, "rules: []")
	for _, text := range []string{
		`{"level":"warn","msg":"@ is past"}`,
		"Order(date=@)", "INFO saved Order(date=@)", "INFO Order(id=7, date=@)", `level=warn msg="@ is past"`, `WARN msg="@ is past"`,
		`INFO payload {"due":"@"}`, `INFO {"due":"@"}`, "WARN window=[@,@]", "GET /orders?range=@,@ 200",
		`INFO payload {"date":"@"}`, `INFO payload {"dates":["@"]}`, "INFO dates [@, @]", "INFO shipped created_at=@",
		"ERROR bad date: @ in row 3", "INFO &{7 @ x}", "INFO map[date:@ id:7]", "INFO <date>@</date>",
	} {
		g.post(t, intaketest.Protocols[0], []byte(strings.ReplaceAll(text, "@", "2026-12-20T08:00:00Z")))
		if got := time.Unix(0, g.records[0].Time).UTC(); got.Year() != 2027 {
			t.Errorf("%s is stored at %v", text, got)
		}
	}
}

func TestADateFarAheadMovesNoLineOfAKeyedRequest(t *testing.T) {
	const ahead, sound = "2099-01-01 00:00:00 certificate expires\n", "2020-01-01 00:00:00 started\n"
	for body, year := range map[string]int{ahead + sound + ahead + "disk full\n": 2020, ahead: 2099} {
		g := newRuled(t, "rules: []")
		r := httptest.NewRequest(http.MethodPost, intaketest.Protocols[0].Path, strings.NewReader(body))
		r.Header.Set("Idempotency-Key", "k")
		g.ServeHTTP(httptest.NewRecorder(), r)
		if len(g.records) != strings.Count(body, "\n") || slices.ContainsFunc(g.records, func(r line.Record) bool { return time.Unix(0, r.Time).UTC().Year() != year }) {
			t.Errorf("%q is stored as %v", body, g.records)
		}
	}
}
