package intake_test

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func numbered(format string, count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

// farField is a line that has the secret card77, and whose field is "yes" though it is not stored as a field.
type farField struct {
	name, field, text string
	// read says that ingest reads the field all the same.
	read bool
}

func farFields() []farField {
	filler := strings.Repeat("-", line.MaxLineBytes)
	wrapped := `{"audit":"yes","c":"card77"}`
	for range 6 {
		wrapped = `{"log":` + string(scan.AppendQuoted(nil, wrapped)) + `}`
	}
	return []farField{
		{"after 1,000 members", "audit", `{"msg":"card77",` + manyMembers + `"audit":"yes"}`, true},
		{"in a folded member", "wide.audit", `{"msg":"card77","wide":{` + manyMembers + `"audit":"yes"}}`, true},
		{"in a wide record of 1 MiB", "audit", `{"audit":"yes",` + manyMembers + `"msg":"card77 ` + filler + `"}`, true},
		{"after 300,000 members", "audit", `{"msg":"card77",` + numbered(`"m%d":1,`, 300_000) + `"audit":"yes"}`, true},
		{"in a long object behind a level", "audit", `INFO got {"audit":"yes","body":"card77 ` + filler + `"}`, true},
		{"after 500 pairs", "audit", `c=card77 ` + numbered("m%d=1 ", 600) + `audit=yes`, true},
		{"before the last 500 pairs", "audit", `INFO card77 audit=yes` + numbered(" m%d=1", 600), true},
		{"at the end of a long message", "audit", `{"level":"info","time":"2027-01-09T05:00:00Z","msg":"paid ` + filler[:200_000] + ` c=card77 audit=yes"}`, true},
		{"beside names that outgrow the line", "audit", `INFO card77 {"audit":"yes","` + strings.Repeat("n", 40) + `":{` + numbered(`"%d":1,`, 200) + `"a":1}}`, true},
		{"after 500 words", "audit", `a=1 b=card77 ` + strings.Repeat("word ", 600) + `audit=yes`, false},
		{"too deep", strings.Repeat("a.", 40) + "audit", `{"msg":"card77",` + strings.Repeat(`"a":{`, 40) + `"audit":"yes"` + strings.Repeat("}", 41), false},
		{"in too deep an array", "a.audit", `{"msg":"card77","a":` + strings.Repeat("[", 70) + `{"audit":"yes"}` + strings.Repeat("]", 70) + `}`, false},
		{"after a fault", "audit", `{"msg":"card77","a":oops,"audit":"yes"}`, false},
		{"in too many wrappers", "audit", wrapped, false},
		{"beyond a cut", "audit", `{"line_cut":true,"message":"card77 aud"}`, false},
	}
}

func TestAnUnseenFieldIsNotAnAbsentOne(t *testing.T) {
	for _, c := range farFields() {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			g := newRuled(t, fmt.Sprintf(`rules: [{match: "-%s:=yes", drop: true}, {match: "%[1]s:=yes", mask: 'card\d+'}]`, c.field))
			check := func(route string) {
				if stored := fmt.Sprint(g.records); len(g.records) == 0 || strings.Contains(stored, "card77") {
					t.Errorf("by %s, %d records are stored: %.80s", route, len(g.records), stored)
				}
			}
			g.postLines(t, c.text)
			check("JSON")
			g.postLines(t, shipped(c.text)...)
			check("ship")
			for _, by := range intaketest.Protocols {
				g.post(t, by, by.Encode([]line.Record{{Time: 1799474400e9, Message: c.text}}))
				check(by.Name)
			}
			if got := g.postLines(t, `{"msg":"plain"}`); got != `{"accepted":0,"dropped":1}` {
				t.Errorf("a line that surely lacks the field gave %s", got)
			}
		})
	}
}

func TestARuleSeesAMemberPastTheLimits(t *testing.T) {
	for _, c := range slices.DeleteFunc(farFields(), func(c farField) bool { return !c.read }) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			if got := newRuled(t, `rules: [{match: "`+c.field+`:=yes", drop: true}]`).postLines(t, c.text); got != `{"accepted":0,"dropped":1}` {
				t.Errorf("a drop gave %s", got)
			}
			for sign, want := range map[string]bool{"": true, "-": false} {
				g := newRuled(t, `{datasets: {kept: {}}, rules: [{match: "`+sign+c.field+`:=yes", dataset: kept}]}`)
				if g.postLines(t, c.text); g.routed != want {
					t.Errorf("the route with the sign %q: %v", sign, g.routed)
				}
			}
		})
	}
}

func TestTextPastTheLimitsDoesNotPassForAField(t *testing.T) {
	t.Parallel()
	g := newRuled(t, `rules: [{match: "path:=/healthz", drop: true}]`)
	if got := g.postLines(t, `{"msg":"x",`+manyMembers+`"note":"a\npath=/healthz\n"}`); got != `{"accepted":1}` {
		t.Errorf("got %s", got)
	}
}

