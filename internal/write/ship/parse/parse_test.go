package parse_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

const (
	at  = "2027-01-05T10:00:00Z"
	now = "2027-01-06T00:00:00Z"
)

// convert parses text that arrives step bytes at a time, on a machine an hour
// east of UTC, and returns the records that a gateway makes of the result.
func convert(t testing.TB, text string, step int, fields ...line.Field) []line.Record {
	return convertWith(t, &parse.Parser{Zone: time.FixedZone("", 3600), Join: true}, text, step, fields...)
}

func convertWith(t testing.TB, parser *parse.Parser, text string, step int, fields ...line.Field) []line.Record {
	present, _ := time.Parse(time.RFC3339, now)
	in := parse.Input{Fields: fields, Modified: present, Now: present, Carry: new(parse.Carry)}
	var out []byte
	lines := 0
	for start, end := 0, min(step, len(text)); start < len(text); {
		if in.Data = text[start:end]; end == len(text) {
			in.Flush = parse.End
		}
		var used, n int
		out, used, n = parser.Append(out, len(out)+1000, in)
		if used == 0 && in.Flush == parse.End {
			t.Fatalf("%.100q was never taken", in.Data)
		} else if used == 0 {
			end = min(end+step, len(text))
		}
		start, lines = start+used, lines+n
	}
	if n := strings.Count(string(out), "\n"); n != lines {
		t.Fatalf("%d lines were counted as %d", n, lines)
	}
	records, err := intaketest.Decode(t, func(b *normal.Builder, body string) error { b.JSONLines(body); return nil }, string(out))
	if err != nil {
		t.Fatal(err)
	}
	return records
}

// expect checks the result at every size of read. In want, $ stands for the text.
func expect(t *testing.T, text string, want ...string) {
	t.Helper()
	wanted := strings.ReplaceAll(strings.Join(want, "\n"), "$", text)
	for _, step := range []int{len(text), 1, 7} {
		if got := intaketest.Format(convert(t, text, step)...); got != wanted {
			t.Errorf("%q, %d bytes at a time:\n got %s\nwant %s", text, step, got, wanted)
			return
		}
	}
}

func TestPlainText(t *testing.T) {
	expect(t, `192.0.2.1 - - [05/Jan/2027:10:00:00 +0000] "GET /ERROR HTTP/1.1" 200 5`,
		at+"|$|bytes=5|client_ip=192.0.2.1|method=GET|path=/ERROR|protocol=HTTP/1.1|status=200")
	expect(t, "2027-01-05 11:00:00,000 WARNING [main] Pool: no ERROR here", at+"|$|level=warn|level_original=WARNING")
	expect(t, "2027/01/05 11:00:00 [error] 7#7: open() failed", at+"|$|level=error")
	expect(t, "[Tue Jan 05 11:00:00.000000 2027] [core:error] [pid 1] denied", at+"|$|level=error")
	expect(t, "[2027-01-05 11:00:00] production.ERROR: boom", at+"|$|level=ERROR")
	expect(t, "E, [2027-01-05T11:00:00.000000 #1] ERROR -- : boom", at+"|$|level=ERROR")
	expect(t, "INFO  [2027-01-05 11:00:00,000] io.Server: up", at+"|$|level=INFO")
	expect(t, "2027-01-05T10:00:00.000Z\tinfo\tmain.go:7\tup", at+"|$|level=info")
	expect(t, "1:M 05 Jan 2027 11:00:00.000 * Ready", at+"|$|level=info")
	expect(t, "E0105 11:00:00.000000    1 reflector.go:1] failed", at+"|$|level=error")
	expect(t, "2027-01-05 02:00:00.000 PST [9] LOG:  ready", at+"|$|level=info")
	expect(t, "Jan  5 11:00:00 web-17 sshd[9]: error: no key", at+"|$|app=sshd|host=web-17|level=error")
	expect(t, "2027-01-05T11:00:00+01:00 web-17 cron: ran", at+"|$|app=cron|host=web-17")
	expect(t, "Mar  5 11:00:00 h a: written last year", "2026-03-05T10:00:00Z|$|app=a|host=h")
	expect(t, "\x1b[32m2027-01-05 \x1b[1m11:00:00\x1b[0m \x1b[31mERROR\x1b[0m boom", at+"|$|level=ERROR")
	expect(t, "1970-01-01T00:00:05Z before the clock was set", now+"|$")
	expect(t, "ERROR:root:no time", now+"|$|level=ERROR")
	expect(t, "order due 2020-01-01 10:00:00, no error", now+"|$")
	expect(t, "bad \xff byte, \"quoted\"", now+"|$")
}

