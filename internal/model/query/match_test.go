package query_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestMatch(t *testing.T) {
	f := func(source string, want bool, messages ...string) {
		t.Helper()
		for _, message := range messages {
			r := line.Record{Message: message, Fields: []line.Field{
				{Name: "level", Value: "Warn"}, {Name: "host", Value: "web-17"}, {Name: "empty"},
				{Name: "big", Value: "9007199254740993"},
			}}
			if syntax.MustParse(source).Match(&r) != want {
				t.Errorf("%s on %q: want %v", source, message, want)
			}
		}
	}
	f(`88-4123`, true, "order=88-4123,", "ORD_88-4123", "188-4123 88-4123", "\xff88-4123\xff", "注文88-4123が")
	f(`88-4123`, false, "188-4123", "88-41234", "88 4123", "é88-4123", "88-4123\u0301")
	f(`"connection reset"`, true, "read: Connection RESET by peer", "connection re\u017fet")
	f(`"connection reset"`, false, "connection  reset", "connection resets", "reset connection")
	f(`error`, true, "\x1b[31mERROR\x1b[0m", "\x1b[01;31m\x1b[Kerror")
	f(`error`, true, "\x1b["+strings.Repeat("1", query.MaxEscapeParameters)+"mERROR")
	f(`0`, false, strings.Repeat("0", line.MaxLineBytes))
	f(`31m`, false, "\x1b[31m ERROR")
	f(`31`, false, "\x1b[31;1mERROR")
	f(`ΟΔΌΣ`, true, "οδός")
	f(`strasse`, false, "straße")
	f(`京都`, true, "東京都庁")
	f(`/api/orders`, true, "GET /api/orders/7", "http://h/api/orders")
	f(`/api/orders`, false, "/api/orders2")
	f(`time*`, true, "a timeout", "read_time")
	f(`time*`, false, "runtime")
	f(`*time`, true, "runtime")
	f(`*time`, false, "timeout")
	f(`*EOU*`, true, "timeout")
	f(`/5\d\d ms/`, true, "took 1503 ms")
	f(`/5\d\d ms/`, false, "took 503 MS")
	f(`/(?i)ms/`, true, "503 MS")
	f(`/^web-\d+$/ warn level:WARN host:web host:=web-17 empty:* empty:="" empty:""`, true, "")
	f(`level:=warn OR host:=web OR message:warn OR other:* OR other:="" OR host:"" OR "warn web"`, false, "")
	f(`-other:x NOT other:<5`, true, "")
	f(`big:>9007199254740992 big:<9007199254740994`, true, "")
	f(`88-4123`, true, "%2F88-4123", "88-4123을", "88-\x1b[1m4123", `["a\n88\u002d4123"]`)
	f(`2F`, false, "%2F88")
	f(`KeyError`, true, "#012KeyError", `x\nKeyError`, "⚠\ufe0fKeyError", "サーバーKeyError")
	f(`KeyError`, false, "#018KeyError", `x\aKeyError`, "é\x1b[0mKeyError")
	f(`cafe*`, false, "café", "cafe\u0301")
	f(`가`, false, "각")
	f(`message:>=500`, true, "500", "500.0", "+501", "5e2", "0600", "1e400")
	f(`message:>=500`, false, "499.999", "-600", "500ms", " 500", "", "0x1000", "Inf", "NaN", "1_000", ".", "1e")
}

func TestWholeValuesCompareByTheirKind(t *testing.T) {
	f := func(source string, want bool, values ...string) {
		t.Helper()
		for _, v := range values {
			if syntax.MustParse(source).Match(&line.Record{Fields: []line.Field{{Name: "f", Value: v}}}) != want {
				t.Errorf("%s on %q: want %v", source, v, want)
			}
		}
	}
	f(`f:1`, true, "1.0", "+1", "exit -1", `[2,1]`, `["1"]`)
	f(`f:1`, false, "-1", "1.5", `[-1]`)
	f(`f:0e481234`, false, "0e999999", "0")
	f(`f:1.5s f:>1s f:[1s TO 1m]`, true, "1500ms")
	f(`f:>1s OR f:>1`, false, "2 s", "2d", "999ms")
	f(`f:10.0.0.0/8 f:10.* f:10.1.*.* f=10.1.* f:>10.0.0.9`, true, "10.1.2.3", "::ffff:10.1.2.3")
	f(`f:10.0.0.0/8 OR f:10.* OR f:10.*.*.* OR f=10.* OR f:<10.0.0.9`, false, "110.1.2.3", "172.10.1.2", "fe80::1")
	f(`"f":fe80::1`, true, "FE80:0::1%eth0")
	f(`f:"fe80::1"`, false, "FE80:0::1%eth0")
	f(`f:=prod f:="[\"prod\",\"eu\"]" -f:/prod.*eu/`, true, `["prod","eu"]`)
	f(`f.a.b:=é f.a.b:* -f.a:* -f.c:é`, true, `[{"a":{"b":"e\u0301"}}]`, `[{"c":1},{"a.b":["é"]}]`)
}

func BenchmarkMatchValue(b *testing.B) {
	const v = "Payment authorisation for order 71-20456 of customer 1830021 was retried 3 times and then declined by the issuer after 412 ms"
	for _, source := range []string{`88-4123`, `timeout`, `"connection reset"`, `*ssuing*`, `/5\d\d ms/`, `überfällig`} {
		n := syntax.MustParse(source).Filter
		b.Run(source, func(b *testing.B) {
			b.SetBytes(int64(len(v)))
			for b.Loop() {
				n.MatchValue(v)
			}
		})
	}
}
