package text

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

var clock = stamp.Context{Near: time.Date(2026, 6, 1, 0, 0, 0, 0, time.UTC).UnixNano()}

// describe writes what was found as "time|level|name=value|object". The time
// 2026-03-17T09:00:00Z is written as T.
func describe(body string) string {
	l := new(Reader).Read(body, clock, new(scan.Arena))
	parts := []string{"", l.Level}
	if l.Timed {
		parts[0] = strings.Replace(time.Unix(0, l.Stamp.Nanos).UTC().Format(time.RFC3339Nano), "2026-03-17T09:00:00Z", "T", 1)
	}
	for _, f := range l.Fields {
		parts = append(parts, f.Name+"="+f.Value)
	}
	if l.Object != "" {
		parts = append(parts, l.Object)
	}
	return strings.Join(parts, "|")
}

func expect(t *testing.T, cases map[string]string) {
	t.Helper()
	for body, want := range cases {
		if got := describe(body); got != want {
			t.Errorf("%q\n got %s\nwant %s", body, got, want)
		}
	}
}

func TestTimeInAnyColumn(t *testing.T) {
	expect(t, map[string]string{
		`"2026-03-17 09:00:00","up"`:                      "T|",
		`7,web,"2026-03-17","09:00:00",up`:                "T|",
		"https 2026-03-17T09:00:00Z app/balancer":         "T|",
		"# Time: 2026-03-17T09:00:00Z":                    "T|",
		"[pid: 1|app: 0] ::1 [Tue Mar 17 09:00:00 2026] ": "T|",
		"shop prod 2026-03-17 09:00:00 WARN slow":         "T|WARN",
		"web shop 2026-03-17T09:00:00Z up":                "T|",
		"the lease runs out 2026-03-17T09:00:00Z":         "|",
		"stamp:2026-03-17T09:00:00Z up":                   "T|",
		"March 17th 2026, 9:00:00 am up":                  "T|",
		"web,1773738000000,up":                            "T|",
		"1234567890,2026-03-17 09:00:00,up":               "T|",
		"19:39:12.186 INFO travels: 2026-03-17 09:00:00":  "|INFO",
		"ERROR cannot parse date: 2026-03-17 09:00:00":    "|ERROR",
		"Tue Mar 17 09:00:00 CST 2026 up":                 "T|",
		"20260317-9:0:0|up":                               "T|",
		"1773738000 up":                                   "T|",
		"[1773738000000] up":                              "T|",
		"order 1773738000 is late: sorry":                 "|",
		"order due 2020-01-01 10:00:00, no error":         "|",
		"03/04/2026 09:00:00 INFO due [2026-03-17 09:00]": "|INFO",
		"1970-01-01 00:00:05 ERROR no clock":              "|ERROR",
	})
}

func TestLevels(t *testing.T) {
	const at = "2026-03-17 09:00:00"
	expect(t, map[string]string{
		at + " error vpxd[1] failed":              "T|error",
		at + " alert sent to ann":                 "T|",
		at + " no error here":                     "T|",
		at + " [main] [info ] up":                 "T|info",
		at + " | shop | Warning | slow":           "T|Warning",
		at + " - shop - error - boom":             "T|error",
		at + ",shop,error,boom":                   "T|error",
		at + " [9] ann@shop LOG:  ready":          "T|info",
		"[" + at + ": ERROR/Worker-1] boom":       "T|ERROR",
		"[" + at + " UTC] PHP Warning:  slow":     "T|Warning",
		at + " [a 1] [b 2] [c 3] [d 4] ERROR no":  "T|ERROR",
		"Information," + at + ",up":               "T|Information",
		at + " CET [9] LOG closing":               "2026-03-17T08:00:00Z|info",
		"081109 203615 148 INFO dfs: up":          "|INFO",
		at + " E! boom":                           "T|error",
		"03-17 09:00:00.000  12  13 W Tag: slow":  "T|warn",
		"E20260317 09:00:00.000000 1 a.cc:1] no":  "T|error",
		"4:M 17 Mar 2026 09:00:00.000 # lost":     "T|warn",
		"fail: Shop.Checkout[0]\n      no":        "|fail",
		"\x1b[31mERROR\x1b[0m boom":               "|ERROR",
		"error rates are low":                     "|",
		"Mar 17 09:00:00 web-1 app[2]: ERROR no":  "T|ERROR|host=web-1|app=app",
		"first line\n2026-03-17 09:00:00 ERROR x": "|",
	})
}

func TestRecordsBehindAPrefix(t *testing.T) {
	const at = "2026-03-17T09:00:00Z"
	expect(t, map[string]string{
		`level=error msg="said \"no\"" dir="C:\Users"`: `||level=error|msg=said "no"|dir=C:\Users`,
		`x=1 is not logfmt`:                            "|",
		at + " INFO paid a=1 then order=77 user=ann":   "T|INFO|order=77|user=ann",
		at + " INFO paid order=77, user=ann":           "T|INFO|order=77|user=ann",
		at + " INFO User(id=1, name=ann, age=7)":       "T|INFO",
		at + " INFO GET /?a=1&b=2 c=3":                 "T|INFO",
		at + "\terror\tno {x}\t{\"a\": {\"b\": 1}}":    `T|error|{"a": {"b": 1}}`,
		at + ` shop.ERROR: boom {"a":1} []`:            `T|ERROR|{"a":1}`,
		`app[7]: {"level":"warn"}`:                     `||{"level":"warn"}`,
		`[pod/web-7/app] {"a":1}`:                      `||pod=web-7|container=app|{"a":1}`,
		"\x1b[2Kdb-1   | ready":                        "||container=db-1",
		"caddy | a=1 b=2":                              "||container=caddy|a=1|b=2",
		"name | value":                                 "|",
	})
}

