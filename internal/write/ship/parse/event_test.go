package parse_test

import (
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// expectEvents checks that the events, written one after another, come out as themselves.
func expectEvents(t *testing.T, events ...string) {
	t.Helper()
	file := strings.Join(events, "\n")
	for _, step := range []int{len(file), 1, 7} {
		var got []string
		for _, r := range convert(t, file, step) {
			got = append(got, r.Message)
		}
		if strings.Join(got, "\x00") != strings.Join(events, "\x00") {
			t.Errorf("%d bytes at a time:\n got %q\nwant %q", step, got, events)
			return
		}
	}
}

func TestALineThatStartsNoEventContinuesOne(t *testing.T) {
	expectEvents(t, at+" ERROR no\n### SQL: insert\n\n\nDate: Tue, 05 Jan 2027 09:00:00 GMT\nid=3 name=x\n{\"a\":1}", at+" INFO next")
	expectEvents(t, at+" ERROR no\nError: boom\n    at f (/a.js:1:2)", "INFO: another logger", "panic: boom")
	expectEvents(t, "info: Shop[14]\n      listening", "fail: Shop[0]\n      no gateway", " WARN padded")
	expectEvents(t, "# Time: "+at+"\nSELECT 1 WHERE d > '2027-01-01 10:00:00';", "# Time: "+at+"\nSELECT 2;")
	expectEvents(t, "7,web,"+at+",\"two\nlines\"", "8,web server,"+at+",one")
	expectEvents(t, "web-1 | "+at+" no\nweb-1 | at fault", "db-1  | ready")
	expectEvents(t, "03/04/2020 09:00:00 ambiguous\nmore", "03/04/2020 09:00:01 too")
	expectEvents(t, "banner", "no marks", "here")
}

func TestAnotherLoggersLineStartsAnEvent(t *testing.T) {
	expectEvents(t, "[05-Jan-2027 09:00:00] NOTICE: ready to handle connections",
		`172.18.0.3 -  05/Jan/2027:09:30:00 +0000 "GET /index.php" 500`, at+" WARNING slow",
		`::1 - ann 05/Jan/2027:09:31:00 +0000 "GET /index.php" 200`)
	expectEvents(t, "[main] INFO a.B - one", "0    [main] ERROR a.B  - two",
		at+" INFO three", "123456 [pool-1 thread 2] WARN a.B  - four")
	expectEvents(t, at+" INFO one", "12 [main] ERROR a.B - two\njava.io.IOException: no\n\tat a.B.c(B.java:1)", "13 [main] WARN a.B - three",
		"14 [[ACTIVE] Thread: '0'] ERROR a.B - four")
	expectEvents(t, at+" ERROR no\n3 [rows] failed\n10.0.0.1 - down\nlast seen - 05/Jan/2027:09:30:00 +0000\n  0 [main] ERROR quoted")
}

func TestABannerDoesNotSwallowAFile(t *testing.T) {
	if got := convert(t, at+" started\n"+strings.Repeat("tick\n", 1000), 1<<20); len(got) != 801 {
		t.Errorf("there are %d lines", len(got))
	}
}

func TestCutLinesAreJoinedForEachStream(t *testing.T) {
	cri := func(cuts ...string) string { return at + " " + strings.Join(cuts, "\n"+at+" ") }
	expect(t, cri("stdout P a", "stderr P x", "stdout P b", "stderr F y", "stderr F z", "stdout F c"),
		at+"|abc|stream=stdout", at+"|xy|stream=stderr", at+"|z|stream=stderr")
	expect(t, cri("stdout P never ended", "stderr F x"), at+"|never ended|line_cut=true|stream=stdout", at+"|x|stream=stderr")

	expect(t, strings.ReplaceAll(cri("stdout P a", "stderr F x", "stdout F b", "stdout F c"), "\n", "\r"),
		at+"|ab|stream=stdout", at+"|x|stream=stderr", at+"|c|stream=stdout")

	// The last line might yet grow into a trace, so the cuts around it wait with it.
	first := cri("stdout F first") + "\n"
	data := first + cri("stdout P a", "stderr F x", "stdout F b") + "\n"
	parser := parse.Parser{Join: true}
	if _, used, lines := parser.Append(nil, 1000, parse.Input{Data: data, Carry: new(parse.Carry)}); used != len(first) || lines != 1 {
		t.Errorf("it took %d lines, in %q", lines, data[:used])
	}
}

func TestOnlyTheBracketsAroundRecordsAreLeftOut(t *testing.T) {
	expectEvents(t, "hosts", "[", "1", "]", "end")
	expect(t, "[\n"+`{"time":"`+at+`","msg":"a"},`+"\n"+`{"msg":"b"}`+"\n]\n", at+"|a", at+"|b")
}

func TestAnEscapedBackslashMayEndAQuotedColumn(t *testing.T) {
	got := convert(t, `::1 - - [05/Jan/2027:09:00:00 +0000] "GET / HTTP/1.1" 500 1 "http://x/\\" "curl"`, 1000)
	if agent, _ := got[0].Field("user_agent"); agent != "curl" {
		t.Errorf("got %v", got)
	}
}

func TestATraceIsOneEventBehindAToolsPrefix(t *testing.T) {
	const tool = "2027-01-05T10:00:00.123456789Z "
	events := []string{
		"2027-01-05 11:00:00,123 ERROR [main] no\njava.io.IOException: closed\n\tat a.B.c(B.java:1)\nCaused by: x.Y\n\t... 3 more",
		"2027-01-05 11:00:00,124  INFO [main] next", " WARN padded", "listening", "on port 80",
		"ERROR:root:no\nTraceback (most recent call last):\n  File \"a.py\", line 1\n    f()\nKeyError: 1\n\n" +
			"During handling of the above exception, another exception occurred:\n\nTraceback (most recent call last):\n  File \"a.py\", line 2\nOSError: no",
		"served", "panic: boom\n\ngoroutine 1 [running]:\nmain.main()\n\t/a.go:5 +0x1d\nexit status 2",
		"TypeError: no\n    at f (/a.js:1:2)", "up", "Error: no\n    at g (/a.js:1:2)",
		"Exception in thread \"main\" java.lang.Error\n\tat a.B.c(B.java:1)", "done",
	}
	for _, prefix := range []string{
		tool, "2027-01-05T11:00:00.123456789+01:00 ", "[pod/web-7/app] " + tool, "web-1  | " + tool, "web-7 app " + tool,
		"Jan 05 11:00:00 ", "Jan 05 11:00:00 web-1 java[7]: ", at + " app[web.1]: ",
	} {
		var prefixed []string
		for _, event := range events {
			prefixed = append(prefixed, prefix+strings.ReplaceAll(event, "\n", "\n"+prefix))
		}
		expectEvents(t, prefixed...)
	}
	expectEvents(t, tool+"2027-01-05 11:00:00 ERROR no\n"+tool+"### SQL: insert", tool+"2027-01-05 11:00:00 INFO next")
	expectEvents(t, "web-1 | Traceback (most recent call last):\nweb-1 |   File \"a.py\"\nweb-1 | KeyError: 1", "web-1 | up")
}

func TestLinesWithTheirOwnTimesStayApart(t *testing.T) {
	expectEvents(t, at+" ERROR no", "2027-01-05T10:00:03Z \tat a.B.c(B.java:1)")
	expectEvents(t, at+" ERROR no", at+"  INFO 7 --- [main] up", at+"  [main] WARN slow", at+" plain")
	expectEvents(t, at+" queue", at+"     17 waiting", at+"      3 waiting")
	expectEvents(t, "Jan 05 11:00:00 web-1 java[7]: ERROR no", "Jan 05 11:00:00 web-1 java[8]: \tat a.B.c(B.java:1)")
}

func TestColumnsAfterATimeAreNoIndent(t *testing.T) {
	expectEvents(t, "[INFO]\t"+at+"\tabc\tup", "[INFO]\t"+at+"\tabc\tdown", "[INFO]\t"+at+"\t\tidle")
	expectEvents(t, at+"\tERROR\tno", at+"\t-\tplain", at+"\tat home")
	expectEvents(t, "INFO "+at+"  up", "INFO "+at+"  down")
	expectEvents(t, at+"  ERROR no", at+"  plain")
}

func TestADateInAMessageDoesNotMakeItsTimeAToolsPrefix(t *testing.T) {
	for _, own := range []string{"2027-01-05T11:00:00.123+01:00 ", "2027-01-05T10:00:00.123456+00:00 ", "2027-01-05T10:00:00.1234567Z "} {
		expectEvents(t, own+`sent {"date":"2026-12-01T08:00:00Z"}`, own+"up", own+"down")
	}
	expectEvents(t, "2027-01-05T11:00:00.123+01:00 2026-12-01T08:00:00Z is due", "2027-01-05T11:00:00.123+01:00 up")
}

func TestARequestStartsAnEvent(t *testing.T) {
	t.Parallel()
	for text, isOwn := range map[string]bool{
		"GET /cart 200 912 - 3.104 ms":                   true,
		"::1 - GET /cart HTTP/1.1 200 912 - 3.104 ms":    true,
		`192.0.2.7 - - "GET /cart HTTP/1.1" 200 912`:     true,
		"  --> GET /cart 200 3ms 912b":                   true,
		"method=GET path=/cart status=200 duration=3.10": true,
		"request: GET /cart 200":                         false,
		"upstream answered GET /cart 200":                false,
		"    GET /cart 200":                              false,
		"GET /cart":                                      false,
	} {
		for _, prefix := range []string{"", at + " stdout F "} {
			got := convert(t, prefix+"2027-01-05 11:00:00 info: refreshed\n"+prefix+text+"\n", 5000)
			if status, _ := got[len(got)-1].Field("status"); isOwn && (len(got) != 2 || status != "200") || !isOwn && len(got) != 1 {
				t.Errorf("%q became %v", prefix+text, got)
			}
		}
	}
}
