package highlight

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query/syntax"
)

func TestSpans(t *testing.T) {
	check := func(q, field, value, want string) {
		t.Helper()
		got := value
		for _, s := range slices.Backward(New(syntax.MustParse(q).Plan).Spans(field, value)) {
			got = got[:s.Start] + "[" + got[s.Start:s.End] + "]" + got[s.End:]
		}
		if got != want {
			t.Errorf("%s: got %s, want %s", q, got, want)
		}
	}
	check("88-4123", "message", "188-4123 ORD_88-4123, 88-41234", "188-4123 ORD_[88-4123], 88-41234")
	check("time* *OUT", "message", "Timeout, runtime outer", "[Timeout], runtime outer")
	check("*ime* OR émile", "message", "runtime ÉMILE", "runt[ime] [ÉMILE]")
	check("a -b NOT (c d)", "message", "a b c d", "[a] b c d")
	check("level:error", "message", "error", "error")
	check("level:error", "level", "error", "[error]")
	check("host:=web-1", "host", "web-1", "[web-1]")
	check("host:=web-1", "host", "web-17", "web-17")
	check(`/5\d\d ms/ /x*/`, "message", "took 503 ms", "took [503 ms]")
	check("東京", "message", "在東京都", "在[東京]都")
	check("88-4123 résumé", "message", "%2F88-4123을 RE\u0301SUME\u0301", "%2F[88-4123]을 [RE\u0301SUME\u0301]")
	check(`"is bad"`, "message", "it is \x1b[31mbad!", "it [is \x1b[31mbad]!")
	check("exit:1", "exit", "-1", "-1")
	check("ip:10.0.0.0/8", "ip", "10.1.2.3", "[10.1.2.3]")
	check(`* n:>1 n:* ""`, "n", "2", "2")
}
