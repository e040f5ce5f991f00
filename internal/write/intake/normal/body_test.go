package normal_test

import (
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// expectFields checks the fields that each message gives, in a request that does not say when it was sent.
// The record's time and message must stay as they were.
func expectFields(t *testing.T, cases map[string]string) {
	t.Helper()
	for message, want := range cases {
		body := timed + `"message":` + strconv.Quote(message) + "}"
		_, err := normal.Run(normal.Options{InputBytes: len(body)}, func(b *normal.Builder) error { return jsonLines(b, body) }, func(c normal.Chunk) error {
			r := c.Records[0]
			if r.Message != message {
				t.Errorf("%q became %q", message, r.Message)
			}
			r.Message = ""
			slices.SortFunc(r.Fields, func(a, b line.Field) int { return strings.Compare(a.Name, b.Name) })
			if got := intaketest.Format(r); got != strings.TrimSuffix(at+"||"+want, "|") {
				t.Errorf("%q\n got %s\nwant %s", message, got, want)
			}
			return nil
		})
		if err != nil {
			t.Error(err)
		}
	}
}

func TestKlogHasALevelByItsShape(t *testing.T) {
	const klog = "E0105 10:00:00.123456       1 reflector.go:147] no INFO"
	expectFields(t, map[string]string{
		klog:                                     "level=error",
		"W" + klog[1:]:                           "level=warn",
		at + " " + klog:                          "level=error",
		at + " stderr F " + klog:                 "level=error",
		"Jan  5 10:00:00 n1 kubelet[7]: " + klog: "app=kubelet|host=n1|level=error",
		at + " INFO " + klog:                     "level=INFO",
		"E0105 is the code":                      "",
		"flight E1234 10:00:00 is late":          "",
		"gate E0105 10:00:00 is shut":            "",
	})
}

func TestAWrappedMessageIsRead(t *testing.T) {
	docker := func(text string) string { return `{"log":` + strconv.Quote(text+"\n") + `,"stream":"stderr"}` }
	const want = "level=error|order=77|stream=stderr"
	expectFields(t, map[string]string{
		docker(`{"level":"error","msg":"declined","order":77}`):        want,
		docker(`level=error msg="card declined" order=77`):             want,
		docker(`2020-01-05 10:00:00 error declined order=77 stream=x`): want + "|stream_2=x",
		docker(`{"message":"[error] declined","order":77}`):            want,
		docker("no error here"):                                        "stream=stderr",
		`{"message":"GET /a 500"}`:                                     "method=GET|path=/a|status=500",
		`{"level":"info","message":"WARNING: a=1"}`:                    "level=info",
		`INFO got {"message":"host=db-1 level=warn"}`:                  "level=INFO",
	})
}

func TestALevelOutranksABracketsFirstWord(t *testing.T) {
	expectFields(t, map[string]string{
		at + " [trace:abc] ERROR boom":             "level=ERROR",
		at + " [trace: abc] [span:d] [error] boom": "level=error",
		at + " [Error Handler] INFO ok":            "level=INFO",
		"[trace:abc] WARN slow":                    "level=WARN",
		at + " [error: db] got INFO frame":         "level=error",
		at + " [warn main] info: none":             "level=warn",
		at + " [error 1234] TRACE /x":              "level=error",
		at + " [Error 1234] TRACE /x not allowed":  "level=Error",
		at + " [Warn 77] DEBUG mode is on":         "level=Warn",
		at + " [alert:12] INFO sent":               "level=INFO",
		at + " [Trace 1234] ERROR boom":            "level=ERROR",
		at + " [Debug 3] ERROR boom":               "level=ERROR",
		at + " [trace:1234] ERROR boom":            "level=ERROR",
		at + " [Error 404 Handler] INFO ok":        "level=INFO",
		at + " [error] INFO frame":                 "level=error",
	})
}

func TestATimeIsReadAfterATagAndAPaddedLevel(t *testing.T) {
	const message = "[trace:abc]  INFO 2020-01-01 00:00:00Z up"
	intaketest.Expect(t, jsonLines, message, "2020-01-01T00:00:00Z|"+message+"|level=INFO")
}

func TestWhatFollowsLeadingPairs(t *testing.T) {
	expectFields(t, map[string]string{
		"a=1 msg=card declined level=error order=77":  "a=1|level=error|order=77",
		"a=1 level=error dry_run took=900":            "a=1|level=error|took=900",
		"a=1 b=2 " + at + " ERROR boom":               "a=1|b=2|level=ERROR",
		"a=1 lvl=info set a=2 level=debug ERROR":      "a=1|a_2=2|level=info|lvl=info",
		`a=1 b=2 {"a":2,"c":"d e=3"}`:                 "a=1|a_2=2|b=2|c=d e=3",
		"a=1 b=2 opened with severity=critical today": "a=1|b=2|severity=critical",
		"a=1 b=2 set loglevel=debug now, level=info":  "a=1|b=2|level=info|loglevel=debug",
		"a=1 lvl=info set lvl=debug for c=3 now":      "a=1|c=3|level=info|lvl=info",
		"a=1 b=2 from lvl=debug to lvl=info now":      `a=1|b=2|lvl=["debug","info"]`,
		"a=1 msg=card declined severity=error":        "a=1|level=error|severity=error",
		"a=1 msg=card declined lvl=error c=3 again":   "a=1|c=3|level=error|lvl=error",
		"a=1 b=2 [main] severity=error card declined": "a=1|b=2|level=error|severity=error",
		"a=1 b=pool worker level=error card declined": "a=1|b=pool|level=error",
		"a=1 b=2 0 FAIL 12 PASS":                      "a=1|b=2",
		"a=1 msg=got ERROR from x level=info":         "a=1|level=info",
		"a=1 b=2 no error in /x?c=3":                  "a=1|b=2",
	})
	intaketest.Expect(t, jsonLines, "a=1 b=2 due ts=2020-01-01T00:00:00Z", arrival+"|a=1 b=2 due ts=2020-01-01T00:00:00Z|a=1|b=2|ts=2020-01-01T00:00:00Z")
}

func TestAccessLayouts(t *testing.T) {
	const head, get, want = "[05/Jan/2027:10:00:00 +0000] ", `"GET / HTTP/1.1"`, "method=GET|path=/|protocol=HTTP/1.1|status=500"
	expectFields(t, map[string]string{
		head + get + ` "500" "12"`:                                               "bytes=12|" + want,
		head + "500 " + get + " 12":                                              want,
		head + "123 " + get + " 500 12":                                          "bytes=12|" + want,
		head + "\t" + get + "\t500\t12":                                          "bytes=12|" + want,
		head + get + ` 500 12 {"a":1,"bytes":7}`:                                 "a=1|bytes=[\"7\",\"12\"]|" + want,
		`[GIN] 2027/01/05 - 10:00:00 | 500 |  1.2ms |  10.0.0.1 | GET      "/x"`: "method=GET|path=/x|status=500",
		at + " | 500 | 200 | GET /x":                                             "",
		at + " | 512 | GET /x returned 200":                                      "",
		at + " | 512 | GET /x":                                                   "",
		at + " | 500 | GET help":                                                 "",
	})
}

func TestPythonsLevelNumbers(t *testing.T) {
	f := expecter(t)
	f(timed+`"level":40,"lineno":3,"funcName":"f","msg":"m"}`, at+"|m|funcName=f|level=error|level_original=40|lineno=3")
	f(timed+`"level":40,"pathname":"/a","msg":"m"}`, at+"|m|level=warn|level_original=40|pathname=/a")
	f(timed+`"level":40,"lineno":3,"msg":"m"}`, at+"|m|level=warn|level_original=40|lineno=3")
	f(timed+`"level":40,"lineno":3,"msg":"m","v":0}`, at+"|m|level=warn|level_original=40|lineno=3|v=0")
}

func TestAMessagesFirstWordIsNoHost(t *testing.T) {
	const syslog = "2027-01-05T10:00:00.123456+00:00"
	expectFields(t, map[string]string{
		at + " Connection refused: db-1:5432":                        "",
		at + " payment failed: order 88-4123":                        "",
		"2027-01-05T10:00:00.123+01:00 Unhandled rejection: timeout": "",
		"2027-01-05T10:00:00+01:00 Mail nginx: up":                   "app=nginx|host=Mail",
		syslog + " Mail dovecot: up":                                 "app=dovecot|host=Mail",
		syslog + " alpha backup: done":                               "app=backup|host=alpha",
		syslog + " Tower kernel: up":                                 "app=kernel|host=Tower",
		at + " alpha sshd[7]: up":                                    "app=sshd|host=alpha",
		at + " web-17 backup: done":                                  "app=backup|host=web-17",
	})
}

func TestAnObjectAfterARequestDoesNotReplaceItsStatus(t *testing.T) {
	const request, fields = `[05/Jan/2027:10:00:00 +0000] "POST /pay HTTP/1.1" 500 `, "method=POST|path=/pay|protocol=HTTP/1.1|status="
	expectFields(t, map[string]string{
		request + `{"status":"paid"}`: fields + `["500","paid"]`,
		request + `{"status":500}`:    fields + "500",
		request + `{"id":7}`:          "id=7|" + fields + "500",
	})
}

func TestALoggerThatIsNamedLikeALevelIsNotTheLevel(t *testing.T) {
	const when = "2027-01-05 10:00:00,123"
	expectFields(t, map[string]string{
		when + " - alert - INFO - sent":  "level=INFO",
		when + " - trace - ERROR - lost": "level=ERROR",
		when + " - ERROR - INFO - lost":  "level=ERROR",
		when + " - error - TRACE - lost": "level=error",
		when + " - info - ERROR is gone": "level=info",
	})
}

func TestNeighboursShowAHostAndALevel(t *testing.T) {
	for want, lines := range map[string][]string{
		"host=":        {"2027-01-05T10:00:00.123456+00:00 Unhandled rejection: timeout", "2027-01-05T10:00:00.123457+00:00 truck arrived"},
		"host=gateway": {at + " gateway nginx: up", at + " gateway sshd[7]: up"},
		"level=ERROR":  {at + " - TRACE - ERROR - lost", at + " - shop - INFO - up"},
		"level=TRACE":  {at + " - TRACE - ERROR - lost", at + " - INFO - shop - up"},
		"level=INFO":   {at + " [error] INFO sent", at + " [shop] INFO sent"},
		"level=fatal":  {at + " [alert] INFO sent", at + " [info] sent"},
		"level=Warn":   {at + " [Warn 77] DEBUG mode is on", at + " [Info 77] up"},
	} {
		records, err := intaketest.Decode(t, jsonLines, lines[0]+strings.Repeat("\n"+lines[1], 2))
		name, _, _ := strings.Cut(want, "=")
		if got, _ := records[0].Field(name); err != nil || name+"="+got != want {
			t.Errorf("%q has %s=%s (error: %v)", lines, name, got, err)
		}
	}
}

func TestALoneSyslogLineHasItsHost(t *testing.T) {
	expectFields(t, map[string]string{
		"2027-01-05T11:00:00+0100 alpha backup: up":      "app=backup|host=alpha",
		"2027-01-05T11:00:00.000+01:00 alpha backup: up": "app=backup|host=alpha",
	})
}

func TestLinesWithNoTagDoNotOutvoteTheHostThatTheyName(t *testing.T) {
	const head = "Dec 31 10:00:00 alpha "
	records, err := intaketest.Decode(t, jsonLines, head+"backup: up\n"+strings.Repeat(head+"-- MARK --\n", 5)+head+"backup: down")
	for _, r := range []line.Record{records[0], records[6]} {
		if host, _ := r.Field("host"); err != nil || host != "alpha" {
			t.Errorf("%q has the host %q (error: %v)", r.Message, host, err)
		}
	}
}

func TestANoBreakSpaceSetsALevelApart(t *testing.T) {
	expectFields(t, map[string]string{at + "\u00a0ERROR\u00a0lost": "level=ERROR", at + " main\u00a0WARN\u00a0slow": "level=WARN", at + " voilàERROR x": ""})
}

func TestOneSendersLinesDoNotOutvoteAnothers(t *testing.T) {
	for _, source := range []string{"job", "host", "service"} {
		record := func(name, text string) string {
			return timed + `"` + source + `":"` + name + `","message":"` + at + text + `"}` + "\n"
		}
		records, err := intaketest.Decode(t, jsonLines, record("a", " [warn] ERROR in upstream")+strings.Repeat(record("b", " [main] INFO up"), 3))
		if level, _ := records[0].Field("level"); err != nil || level != "warn" {
			t.Errorf("by %s, the level is %s (error: %v)", source, level, err)
		}
	}
}