func TestStructured(t *testing.T) {
	expect(t, `{"ts":1799143200,"msg":"m","level":50,"a":{"b":1}}`, at+"|m|a.b=1|level=error|level_original=50")
	expect(t, `{"time":"2027-01-05 11:00:00"}`, at+"||time_original=2027-01-05 11:00:00")
	expect(t, `{"time":"`+at+"\"}\n{ }\n{\"time\":\"never\"}", at+"|", at+"|", at+"||time_original=never")
	expect(t, "{\n  \"time\": \""+at+"\",\n  \"message\": \"spread out\"\n}\nnext", at+"|spread out", at+"|next")
	expect(t, `time="`+at+`" level=info msg="said \"hi\"" empty= n=1`, at+`|said "hi"|empty=|level=info|n=1`)
	expect(t, `at=info path="/a b"`, now+"|$|at=info|path=/a b")
	expect(t, `x=1 is not logfmt`, now+"|$")
	expect(t, `web-1  | {"time":"`+at+`","msg":"m"}`, at+"|m|container=web-1")
	expect(t, `name | value`, now+"|$")
	expect(t, `{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"timeUnixNano":"1799143200000000000","body":{"stringValue":"a"}},{}]}]}]}`, at+"|a", at+"|")
}

func TestAnArrayOfObjects(t *testing.T) {
	const a, b = `"time": "` + at + `", "msg": "a"`, `"msg": "b"`
	expect(t, "{"+a+"},\n  {"+b+"}", at+"|a", at+"|b")
	expect(t, "[{"+a+"},\n{"+b+"}]", at+"|a", at+"|b")
	expect(t, "[{"+a+"}, {"+b+"}]", at+"|a", at+"|b")
	expect(t, `{"Records": [{`+a+"}, {"+b+"}]}", at+"|a", at+"|b")
	expect(t, "[{\n  "+a+"\n}, {\n  "+b+"\n}]", at+"|a", at+"|b")
	expect(t, `{"errors":[{"code":1}]}`, now+`||errors=[{"code":1}]`)
	if got := intaketest.Format(convert(t, "[\n  {\n    "+a+",\n    \"c\": {\n    }\n  },\n  {\n    "+b+"\n  }\n]", 1000)...); got != at+"|a|c={}\n"+at+"|b" {
		t.Error(got)
	}
}

func TestABrokenLineKeepsItsTimeAndLevel(t *testing.T) {
	expect(t, `{"level":"error","time":"`+at+`","ratio":NaN}`, at+"|$|level=error|ratio=NaN")
	expect(t, `{"ts":1799143200,"msg":"cut sh`, at+"|$")
	expect(t, `time=`+at+` level=warn msg="m" and some words`, at+"|$|level=warn")
	expect(t, "\x1b[32mtime=\x1b[0m"+at+" level=info", at+"|$|level=info")
}

func TestContainers(t *testing.T) {
	expect(t, at+" stdout P one \n"+at+" stdout F line\n"+at+` stderr F {"msg":"m"}`+"\n"+at+" stdout F\n",
		at+"|one line|stream=stdout", at+"|m|stream=stderr")
	docker := func(text string) string { return fmt.Sprintf(`{"log":%q,"stream":"stderr","time":%q}`+"\n", text, at) }
	expect(t, docker("2027-01-05 03:00:00 ERROR boom\n")+docker("\tat Main.run\n"), at+"|2027-01-05 03:00:00 ERROR boom\n\tat Main.run|level=ERROR|stream=stderr")
	long := strings.Repeat("x", 16<<10)
	if got := convert(t, docker(long)+docker("end\n"), 5000); len(got) != 1 || got[0].Message != long+"end" {
		t.Errorf("a cut line came out as %d", len(got))
	}
}

