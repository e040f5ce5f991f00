package intake_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// shipped returns the requests that ship makes of a text.
func shipped(text string) (requests []string) {
	now := time.Date(2026, 12, 24, 0, 0, 0, 0, time.UTC)
	for in := (parse.Input{Data: text + "\n", Flush: parse.End, Modified: now, Now: now, Carry: new(parse.Carry)}); in.Data != ""; {
		out, used, _ := new(parse.Parser).Append(nil, 1, in)
		requests, in.Data = append(requests, string(out)), in.Data[used:]
	}
	return requests
}

func shipUnder(t *testing.T, rules, text string) (records []line.Record) {
	g := newRuled(t, rules)
	g.layout.ClusterVersion = shardmap.VersionListedGateways
	for _, request := range shipped(text) {
		g.postLines(t, request)
		records = append(records, g.records...)
	}
	return records
}

// bearers returns a text that can be cut only between a secret's two words, and that text once masked.
func bearers(bytes int) (text, masked string) {
	filler := strings.Repeat("-", 900)
	count := bytes/len(filler) + 1
	return strings.Repeat("Bearer hunter2"+filler, count), strings.Repeat("*"+filler, count)
}

func expectPieces(t *testing.T, records []line.Record, want string) {
	t.Helper()
	var joined strings.Builder
	for _, r := range records {
		joined.WriteString(r.Message)
		if _, numbered := r.Field("line_piece"); !numbered || r.Size() > line.MaxLineBytes || strings.Contains(fmt.Sprint(r.Fields), "hunter2") {
			t.Errorf("a record of %d bytes has %.80v", r.Size(), r.Fields)
		}
	}
	if got := joined.String(); got != want {
		t.Errorf("%d bytes are stored for %d, with %d secrets", len(got), len(want), strings.Count(got, "hunter2"))
	}
}

const bearerMask = `rules: [{match: opening, mask: 'Bearer \w+', with: "*"}]`

func TestAMaskReachesAcrossTwoPieces(t *testing.T) {
	text, masked := bearers(parse.MaxLineBytes)
	expectPieces(t, shipUnder(t, bearerMask, "opening "+text), "opening "+masked)
}

func TestNoMatchRunsFromALinesHeadIntoALaterPiece(t *testing.T) {
	rest := `,"body":"` + strings.Repeat("-", parse.MaxLineBytes) + `"}`
	text := `{"image":"` + strings.Repeat("A", 100_000) + `"` + rest
	expectPieces(t, shipUnder(t, `rules: [{mask: '"image":"[^"]*"', with: "*"}]`, text), "{*"+rest)
	expectPieces(t, shipUnder(t, `rules: [{mask: '^[\d.-]{8,}', with: "*"}]`, "10.1.2.3 "+rest), "* "+rest)
}

func TestAMaskReachesAcrossPiecesOfSyslog(t *testing.T) {
	g := newRuled(t, bearerMask)
	g.layout.ClusterVersion = shardmap.VersionListedGateways
	text, masked := bearers(2 * syslog.MaxFrameBytes)
	t.Run("send", func(t *testing.T) { // Its end waits for the port.
		converse(dial(t, (&gateway{t: t}).listen(g.ServeSyslog, intake.Port{}), nil), "<14>1 2027-01-05T10:00:00Z web app - - - opening "+text+"\n")
	})
	expectPieces(t, g.records, "opening "+masked)
}

func TestARuleOnAnyFieldTakesEveryPiece(t *testing.T) {
	text := `{"path":"/healthz","password":"hunter2","msg":"` + strings.Repeat("-", parse.MaxLineBytes) + `"}`
	expectPieces(t, shipUnder(t, `rules: [{match: "path:=/healthz", drop: true}]`, text), "")
	expectPieces(t, shipUnder(t, `rules: [{match: "-path:=/healthz", drop: true}, {mask: 'password=\S+'}]`, text), strings.Replace(text, "hunter2", "*", 1))
}
