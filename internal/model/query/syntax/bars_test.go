package syntax

import (
	"errors"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// In each query, ^ marks the place of the mistake.
func TestAStageThatWeLackIsRefused(t *testing.T) {
	for marked, advice := range map[string]string{
		`service:api ^| join trace_id (level:error)`:     "trace_id:in(",
		`timeout ^| join trace_id [search level:error]`:  "trace_id:in(",
		`timeout ^| join type=left id`:                   "trace_id:in(",
		`level:error ^| lookup users`:                    "trace_id:in(",
		`timeout ^| lookup users user_id`:                "trace_id:in(",
		`timeout ^| lookup users.csv id OUTPUT name`:     "trace_id:in(",
		`timeout ^| eval s=took/1000`:                    "| math",
		`timeout ^| sort by (took desc) limit 2`:         "sort by took desc",
		`timeout ^| lookup users`:                        "trace_id:in(",
		`timeout ^| sort took`:                           "sort by took desc",
		`timeout ^| rename host h`:                       "rename took as",
		`"card declined" ^| join users`:                  "trace_id:in(",
		`status>=500 | math took_ms/1000^`:               "as ratio",
		`* | where ^took_ms / 1000`:                      "no arithmetic",
		`* | where ^sent>received`:                       "two fields",
		`timeout ^| head 5`:                              "newest",
		`timeout ^| grep reset`:                          "side by side",
		`timeout ^| unpack_json`:                         "| json",
		`* ^| LIMIT 10`:                                  "lower case",
		`* ^| frobnicate it`:                             "the stages are",
		`* | json ^| mvexpand tags`:                      "each element",
		`* | json | where a:1 ^| lookup users`:           "trace_id:in(",
		`* | where timeout ^| frobnicate`:                "the stages are",
		`* | stats count() | math ^a`:                    "no column a",
		`level:error ^| stast count()`:                   "write | stats",
		`timeout ^| stast count() by host`:               "write | stats",
		`level:error ^| jsno`:                            "write | json",
		`level:error ^| STATS count()`:                   "lower case",
		`level:error^|stats count()`:                     "space on each side",
		`declined^|stats count() by level`:               "space on each side",
		`status>=500^| stats p99(took)`:                  "space on each side",
		`a | b ^| stast count()`:                         "write | stats",
		`* | where ^took_ms / 1000 > 5`:                  "no arithmetic",
		`* | where ^took_ms/1000>5`:                      "no arithmetic",
		`* | where a:1 AND ^took_ms > 5 * 1000`:          "no arithmetic",
		`* | json | where ^(a + b) >= 5 | stats count()`: "no arithmetic",
		`* | where ^len(user) > 5`:                       "functions",
		`* | where ^isnotnull(user)`:                     "user:*",
		`* | where ^sent > received`:                     "two fields",
	} {
		_, err := Parse(strings.Replace(marked, "^", "", 1))
		if bad, ok := errors.AsType[*Error](err); !ok || bad.Offset != strings.Index(marked, "^") || !strings.Contains(bad.Message, advice) {
			t.Errorf("%s: %v", marked, err)
		}
	}
}

func TestAPastedLineWithBarsIsText(t *testing.T) {
	for _, text := range []string{
		`2027-01-05 10:00:00 | INFO | worker | join request from node 3`,
		`10:00:00 | ERROR | lookup failed for user_id 7`,
		`10:00:00 | WARN | size limit reached`,
		`10:00:00 | WARN | json parse failed`,
		`10:00:00 | INFO | search done | count 5`,
		`web-1 | rename of the file failed`,
		`web-1 | lookup failed`,
		`web-1 | Sort finished in time`,
		`worker | lookup failed`,
		`worker | join request from node 3`,
		`| files are open`,
		`10:00:00 | WARN | limit reached`,
		`10:00:00 | INFO | limit 5`,
		`10:00:00 | WARN | fields missing`,
		`web-1 | fields missing`,
		`worker | limit was reached`,
		`WARN | limit 100 per minute`,
		`worker | sort by name failed`,
		`10:00:00 | INFO | rename a as b`,
		`web-1 | math is hard`,
		`state:in(progress)`,
		`GET | 200 | 12ms`,
		`CEF:0|acme|top|1.0|limit|5`,
		`a || b`,
	} {
		if q, err := Parse(text); err != nil || !q.Match(&line.Record{Message: text}) {
			t.Errorf("%s does not find itself: %v", text, err)
		}
	}
	for _, source := range []string{
		`10:00 | INFO | worker | stats count() by host`, `"a | join b (c)"`, `/a|stats count()/`, `* | where path:/api/v1 took>5 -a:b`,
		`* | where k8s.io/name=cart`, `* | where connect(fd, addr)`, `* | where host:web-* a - b`, `* | where day=2027-01-05`,
	} {
		if _, err := Parse(source); err != nil {
			t.Errorf("%s: %v", source, err)
		}
	}
}

func TestWhatMayBeAStageGetsAHint(t *testing.T) {
	for _, source := range []string{
		`88-4123 | lookup users`, `timeout | jsno`, `level:error|json`, `level:error| json`, `timeout|where slow`, `level:error stats count() by host`,
		`took_ms / 1000 > 5`, `sum(rate({level="error"}[5m]))`, `sum by (service) (count_over_time({level="error"} |= "x" [5m]))`,
		`topk(5, sum(rate({level=~"e.*"}[5m])) by (host))`, `sum by(host)(rate({level="error"}[1m])) > 5`,
	} {
		if q, err := Parse(source); err == nil && len(q.Hints()) == 0 {
			t.Errorf("%s has no hint", source)
		}
	}
	if hints := MustParse(`88-4123 | lookup users`).Hints(); len(hints) != 1 || hints[0].Query != "" {
		t.Errorf("a stage is taken for a word: %v", hints)
	}
}

func TestAnyWordThatMayBeAStageIsRefusedInANewQuery(t *testing.T) {
	t.Parallel()
	for _, before := range []string{"status>=500", "status=500", "timeout", "88-4123", "web-1", `"card declined"`, "(a OR b)", "level:error reset", "web*", "* | json | where a:1"} {
		for _, stage := range []string{
			" | geoip client_ip", " | geoip ip", " | geoip", " | geoip2 ip", " | mv-expand tags", " | geoIP(ip)", " | geoip from client_ip",
			" |geoip ip", " | iplocation ip | stats count() by city",
		} {
			source := before + stage
			if before == "web-1" && strings.Contains(stage, "| stats") {
				continue // Those may be a log's columns.
			}
			q, err := Parse(source)
			if err == nil {
				err = q.RefuseAmbiguous()
				if respelled := MustParse(Unambiguous(source)); respelled.RefuseAmbiguous() != nil || respelled.String() != q.String() {
					t.Errorf("%s, if it was stored, becomes %s", source, respelled.Source)
				}
			}
			if err == nil || !strings.Contains(err.Error(), "there is no stage") {
				t.Errorf("%s: %v", source, err)
			}
		}
	}
	for _, pasted := range []string{
		"10:00:00 | main | ready", "web-1 | listening on 8080", "worker | join request from node 3", "| files are open", "GET | 200 | 12ms", "CEF:0|acme|top", "level:error|warn",
	} {
		if err := MustParse(pasted).RefuseAmbiguous(); err != nil {
			t.Errorf("%s: %v", pasted, err)
		}
	}
	for _, source := range []string{"status>=500|geoip client_ip", "status>=500| geoip ip", "status>=500 | GEOIP ip", "took>1s | geoip the address"} {
		if q, err := Parse(source); err == nil && q.RefuseAmbiguous() == nil {
			t.Errorf("%s is accepted", source)
		}
	}
}
