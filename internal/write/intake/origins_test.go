package intake_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

// readLayouts have a secret in place of @, in text from which ingest reads a field.
var readLayouts = []string{
	"[pod/@/worker] level=warn msg=slow",
	"[pod/web/@] INFO slow",
	"[pod/@/worker] level=warn pod=web msg=slow",
	"@-1  | 2027-01-09 06:00:00 ERROR failed",
	"\x1b[36m@-1  |\x1b[0m 2027-01-09 06:00:00 \x1b[31mERROR\x1b[0m failed",
	"Jan  9 06:00:00 web-1 @[12]: started",
	"Jan  9 06:00:00 @ sshd[12]: started",
	"level=info msg=paid service=@ app=web",
	"level=info msg=paid app=@",
	"level=info msg=paid tenant=@",
	"level=@ msg=paid",
	"level=info level=@ msg=paid",
	"severity=@ msg=paid",
	"INFO paid host=@ traceId=a1",
	"INFO paid trace_id=@ time=now",
	"INFO paid time=@ message=@",
	`INFO paid user="a \"@\" b" n=1`,
	"INFO paid user=ann user=@ n=1",
	"INFO paid user=a%20@%2F, n=1",
	"\x1b[32mINF\x1b[0m paid \x1b[36muser=\x1b[0ma\x1b[1m@\x1b[0m \x1b[36mn=\x1b[0m1",
	`a=1 b=2 then service=@ was tried`,
	`INFO paid {"order":{"by":"\u00e9@\/","tags":["a","@"]}}`,
	`INFO paid {"service_name":"@","hostname":"@"}`,
	`INFO paid {"users":[{"name":"@"}]}`,
	`INFO paid {` + manyMembers + `"user":"@"}`,
	`INFO paid {"wide":{` + manyMembers + `"user":"@"}}`,
	`I0109 06:00:00.123456 1 main.go:7] "paid" pod="@"`,
	`I0109 06:00:00.123456 1 main.go:7] "paid" pod="kube/@" n=1`,
	`@ - - [09/Jan/2027:06:00:00 +0000] "GET /a HTTP/1.1" 200 12`,
	`10.0.0.1 - @ [09/Jan/2027:06:00:00 +0000] "GET /a HTTP/1.1" 200 12`,
	`10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] "GET /reset/@?a=%40b HTTP/1.1" 200 12 "-" "curl"`,
	`10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] "GET /a HTTP/1.1" 200 12 "http://a/@" "curl \"@\""`,
	`2027-01-09 06:00:00 INFO "GET /@ HTTP/1.1" 200 {"path":"/b"}`,
	`GET /reset/@ 500 12.3 ms`,
	`[GIN] 2027/01/09 - 06:00:00 | 500 | 1ms | 10.0.0.1 | GET "/@"`,
}

// Each mask takes the end of the secret with some of the text beside it, so it often finds nothing in a value by itself.
func TestNoFieldKeepsWhatIsMaskedInTheTextThatItWasReadFrom(t *testing.T) {
	t.Parallel()
	wrappers := []string{`{"log":%s,"stream":"stdout"}`, `stream=stdout msg=%s`}
	// These select by fields, which must not spare those.
	const selecting = `{match: "path:=/x OR user:=x OR pod:=x OR client_ip:=x OR referer:=x", drop: true}`
	rapid.Check(t, func(t *rapid.T) {
		secret := "q" + strings.Join(rapid.Permutation(strings.Split("QZXJVK", "")).Draw(t, "secret"), "q") + "q"
		before, after := rapid.IntRange(0, 24).Draw(t, "before"), rapid.IntRange(0, 24).Draw(t, "after")
		wrapping := rapid.SliceOfN(rapid.SampledFrom(wrappers), 0, 2).Draw(t, "wrappers")
		labels := rapid.SampledFrom([][]line.Field{nil, {{Name: "app", Value: "shop"}, {Name: "pod", Value: "p"}, {Name: "user", Value: "u"}, {Name: "service", Value: "s"}}}).Draw(t, "labels")
		// An earlier mask moves the text, and may leave its layout unreadable.
		earlier := rapid.SampledFrom([]string{"none", `HTTP/1.1|pod/|INFO`, `\d\d:\d\d`, `q` + secret[1:2]}).Draw(t, "earlier")
		by := rapid.SampledFrom(intaketest.Protocols).Draw(t, "protocol")
		mask := fmt.Sprintf(`.{0,%d}%s.{0,%d}`, before, regexp.QuoteMeta(secret[3:]), after)
		if rapid.Bool().Draw(t, "needs more") { // than the value has
			mask = fmt.Sprintf(`.{%d}%s|%[2]s.{%[3]d}`, before+8, regexp.QuoteMeta(secret[3:]), after+4)
		}
		g := newRuled(t, fmt.Sprintf(`rules: [%s, {mask: '%s', with: '<earlier>'}, {mask: '%s'}]`, selecting, earlier, mask))
		for _, layout := range rapid.SliceOfN(rapid.SampledFrom(readLayouts), 10, 10).Draw(t, "layouts") {
			text := strings.ReplaceAll(layout, "@", secret)
			for _, wrapper := range wrapping {
				text = fmt.Sprintf(wrapper, scan.AppendQuoted(nil, text))
			}
			check := func(route string) {
				for _, r := range g.records {
					stored := fmt.Sprintf("%q", r.Fields)
					isMasked := strings.Contains(r.Message, "[masked]") && !strings.Contains(r.Message, secret[3:])
					if at := strings.Index(stored, secret[3:]); at >= 0 && isMasked {
						t.Fatalf("%.200q by %s is stored as %.200q with %.300s", text, route, r.Message, stored[max(at-200, 0):])
					}
				}
			}
			g.post(t, by, by.Encode([]line.Record{{Time: 1799474400e9, Message: text, Fields: labels}}))
			check(by.Name)
			g.post(t, intaketest.Protocols[0], []byte(strings.Join(shipped(text), "")))
			check("ship")
			g.records = syslogUnder(t, g, text)
			check("syslog")
		}
	})
}