func TestTracesAreJoined(t *testing.T) {
	const record, head, next = `{"time":"` + at + "\"}\n", at + " failed\n", at + " next"
	for _, trace := range []string{
		head + "java.lang.IllegalStateException: no\n\tat a.B.c(B.java:1)\nCaused by: java.io.IOException\n\tat d.E.f(E.java:2)\n\t... 3 more",
		head + "Traceback (most recent call last):\n  File \"a.py\", line 1\n    f()\nKeyError: 'k'\n\nDuring handling of the above exception, another exception occurred:\n\n" +
			"Traceback (most recent call last):\n  File \"a.py\", line 3\nValueError",
		"fatal error: boom\n\ngoroutine 1 [running]:\nmain.(*T).f({0x1, 0x2})\n\t/a/main.go:7 +0x1d\ncreated by main.main\n\t/a/main.go:3\nexit status 2",
		"TypeError: x is not a function\n    at f (/a.js:1:2)\n    at g (/a.js:3:4)",
	} {
		expect(t, record+trace+"\n"+next, at+"|", at+"|"+trace, at+"|"+next)
		if !strings.HasPrefix(trace, head) { // With no time or level, a trace ends with its last frame.
			expect(t, record+trace+"\nunrelated\n"+next, at+"|", at+"|"+trace, at+"|unrelated", at+"|"+next)
		}
	}
	expect(t, "panic: boom\n\ngoroutine 1 [running]:", now+"|$|level=fatal|level_original=panic")
	expect(t, "plain\n  indented\nplain", now+"|plain", now+"|  indented", now+"|plain")
}

func TestOnlySilenceReleasesATrace(t *testing.T) {
	const trace = at + " failed\n\tat a.B.c(B.java:1)\n"
	for flush, want := range map[parse.Flush]int{parse.More: 0, parse.Quiet: len(trace), parse.End: len(trace + "half")} {
		parser := parse.Parser{Join: true}
		if _, used, _ := parser.Append(nil, 1000, parse.Input{Data: trace + "half", Flush: flush, Carry: new(parse.Carry)}); used != want {
			t.Errorf("flush %d took %d bytes, want %d", flush, used, want)
		}
	}
}

func TestUntidyFilesReadLikeCleanOnes(t *testing.T) {
	expect(t, "\ufeff"+at+" a\r\n\tb\r\n\r\n \n\x00\x00\x00"+at+" c", at+"|"+at+" a\n\tb", at+"|"+at+" c")
}

func TestABannerTakesTheFirstTime(t *testing.T) {
	if got := convert(t, "banner\n"+at+" up\n", 1000); got[0].Time != got[1].Time {
		t.Error(intaketest.Format(got...))
	}
}

func TestFieldsAreAddedToEveryLine(t *testing.T) {
	fields := []line.Field{{Name: "host", Value: "here"}, {Name: "env", Value: "prod"}, {Name: "off"}}
	got := intaketest.Format(convert(t, `{"hostname":"own","env":"dev"}`+"\ntext", 1000, fields...)...)
	if want := now + "||env=prod|env_2=dev|host=own|hostname=own\n" + now + "|text|env=prod|host=here"; got != want {
		t.Error(got)
	}
}

func TestAnEndlessLineComesInPieces(t *testing.T) {
	huge := strings.Repeat("word ", (2*parse.MaxLineBytes+1<<20)/5)
	for _, step := range []int{1 << 20, 3 << 20} {
		records := convert(t, "before\n"+huge+"\nafter\n", step)
		var whole strings.Builder
		var piece string
		for _, r := range records[1 : len(records)-1] {
			whole.WriteString(r.Message)
			piece, _ = r.Field("line_piece")
		}
		if last := records[len(records)-1]; whole.String() != huge || piece != "3" || last.Message != "after" || len(last.Fields) > 0 {
			t.Errorf("the pieces, up to %s, do not add up", piece)
		}
	}
}

func isLineEnd(c rune) bool { return c == '\n' || c == '\r' }

// isInterleaved reports whether some other line stands between two that start with one container's name.
func isInterleaved(text string) bool {
	named, previous := map[string]bool{}, ""
	for l := range strings.FieldsFuncSeq(text, isLineEnd) {
		name, _, _ := strings.Cut(strings.TrimLeft(l, "\x00\ufeff"), " ")
		if named[name] && name != previous {
			return true
		}
		named[name], previous = named[name] || strings.Contains(l, "|") || strings.Contains(l, "[pod/"), name
	}
	return false
}