func TestNoPieceIsDroppedOrLeftUnmaskedForWhatAnotherHas(t *testing.T) {
	const failSafe = `rules:
  - {match: "-audit:=yes", drop: true}
  - {match: "-closing", drop: true}
  - {match: "* | json | where -audit:=yes", drop: true}
  - {match: "message:/-$/", drop: true}
  - {match: "audit:=yes closing", mask: hunter2, with: "*"}`
	textOf := func(bytes int) string {
		return `{"msg":"hunter2 ` + strings.Repeat("-", bytes) + ` closing","audit":"yes"}`
	}
	t.Run("ship", func(t *testing.T) {
		t.Parallel()
		text := textOf(parse.MaxLineBytes)
		expectPieces(t, shipUnder(t, failSafe, text), strings.Replace(text, "hunter2", "*", 1))
	})
	t.Run("syslog", func(t *testing.T) {
		t.Parallel()
		g, text := newRuled(t, failSafe), textOf(2*syslog.MaxFrameBytes)
		t.Run("send", func(t *testing.T) { // Its end waits for the port.
			converse(dial(t, (&gateway{t: t}).listen(g.ServeSyslog, intake.Port{}), nil), "<14>1 2027-01-05T10:00:00Z web app - - - "+text+"\n")
		})
		expectPieces(t, g.records, strings.Replace(text, "hunter2", "*", 1))
	})
}

func TestADottedNameIsMaskedInAPieceThatLacksItsObjectsKey(t *testing.T) {
	t.Parallel()
	text := `{"db":{"dump":"` + strings.Repeat("-", parse.MaxLineBytes+100_000) + `","pin":"hunter2"},"card":{"pin":"kept"}}`
	expectPieces(t, shipUnder(t, `rules: [{mask: 'db\.pin=\S+', with: "*"}]`, text), strings.Replace(text, "hunter2", "*", 1))
}

func TestRulesSeeBothTenantsOfALineWithNoRoomForThem(t *testing.T) {
	t.Parallel()
	for _, spare := range []int{0, 5, 100, 100_000, line.MaxLineBytes / 2} {
		for _, pairs := range []string{"", " a=1 tenant=acme"} {
			g := newRuled(t, `rules: [{match: "-tenant:=shop", drop: true}, {match: "tenant:=shop", mask: card77}, {match: "tenant:=acme", mask: pin77}]`)
			message := "card77 pin77 " + strings.Repeat("-", line.MaxLineBytes-spare-len("card77 pin77 "+pairs)) + pairs
			r := httptest.NewRequest(http.MethodPost, "/api/v1/ingest", strings.NewReader(`{"message":"`+message+`"}`))
			r.Header.Set("X-Scope-OrgID", "shop")
			g.ServeHTTP(httptest.NewRecorder(), r)
			if stored := fmt.Sprint(g.records); len(g.records) == 0 || strings.Contains(stored, "card77") || pairs != "" && strings.Contains(stored, "pin77") {
				t.Errorf("with %d bytes to spare and %q, got %.80s", spare, pairs, stored)
			}
		}
	}
}

func TestTheStartOfALaterPieceDoesNotPassForItsLines(t *testing.T) {
	t.Parallel()
	const step = `{"level":"debug"},`
	text := `{"steps":[` + strings.Repeat(step, parse.MaxLineBytes/len(step)) + `{}],"level":"error"}`
	expectPieces(t, shipUnder(t, `rules: [{match: "level:debug", drop: true}]`, text), text)
}

func TestAStageThatStopsAtItsLimitCannotTell(t *testing.T) {
	t.Parallel()
	for stage, body := range map[string]string{"json": `{` + manyMembers + `"audit":"yes"}`, "logfmt": numbered("m%d=1 ", 1100) + "audit=yes"} {
		g := newRuled(t, `rules: [{match: "* | `+stage+` from body | where -audit:=yes", drop: true}]`)
		if got := g.postLines(t, fmt.Sprintf(`{"msg":"a","body":%q}`, body), `{"msg":"b","body":"a=1"}`); got != `{"accepted":1,"dropped":1}` {
			t.Errorf("%s gave %s", stage, got)
		}
	}
}

func TestRulesTriedOnStoredLinesDoWhatIngestDoes(t *testing.T) {
	long := strings.Repeat("-", 3*line.MaxLineBytes)
	for _, c := range append(farFields(),
		farField{"in parts", "audit", `{"msg":"card77 ` + long + ` closing","audit":"yes","body":"` + long + `"}`, true},
		farField{"in parts, and absent", "audit", `{"msg":"card77 ` + long + ` closing"}`, true},
		farField{"in pieces", "audit", `{"audit":"yes","msg":"card77 ` + strings.Repeat(long, 3) + ` closing"}`, true},
	) {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			stored := shipUnder(t, "rules: []", c.text)
			for _, r := range stored { // as a search gives them
				slices.SortFunc(r.Fields, func(a, b line.Field) int { return cmp.Compare(a.Name, b.Name) })
			}
			records, parts := normal.Rejoin(stored)
			for _, match := range []string{c.field + ":=yes", "-" + c.field + ":=yes", "card77 closing"} {
				program, err := rules.Compile([]rules.Rule{{Match: match, Drop: true}})
				if err != nil {
					t.Fatal(err)
				}
				run := program.NewRun(normal.Origins)
				for i, r := range records {
					run.ApplyToPart(&r, parts[i])
				}
				g, dropped := newRuled(t, `rules: [{match: "`+match+`", drop: true}]`), 0
				for _, request := range shipped(c.text) {
					dropped += strings.Count(g.postLines(t, request), `"dropped":1`)
				}
				if run.Hits[0] != dropped {
					t.Errorf("%.40s drops %d, and %d when it is tried", match, dropped, run.Hits[0])
				}
			}
		})
	}
}
