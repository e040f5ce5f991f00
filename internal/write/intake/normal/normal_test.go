package normal_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func jsonLines(b *normal.Builder, body string) error {
	b.JSONLines(body)
	return nil
}

const (
	at      = "2027-01-05T10:00:00Z"
	timed   = `{"time":"` + at + `",`
	arrival = "2027-01-01T00:00:30Z"
)

func TestValues(t *testing.T) {
	f := func(members, want string) {
		t.Helper()
		intaketest.Expect(t, jsonLines, timed+members+"}", at+"|"+want)
	}
	f(`"message":"a\n\u00e9","n":1.50,"big":12345678901234567890123,"ok":true,"none":null,"empty":""`, "a\né|big=12345678901234567890123|empty=|n=1.50|ok=true")
	f(`"a":{"b":{"c":1},"d":[1, {"e":"f"}],"g":{}}`, `|a.b.c=1|a.d=[1, {"e":"f"}]|a.g={}`)
	f(`"message":404`, "404")
	f(`"message":{"text":"inner"}`, "|message.text=inner")
	f("\"message\":\"bad \xff byte\"", "bad \xff byte")
	f(`"a":1,"a":1,"a":2,"a_2":3,"":4`, `|_=4|a=["1","2"]|a_2=3`)
	f(`"a":{"b":1},"a.b":2`, `|a.b=["1","2"]`)
	f(`"a":[1,2],"a":"[x"`, `|a=[1,2,"[x"]`)
	f(`"level":"info","level":"gold"`, "|level=info|level_2=gold")
	f(`"message":"m","took":NaN,"most":-Infinity`, "m|most=-Infinity|took=NaN")
	f(`"message":"one","message":"two","time":"later"`, "one|message_original=two|time_original=later")
}

func TestOtherNames(t *testing.T) {
	f := func(body, want string) { t.Helper(); intaketest.Expect(t, jsonLines, body, want) }
	f(`{"ts":1799143200,"msg":"m","severity":"ERROR","hostname":"h"}`, at+"|m|host=h|hostname=h|level=ERROR|severity=ERROR")
	f(`{"@timestamp":"`+at+`","log":{"level":"warning"},"host":{"name":"h"}}`, at+"||host=h|host.name=h|level=warn|log.level=warning")
	f(`{"ts":1,"msg":"x","severity":"y","hostname":"z","time":"`+at+`","message":"m","level":"info","host":"h"}`,
		at+"|m|host=h|hostname=z|level=info|msg=x|severity=y|ts=1")
	f(`{"time":0.023,"timestamp":"`+at+`","message":null,"msg":"m"}`, at+"|m|time_original=0.023")
}

func TestLevels(t *testing.T) {
	for sent, want := range map[string]string{
		`"error"`: "level=error", `"Error"`: "level=Error", `"audit"`: "level=audit", `35`: "level=35",
		`"err"`: "level=error|level_original=err", `"WARNING"`: "level=warn|level_original=WARNING",
		`50`: "level=50", `3`: "level=3", `"crit"`: "level=fatal|level_original=crit",
	} {
		intaketest.Expect(t, jsonLines, timed+`"level":`+sent+"}", at+"||"+want)
	}
}

func TestOddLinesCostNothing(t *testing.T) {
	const later = "2027-01-05T11:00:00Z"
	intaketest.Expect(t, jsonLines,
		"\ufeff[1]\r\n"+timed+"\"message\":\"first\"}\r\n\r\n  \n{\"cut\":\n"+`{"time":"2027-02-30T00:00:00Z"}`+"\n{} {}\n"+`{"time":"`+later+`"}`+"\nlast",
		at+"|[1]", at+"|first", at+`|{"cut":`, at+"||time_original=2027-02-30T00:00:00Z", later+"|{} {}", later+"|", later+"|last")
	intaketest.Expect(t, jsonLines, "no time\n", arrival+"|no time")
}