func TestAccessLogs(t *testing.T) {
	const at, get = "[17/Mar/2026:09:00:00 +0000]", "method=GET|path=/a?b=1|protocol=HTTP/1.1"
	expect(t, map[string]string{
		`::1 - ann ` + at + ` "GET /a?b=1 HTTP/1.1" 502 7 "-" "curl \"8\"" rt=1 up=2`: "T||client_ip=::1|user=ann|" + get + `|status=502|bytes=7|user_agent=curl \"8\"|rt=1|up=2`,
		`[pid: 1] ::1 ` + at + ` POST /a => 47 bytes (HTTP/1.1 500) 9 headers`:        "T||method=POST|path=/a|status=500",
		"GET /a 404 1.2 ms":  "||method=GET|path=/a|status=404",
		"GET /a took 404 ms": "|",
		`shop:80 192.0.2.7 - - ` + at + ` "GET /a?b=1 HTTP/1.1" 304 -`:                      "T||client_ip=192.0.2.7|" + get + "|status=304",
		`192.0.2.7 - - ` + at + ` "\x16\x03" 400 0 "-" "-"`:                                 "T||client_ip=192.0.2.7|status=400|bytes=0",
		`INFO:     192.0.2.7:5 - "GET /a?b=1 HTTP/1.1" 500 Internal Server Error`:           "|INFO|" + get + "|status=500",
		`192.0.2.7:5 ` + at + ` in be/a 0/0/7/14/148 503 113 - - 0/0 "GET /a?b=1 HTTP/1.1"`: "T||" + get + "|status=503",
	})
}

func TestAStatusBeforeTheRequestIsNotMistakenForItsSize(t *testing.T) {
	const head, get, read = "::1 - - [17/Mar/2026:09:00:00 +0000] ", ` "GET /a HTTP/1.1" `, "T||client_ip=::1|method=GET|path=/a|protocol=HTTP/1.1"
	expect(t, map[string]string{
		head + " 200" + get + `512 "-" "curl" "-"`:  read + "|status=200|bytes=512|user_agent=curl",
		head + " 502" + get + `404 "-" "curl"`:      read + "|status=502|bytes=404|user_agent=curl",
		head + " 504" + get + `0 "-" "curl"`:        read + "|status=504|bytes=0|user_agent=curl",
		head + `"200"` + get + `"48211" "-" "curl"`: read + "|status=200|bytes=48211|user_agent=curl",
		head + "0.003 200" + get + "157 340":        read + "|status=200",
		// These have a duration there.
		head + "200" + get + "502 157": read + "|status=502|bytes=157",
		head + "157" + get + "502":     read + "|status=502",
		// This has a user's number before its time.
		"::1 - 200 [17/Mar/2026:09:00:00 +0000]" + get + "520 0": "T||client_ip=::1|user=200|method=GET|path=/a|protocol=HTTP/1.1|status=520|bytes=0",
	})
}

func TestArraysOfRecords(t *testing.T) {
	for text, want := range map[string][]string{
		`[{"a":1}, {}]`:           {`{"a":1}`, `{}`},
		`{"Records": [{"a":1}]}`:  {`{"a":1}`},
		`{"a":[{"b":1}],"c":2}`:   nil,
		`{"resourceLogs":[{}]}`:   nil,
		`[{"a":1}, 2]`:            nil,
		`[{"a":1}] and some more`: nil,
		`[main] up`:               nil,
	} {
		var got []string
		if records := RecordsOf(text, new(scan.Arena)); records != nil {
			got = slices.Collect(records)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s gave %q", text, got)
		}
	}
}

var samples = map[string]string{
	"prose":  "payment failed for order 88-4123 after 3 attempts with the card issuer",
	"java":   "2026-03-17 09:00:00,100 ERROR [main] c.e.Shop - payment failed for order 88-4123",
	"logfmt": `time=2026-03-17T09:00:00Z level=error msg="payment failed" order=88-4123`,
	"access": `192.0.2.7 - - [17/Mar/2026:09:00:00 +0000] "GET /cart HTTP/1.1" 200 512 "-" "curl/8"`,
}

func TestReadingAllocatesNothing(t *testing.T) {
	r, arena := new(Reader), new(scan.Arena)
	for name, body := range samples {
		if n := testing.AllocsPerRun(10, func() { r.Read(body, clock, arena) }); n > 0 {
			t.Errorf("%s: %v allocations", name, n)
		}
	}
}

func BenchmarkRead(b *testing.B) {
	r, arena := new(Reader), new(scan.Arena)
	for name, body := range samples {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				r.Read(body, clock, arena)
			}
		})
	}
	b.Run("rejected", func(b *testing.B) {
		body := samples["prose"]
		for b.Loop() {
			MayHoldFields(body)
		}
	})
}

func FuzzRead(f *testing.F) {
	for _, body := range samples {
		f.Add(body)
	}
	f.Add("web-1 | Mar 17 09:00:00 h a[1]: \x1b[1m[E] x {\"a\":1}")
	layout, _ := stamp.NewLayout("%d/%m %I%p %z")
	f.Fuzz(func(t *testing.T, body string) {
		RecordsOf(body, new(scan.Arena))
		for _, r := range []Reader{{}, {Layout: layout}} {
			r.ReadAside(r.Read(body, clock, new(scan.Arena)).Aside)
			for _, field := range r.Read(body, clock, new(scan.Arena)).Fields {
				if field.Name == "" {
					t.Fatalf("%q has a field with no name", body)
				}
			}
		}
	})
}
