package intake_test

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

const secretRemovals = `rules:
  - remove: [password, pin, api_key, auth, users.pin, users.password, wide.pin]
  - remove: [hostname, host, traceId, trace_id, user_agent, path]`

// removedLayouts are as secretLayouts, with the secret in a field that is removed.
var removedLayouts = []string{
	"INFO login user=kept password=@",
	`level=info msg=kept password="a @"`,
	`level=info msg=kept password="a \"@\" b"`,
	`level=info msg="login password=@ kept"`,
	`user=kept password=a password=@`,
	"\x1b[90m10:00AM\x1b[0m \x1b[32mINF\x1b[0m login \x1b[36muser=\x1b[0mkept \x1b[36mpassword=\x1b[0m@",
	"joined user=kept hostname=@",
	"a=1 b=kept then password=@ was tried",
	"ERROR kept\n  at main\n  password=@",
	`I0109 06:00:00.123456 1 main.go:7] "kept" password="@"`,
	`level=info user=kept msg="{\"pin\":\"@\"}"`,
	`{"msg":"kept","pin":"@"}`,
	`{"a":"kept","p\u0069n":"@"}`,
	`{"msg":"kept, and tried 123456@","pin":"123456@","url":"/in?p=123456@"}`,
	`{"msg":"kept","auth":{"a":{"b": "@"},"c":["@"]},"hostname":"@"}`,
	`{"msg":"kept","pin":"a","pin":"@"}`,
	`{"msg":"kept","users":[{"pin":"@"},{"password":"@"}]}`,
	"{\n\t\"pin\":\t\"\\u00e9@\",\n\t\"user\":\t\"kept\"\n}",
	`2027-01-09 06:00:00 INFO kept {"a":1,"auth":{"b":"@"}}`,
	`2027-01-09 06:00:00 INFO kept {"pin":"@","cut":`,
	`2027-01-09 06:00:00 INFO kept {"a":1,"pin":"@`,
	`{"msg":"kept",` + manyMembers + `"pin":"a\n@","users":[{"pin":"@"}]}`,
	`{"msg":"kept","password":[ {"a": "@"} ]}`,
	`{"msg":"kept","a":oops,"password":"@"}`,
	`{"msg":"kept","wide":{` + manyMembers + `"pin":"@"}}`,
	`10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] "GET /reset/@ HTTP/1.1" 200 12 "kept" "-"`,
	`10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] "GET / HTTP/1.1" 200 12 "kept" "@"`,
}

func TestARemovedValueReachesNoStoredByte(t *testing.T) {
	g := newRuled(t, secretRemovals)
	wrappers := []string{`{"log":%s,"stream":"stdout"}`, `{"message":%s}`, `stream=stdout msg=%s`}
	rapid.Check(t, func(t *rapid.T) {
		secret := rapid.StringMatching(`[\w.+/é-]{0,6}Zq8[\w.+/=:é-]{0,6}`).Draw(t, "secret")
		by := rapid.SampledFrom(intaketest.Protocols).Draw(t, "protocol")
		wrapping := rapid.SliceOfN(rapid.SampledFrom(wrappers), 0, 2).Draw(t, "wrappers")
		for _, layout := range removedLayouts {
			text := strings.ReplaceAll(layout, "@", secret)
			for _, wrapper := range wrapping {
				text = fmt.Sprintf(wrapper, scan.AppendQuoted(nil, text))
			}
			g.post(t, by, by.Encode([]line.Record{{Time: 1799474400e9, Message: text, Fields: []line.Field{{Name: "api_key", Value: secret}}}}))
			stored := fmt.Sprint(g.records)
			if !strings.Contains(text, "\n") {
				g.post(t, intaketest.Protocols[0], []byte(text))
				stored += fmt.Sprint(g.records)
			}
			if at := strings.Index(stored, "Zq8"); at >= 0 || !strings.Contains(stored, "kept") || strings.Contains(stored, "{api_key ") {
				t.Fatalf("%.200q by %s is stored as %.600q", text, by.Name, stored[max(at-400, 0):])
			}
		}
	})
}

func TestARemovalLeavesTheRestOfItsLine(t *testing.T) {
	g := newRuled(t, `rules: [{remove: [id, k8s.app, bytes]}, {match: "id:*", drop: true}, {mask: 'card=\d+'}]`)
	for text, want := range map[string]string{
		`{"msg":"took 3 ms","id":3,"user":{"id":3},"items":[{"id":1},{"id":2}]}`:            `took 3 ms [{items [{"id":1},{"id":2}]} {user.id 3}]`,
		`{"msg":"checkout-web is up","k8s":{"app":"checkout-web"},"a":"checkout-web"}`:      `checkout-web is up [{a checkout-web}]`,
		`paid n=3 id=3 order_id=3 card=77`:                                                  `paid n=3 id=[masked] order_id=3 [masked] [{card [masked]} {n 3} {order_id 3}]`,
		`{"msg":"10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] \"GET /200 HTTP/1.1\" 200 200"}`: `10.0.0.1 - - [09/Jan/2027:06:00:00 +0000] "GET /200 HTTP/1.1" 200 [masked] [{client_ip 10.0.0.1} {method GET} {path /200} {protocol HTTP/1.1} {status 200}]`,
	} {
		g.postLines(t, text)
		if len(g.records) != 1 || fmt.Sprint(g.records[0].Message, " ", g.records[0].Fields) != want {
			t.Errorf("%s is stored as %v", text, g.records)
		}
	}
}

func TestAPushedTextShowsWhereAFieldWasRemoved(t *testing.T) {
	g := newRuled(t, `rules: [{remove: [pin, n]}]`)
	for _, text := range []string{`{"msg":"a","pin":"Zq8","n":77,"b":"c"}`, `{"msg":"a","pin":"Z\u00718","n":77,"b":"c"}`} {
		g.post(t, intaketest.Protocol{Path: "/loki/api/v1/push", ContentType: "application/json"},
			fmt.Appendf(nil, `{"streams":[{"stream":{"app":"x"},"values":[["1799474400000000000",%q]]}]}`, text))
		if got, _ := pushed.Text(&g.records[0], new([]byte)); got != `{"msg":"a","pin":"[masked]","n":"[masked]","b":"c"}` {
			t.Errorf("%s reads as %s", text, got)
		}
	}
}

func TestARemovalCoversALongLine(t *testing.T) {
	g := newRuled(t, `rules: [{remove: [pin, auth.key]}, {mask: unused}]`)
	for _, size := range []int{100 << 10, line.MaxLineBytes - 40, 3 << 19} {
		long := strings.Repeat("x", size)
		for _, text := range []string{
			`{"msg":"kept ` + long + `","pin":"Zq8","auth":{"key":"Zq8"}}`,
			`{"msg":"kept","pin":"Zq8` + long + `Zq8","b":"` + long + `"}`,
			`INFO kept {"a":"` + long + `","pin":"Zq8 Zq8Zq8 Zq8Zq8","auth":{"key":"Zq8"}}`,
			`msg=kept a=` + long + ` pin="Zq8 Zq8Zq8 Zq8Zq8" b=1`,
			`kept ` + long + ` pin=Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8Zq8`,
		} {
			g.postLines(t, text)
			stored := fmt.Sprint(g.records)
			if strings.Contains(stored, "Zq8") || strings.Contains(stored, "{pin ") || strings.Contains(stored, "{ }") ||
				!strings.Contains(stored, "kept") || strings.Count(stored, "x") < size {
				t.Errorf("%d bytes: %q is stored as %q", size, strings.ReplaceAll(text, long, "…"), strings.ReplaceAll(stored, "x", ""))
			}
		}
	}
}