func TestOnlyTheOversizedMemberIsText(t *testing.T) {
	var wide strings.Builder
	for i := range normal.MaxFields + 1 {
		fmt.Fprintf(&wide, `"f%d":"1",`, i)
	}
	deep := func(n int) string { return strings.Repeat(`"a":{`, n) + `"b":1` + strings.Repeat("}", n) + "," }
	items, long := "{"+strings.TrimSuffix(wide.String(), ",")+"}", strings.Repeat("n", normal.MaxNameBytes+1)
	const rest = `"message":"m","level":"error","service":"cart","time":"` + at + `"}`
	for members, want := range map[string]string{
		`"cart":{"id":7,"items":` + items + "},": "cart.id=7|cart.items=" + items,
		deep(normal.MaxDepth):                    strings.Repeat("a.", normal.MaxDepth-1) + `a={"b":1}`,
		`"` + long + `":1,`:                      "extra_fields=" + long + "=1\n",
	} {
		intaketest.Expect(t, jsonLines, "{"+members+rest, at+"|m|"+want+"|level=error|service=cart")
	}
	records, _ := intaketest.Decode(t, jsonLines, "{"+wide.String()+rest)
	service, _ := records[0].Field("service")
	if extra, _ := records[0].Field(normal.ExtraFields); records[0].Message != "m" || service != "cart" || extra != "f1000=1\n" {
		t.Errorf("a flat line has the message %.20q, the service %q and the extra fields %.20q", records[0].Message, service, extra)
	}
	intaketest.Expect(t, jsonLines, timed+deep(normal.MaxDepth-1)+`"message":"m"}`, at+"|m|"+strings.Repeat("a.", normal.MaxDepth-1)+"b=1")
	bottomless := "{" + deep(100000) + `"c":1}`
	intaketest.Expect(t, jsonLines, bottomless, arrival+"|"+bottomless)
}

// A batch is cut by the size of such a text, so its fields must not be far larger.
func TestATextCannotGrowOutOfProportion(t *testing.T) {
	var members strings.Builder
	for i := range 900 {
		fmt.Fprintf(&members, `"%d":1,`, i)
	}
	object := `{"` + strings.Repeat("n", 1000) + `":{` + members.String() + `"x":NaN}}`
	for _, body := range []string{object, "prefix " + strings.Replace(object, "NaN", "1", 1)} {
		records, err := intaketest.Decode(t, jsonLines, body)
		if err != nil || records[0].Message != body || records[0].Size() > 10*len(body) {
			t.Errorf("%d bytes became %d: %v", len(body), records[0].Size(), err)
		}
	}
}

func TestFieldsPastTheLimitAreKept(t *testing.T) {
	records, _ := intaketest.Decode(t, func(b *normal.Builder, _ string) error {
		for i := range normal.MaxFields + 2 {
			b.Add(fmt.Sprint("f", i), "v")
		}
		b.Add("level", "error")
		b.End()
		return nil
	}, "")
	extra, _ := records[0].Field(normal.ExtraFields)
	if level, _ := records[0].Field("level"); extra != "f1000=v\nf1001=v\n" || level != "error" {
		t.Fatalf("extra fields %q, level %q", extra, level)
	}
}

func TestLongLinesAreSavedWholeInParts(t *testing.T) {
	message, dump := strings.Repeat("é", 1200_000), strings.Repeat("word ", 500_000)
	records, err := intaketest.Decode(t, jsonLines, timed+`"host":"h","line_part":"mine","message":"`+message+`","dump":"`+dump+`"}`)
	if err != nil {
		t.Fatal(err)
	}
	var gotMessage, gotDump string
	for i, r := range records {
		piece, _ := r.Field("dump")
		gotMessage, gotDump = gotMessage+r.Message, gotDump+piece
		host, _ := r.Field("host")
		if mark, _ := r.Field(normal.LinePart); mark != fmt.Sprintf("%d/%d", i+1, len(records)) || host != "h" || r.Time != records[0].Time {
			t.Errorf("part %d is marked %q, from %q", i, mark, host)
		}
		if !utf8.ValidString(r.Message) || piece != "" && !strings.HasSuffix(piece, " ") {
			t.Errorf("part %d is cut inside a character or a word", i)
		}
	}
	if gotMessage != message || gotDump != dump {
		t.Error("the parts do not add up to the line")
	}
	if records, _ := intaketest.Decode(t, jsonLines, strings.Repeat("x", line.MaxLineBytes)); len(records) != 1 {
		t.Errorf("a line at the limit became %d", len(records))
	}
}