// sortedLines returns the lines of the records' messages, less the blank ones.
func sortedLines(records []line.Record) (lines []string) {
	for _, r := range records {
		lines = append(lines, strings.FieldsFunc(r.Message, isLineEnd)...)
	}
	slices.Sort(lines)
	return slices.DeleteFunc(lines, normal.Blank)
}

func FuzzParse(f *testing.F) {
	f.Add("a-1 | ERROR x\na-1 |  at y | z\n[pod/b/c] ERROR x\n[pod/b/c]  at y\n2027-01-05 10:00:00 | INFO | up\n\tat x\n", 4)
	f.Add(at+" stdout P a\n"+at+" stdout F b=1 c=\"d\"\n{\"log\":\"x\\n\",\"stream\":\"stdout\",\"time\":\""+at+"\",\"attrs\":{}}\nw | {}\n{\n \"a\":1\n}\n", 5)
	f.Add("a-1 | ERROR x\nb-1 | ERROR y\r\na-1 |  at z\nb-1 |  at z", 2)
	f.Add("Jan  5 10:00:00 h a[1]: \x1b[1mERROR\n\tat x\npanic: y\n[t] 1/Jan/2027:1:00\n", 1)
	f.Add(at+" stdout P a\n"+at+" stderr P b\r"+at+" stdout F c\r"+at+" stderr F d\n#Fields: a b\n[{},{}]\n3/4/26 1:00 x\n", 3)
	f.Fuzz(func(t *testing.T, text string, step int) {
		step = 1 + step&31
		// A container's lines among others are joined only within a read. Only that may differ.
		join := !isInterleaved(text)
		if !join {
			plain := strings.NewReplacer("{", "(", "=", "~").Replace(text) // A record's message is not its text.
			if whole, stepped := sortedLines(convert(t, plain, len(plain))), sortedLines(convert(t, plain, step)); !slices.Equal(whole, stepped) {
				t.Fatalf("read boundaries turned %q into %q", whole, stepped)
			}
		}
		read := func(step int) []line.Record {
			return convertWith(t, &parse.Parser{Zone: time.FixedZone("", 3600), Join: join}, text, step)
		}
		whole, stepped := read(len(text)), read(step)
		if len(whole) != len(stepped) {
			t.Fatalf("read boundaries turned %d lines into %d", len(whole), len(stepped))
		}
		for i, r := range whole {
			if r.Message != stepped[i].Message || r.Time == intaketest.Arrival.UnixNano() {
				t.Fatalf("line %d changed with the read boundaries, or came out malformed: %q", i, r.Message)
			}
		}
	})
}

func TestABrokenRecordKeepsItsOwnHost(t *testing.T) {
	for text, want := range map[string]string{
		`{"time":"` + at + `","host":"own","message":"m",}`: "own",
		`{"hostname":"own","message":"m", }`:                "own",
		`{"host":"own","message":"cut of`:                   "own",
		`{"message":"m",}`:                                  "here",
		`INFO connecting {"host":"db-1",}`:                  "here",
	} {
		if got, _ := convert(t, text, 1000, line.Field{Name: "host", Value: "here"})[0].Field("host"); got != want {
			t.Errorf("%s has the host %q, want %q", text, got, want)
		}
	}
}

func TestAddedFieldsPushNoTimePastTheLimit(t *testing.T) {
	for members := normal.MaxFields - 12; members < normal.MaxFields; members++ {
		text := `{"message":"wide",`
		for i := range members {
			text += fmt.Sprintf(`"f%d":1,`, i)
		}
		text += `"instant":{"epochSecond":1799143200,"nanoOfSecond":0}}`
		alone := convert(t, text, len(text))
		added := convert(t, text, len(text), line.Field{Name: "host", Value: "h"}, line.Field{Name: "log_file", Value: "f"})
		if alone[0].Time != added[0].Time {
			t.Errorf("with %d members, the time went from %d to %d", members, alone[0].Time, added[0].Time)
		}
	}
}