func TestMasksInTurnLeaveNoMatchInAnyText(t *testing.T) {
	t.Parallel()
	tokens := rapid.SampledFrom([]string{
		"[pod/", "a/b] ", "web-1 | ", "INFO ", " ", "a=", "b=1", "Z9", `"`, `\"`, `\u0041`, "\x1b[1m", "\n", "{", "}", "[", "]", `"pin":`, ",", "é", `"GET /Z9 HTTP/1.1" 200 `,
	})
	masks := rapid.SampledFrom([]string{`\S+ `, `.{3}=`, `pin=\S+`, `"[^"]*"`, `/.`, `a`, `\[.+`, `.$`, `INFO .*`})
	rapid.Check(t, func(t *rapid.T) {
		var list []rules.Rule
		for _, mask := range rapid.SliceOfN(masks, 1, 4).Draw(t, "masks") {
			list = append(list, rules.Rule{Mask: mask, With: new(rapid.SampledFrom([]string{"", "#", "<longer>"}).Draw(t, "with"))})
		}
		program, err := rules.Compile(append(list, rules.Rule{Mask: "Z9", With: new("#")}))
		if err != nil {
			t.Fatal(err)
		}
		run := program.NewRun(normal.Origins)
		for range 50 {
			r := line.Record{Message: strings.Join(rapid.SliceOfN(tokens, 1, 20).Draw(t, "text"), "")}
			for _, o := range normal.Origins(r.Message) {
				r.Fields = append(r.Fields, o.Field)
			}
			run.Apply(&r)
			if stored := fmt.Sprint(r.Message, r.Fields); strings.Contains(stored, "Z9") {
				t.Fatalf("got %q", stored)
			}
		}
	})
}

// syslogUnder returns what a gateway's rules make of a syslog message.
func syslogUnder(t *rapid.T, g *ruled, text string) (records []line.Record) {
	program, _ := rules.Compile(g.layout.Settings.Rules()) // The settings have checked them.
	decode := func(b *normal.Builder) error {
		syslog.Add(b, "<14>1 2027-01-05T10:00:00Z web app - - - "+text, "peer")
		return nil
	}
	_, err := normal.Run(normal.Options{InputBytes: len(text)}, decode, func(chunk normal.Chunk) error {
		r := intaketest.Clone(chunk.Records[0])
		program.NewRun(normal.Origins).Apply(&r)
		records = append(records, r)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return records
}

func TestOnlyTheFieldsThatWereReadFromMaskedTextAreMasked(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ mask, text, want string }{
		{`pod/[^/]+`, "[pod/sesame/worker] level=warn msg=slow", "pod=# container=worker level=warn"},
		{`pod/ses`, "[pod/sesame/worker] WARN slow", "pod=#ame"},
		{`pg://\S+`, "Jan  9 06:00:00 web-1 pg[12]: ERROR to pg://a", "app=pg"},
		{`body .*`, "ERROR body ERROR", "level=ERROR"},
		{`^\S+ `, "ERROR body ERROR", "level=#"},
		{`^\S+ `, "WARNING body", "level=warn level_original=#"},
		{`paid \w{3}`, "INFO paid sesame=1 n=2", "#ame=1 n=2"},
		{`s":\{"\w{3}`, `INFO paid {"cards":{"sesame":1},"n":2}`, "cards.#ame=1 n=2"},
		{`"\w+":"a"`, `INFO paid {"user":"a"}`, "user=#"},
		{`" \d+ `, `a - - [09/Jan/2027:06:00:00 +0000] "GET /a HTTP/1.1" 200 200`, "status=# bytes=200"},
	} {
		g := newRuled(t, `rules: [{mask: '`+c.mask+`', with: "#"}]`)
		g.post(t, intaketest.Protocols[2], intaketest.Protocols[2].Encode([]line.Record{{Time: 1799474400e9, Message: c.text}}))
		for pair := range strings.FieldsSeq(c.want) {
			name, want, _ := strings.Cut(pair, "=")
			if got, _ := g.records[0].Field(name); got != want {
				t.Errorf("under %s, %q is stored as %v", c.mask, c.text, g.records)
			}
		}
	}
}