func TestManyTinyLinesComeInBoundedChunks(t *testing.T) {
	const n = 300_000
	body := strings.Repeat("a\n", n) + timed + `"message":"last"}`
	seen, chunks := 0, 0
	lines, err := normal.Run(normal.Options{InputBytes: len(body)}, func(b *normal.Builder) error { return jsonLines(b, body) }, func(c normal.Chunk) error {
		if c.Number != chunks || c.Only || len(c.Records) > n/4 {
			t.Errorf("chunk %d: number %d, %d records", chunks, c.Number, len(c.Records))
		}
		for _, r := range c.Records {
			if r.Time != 1799143200e9 {
				t.Fatalf("a line took the time %d, not its distant neighbour's", r.Time)
			}
		}
		seen, chunks = seen+len(c.Records), chunks+1
		return nil
	})
	if err != nil || lines != n+1 || seen != n+1 {
		t.Fatalf("%d lines, %d records: %v", lines, seen, err)
	}
}

func TestRefusals(t *testing.T) {
	discard := func(normal.Chunk) error { return nil }
	if _, err := normal.Run(normal.Options{}, func(b *normal.Builder) error { return jsonLines(b, "text") }, discard); !errors.Is(err, normal.ErrNoTime) {
		t.Errorf("no time at all: %v", err)
	}
	shared := strings.Repeat("x", 100<<10)
	_, err := normal.Run(normal.Options{InputBytes: len(shared)}, func(b *normal.Builder) error {
		for !b.Stopped() {
			b.Add("label", shared)
			b.SetTime(1)
			b.End()
		}
		return nil
	}, discard)
	if !errors.Is(err, normal.ErrExpands) {
		t.Errorf("endless expansion: %v", err)
	}
}

func TestLinesBesideIndentedObjectsAreKept(t *testing.T) {
	intaketest.Expect(t, jsonLines, "{\n\"message\": \"a\"\n}\n{\"message\":\"b\"}\n{\n\"message\": \"c\"\n}\nplain\n", arrival+"|a", arrival+"|b", arrival+"|c", arrival+"|plain")
}

func FuzzJSONLines(f *testing.F) {
	f.Add(timed + `"message":"m","a":{"b":[1],"c":{}},"level":"err","level_original":1,"ts":"x"}` + "\r\nplain\n{\"time\":1,\"time\":2}")
	f.Add("{\n\"a\": 1\n}\n[\n{}\n]{\n}\n{\n")
	f.Fuzz(func(t *testing.T, body string) {
		want := 0
		for next, rest, _ := normal.NextLine(body); next != ""; next, rest, _ = normal.NextLine(rest) {
			want++
		}
		least, most := want, want
		for rest := body; rest != ""; { // An indented value is one record, if it starts a line and no plain text comes before it.
			rest = strings.TrimLeft(rest, normal.ByteOrderMark+" \t\r\n")
			var value json.RawMessage
			if strings.IndexAny(rest, "{[") == 0 && json.NewDecoder(strings.NewReader(rest)).Decode(&value) == nil && bytes.Contains(value, []byte("\n")) {
				least, rest = max(1, least-bytes.Count(value, []byte("\n"))), rest[len(value):]
				continue
			}
			next, after, _ := normal.NextLine(rest)
			if value == nil && !strings.HasSuffix(next, "}") {
				break
			}
			rest = after
		}
		if json.Valid([]byte(strings.TrimSpace(strings.TrimPrefix(body, normal.ByteOrderMark)))) {
			least = min(want, 1)
		}
		if strings.Contains(body, "[") { // Each object of an array is a record.
			most += strings.Count(body, "{")
		}
		records, err := intaketest.Decode(t, jsonLines, body)
		if err != nil || len(records) < least || len(records) > most && len(body) < 1000 {
			t.Fatalf("%d lines gave %d records: %v", want, len(records), err)
		}
	})
}
