package syslog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/syslog"
)

func message(b *normal.Builder, text string) error {
	syslog.Add(b, text, "peer")
	return nil
}

func TestMessages(t *testing.T) {
	const at, arrival = "2027-01-05T10:00:00.5Z", "2027-01-01T00:00:30Z"
	f := func(text, want string) { t.Helper(); intaketest.Expect(t, message, text, want) }
	f("<131>1 "+at+` web-17 app 42 ID7 [a@1 x="1" y="q\"\]\n"][b] `+"\ufefftext\n",
		at+`|text|a@1.x=1|a@1.y=q"]\n|app=app|b=|facility=local0|host=web-17|level=error|level_original=err|msgid=ID7|procid=42`)
	f("<14>1 - - - - - -", arrival+"||facility=user|host=peer|level=info")
	f("<14>1 2027-02-30T00:00:00Z h - - - [broken text", arrival+"|[broken text|facility=user|host=h|level=info|time_original=2027-02-30T00:00:00Z")
	f("<14>Dec 31 23:59:58 web-17 app[7]: last year", "2026-12-31T23:59:58Z|last year|app=app|facility=user|host=web-17|level=info|procid=7")
	f("<14>Jan  1 00:00:29 app: no host", "2027-01-01T00:00:29Z|no host|app=app|facility=user|host=peer|level=info")
	f("<14>"+at+" web-17 no tag here", at+"|no tag here|facility=user|host=web-17|level=info")
	f("<999>not a priority", arrival+"|<999>not a priority|host=peer")
	f("<14>1 apple a day, and more besides", arrival+"|1 apple a day, and more besides|facility=user|host=peer|level=info")
	f("<14>1 "+at+" h a - - [req-7731] text", at+"|[req-7731] text|app=a|facility=user|host=h|level=info")
	f("<14>1 "+at+" h a - - [order=7] text", at+"|[order=7] text|app=a|facility=user|host=h|level=info")
	f("<14>1 "+at+` h a - - [a x="1"][order=7] text`, at+"|[order=7] text|a.x=1|app=a|facility=user|host=h|level=info")
	for _, host := range []string{"pm-web1", "pm.example.com", "am_db", "PM-01", "MSK-FW01", "EST.example.com", "UTC-SRV"} {
		f("<14>Dec 31 03:56:00 "+host+" app: text", "2026-12-31T03:56:00Z|text|app=app|facility=user|host="+host+"|level=info")
	}
	f("<14> Jan  1 00:00:29 web-17 app: text", "2027-01-01T00:00:29Z|text|app=app|facility=user|host=web-17|level=info")
	f("<14>Jan  1 00:00:29 1970 web-17 text", arrival+"|text|facility=user|host=web-17|level=info|time_original=Jan  1 00:00:29 1970")
	f("<14>note: Jan  1 00:00:29 was late", arrival+"|note: Jan  1 00:00:29 was late|facility=user|host=peer|level=info")
	f(`<14>1 `+at+` h a - - - {"level":"error","order":77}`, at+`|{"level":"error","order":77}|app=a|facility=user|host=h|level=error|level_2=info|order=77`)

	for _, host := range []string{"2001:db8::17", "2001::1", "2003:a:b::c"} {
		f("<14>Dec 31 03:56:00 "+host+" app[1]: text", "2026-12-31T03:56:00Z|text|app=app|facility=user|host="+host+"|level=info|procid=1")
	}
	// A program's own format is no header.
	for _, text := range []string{"payment failed", "payment failed: no funds", "INFO paid", "INFO app.db: paid", "- app - INFO - paid", "app[7]: paid"} {
		f("<14>2026-12-31 19:00:29,629 "+text, arrival+"|2026-12-31 19:00:29,629 "+text+"|facility=user|host=peer|level=info")
	}
	for _, text := range []string{"payment failed", "payment failed: no funds", "INFO paid", "- app - INFO - paid", "88-4123 failed"} {
		f("<14>2027-01-01 00:00:29 "+text, "2027-01-01T00:00:29Z|"+text+"|facility=user|host=peer|level=info")
	}
	f("<14>2027-01-01 00:00:29 sw-2 %%01IFNET/4/LINK(l):down", "2027-01-01T00:00:29Z|sw-2 %%01IFNET/4/LINK(l):down|facility=user|host=sw-2|level=info")
	f("<14>2027-01-01 00:00:29 web app[7]: text", "2027-01-01T00:00:29Z|text|app=app|facility=user|host=web|level=info|procid=7")
	f("<14>Jan  1 00:00:29 INFO app.db: paid", "2027-01-01T00:00:29Z|INFO app.db: paid|facility=user|host=peer|level=info")

	const april = "2026-04-01T10:00:00Z|%X-6-1: text|facility=user|"
	f("<14>Apr 01 2026 10:00:00: %X-6-1: text", april+"host=peer|level=info")
	f("<14>Apr 01 2026 10:00:00 fw-1 : %X-6-1: text", april+"host=fw-1|level=info")
	f("<14>: 2026 Apr  1 10:00:00 UTC: %X-6-1: text", april+"host=peer|level=info")
	f("<14>2306: sw-2: *Apr  1 2026 10:00:00.000 UTC: %X-6-1: text", april+"host=sw-2|level=info|sequence=2306")
	f("<14>Apr  1 10:00:00 2026 web-17 text", "2026-04-01T10:00:00Z|text|facility=user|host=web-17|level=info")
}

// frames feeds a framer step bytes at a time.
func frames(stream string, step int) (got []syslog.Frame) {
	var framer syslog.Framer
	for start, end := 0, 0; start < len(stream); {
		frame, n := framer.Next(stream[start:end], end == len(stream))
		if start += n; n > 0 {
			got = append(got, frame)
		} else {
			end = min(end+step, len(stream))
		}
	}
	return got
}

func TestBothFramingsAtAnyReadBoundary(t *testing.T) {
	const stream = "<1>one\n11 <2>two\nmore2027 is a year\n7\n404 <html>\n5 <3>xy<4>cut"
	want := []syslog.Frame{{Text: "<1>one\n"}, {Text: "<2>two\nmore"}, {Text: "2027 is a year\n"}, {Text: "7\n"}, {Text: "404 <html>\n"},
		{Text: "<3>xy"}, {Text: "<4>cut", Cut: true}}
	for step := 1; step <= len(stream); step++ {
		if got := frames(stream, step); !slices.Equal(got, want) {
			t.Fatalf("step %d: %+v", step, got)
		}
	}
}

func TestMessagesThatEndWithNUL(t *testing.T) {
	var framer syslog.Framer
	stream := "<1>one\n  at a\x00<2>two\x00<3>three\nmore\x00"
	for _, want := range []string{"<1>one\n  at a\x00", "<2>two\x00", "<3>three\nmore\x00"} {
		if _, n := new(framer).Next(want[:len(want)-1], false); n != 0 && want[1] != '1' {
			t.Errorf("%q ended before its NUL", want)
		}
		frame, n := framer.Next(stream, false)
		if stream = stream[n:]; frame.Text != want {
			t.Fatalf("got %q, want %q", frame.Text, want)
		}
	}
	want := []syslog.Frame{{Text: "<1>a\x00b\n"}, {Text: "<2>c\n"}}
	if got := frames("<1>a\x00b\n<2>c\n", 100); !slices.Equal(got, want) {
		t.Errorf("a NUL inside a message gave %+v", got)
	}
}

func TestHugeMessagesComeInPieces(t *testing.T) {
	huge := "<1>" + strings.Repeat("x", 2*syslog.MaxFrameBytes+3<<20) + "\n"
	for _, stream := range []string{huge + "<2>next\n", fmt.Sprintf("%d %s<2>next\n", len(huge), huge)} {
		got := frames(stream, 1<<20)
		whole := ""
		for i, frame := range got[:len(got)-1] {
			if whole += frame.Text; frame.Piece != i+1 {
				t.Errorf("piece %d is numbered %d", i+1, frame.Piece)
			}
		}
		if whole != huge || got[len(got)-1] != (syslog.Frame{Text: "<2>next\n"}) {
			t.Errorf("%d frames do not add up", len(got))
		}
	}
}

func TestRELPFrames(t *testing.T) {
	for frame, want := range map[string]syslog.Command{"12 syslog 4 a\nb \n": {12, "syslog", "a\nb "}, "3 close 0\n": {3, "close", ""}} {
		for i := range len(frame) {
			if _, n, err := syslog.NextCommand(frame[:i]); n != 0 || err != nil {
				t.Errorf("%q: %d, %v", frame[:i], n, err)
			}
		}
		if got, n, err := syslog.NextCommand(frame + "4 "); got != want || n != len(frame) || err != nil {
			t.Errorf("%q: %+v, %d, %v", frame, got, n, err)
		}
	}
	for _, frame := range []string{"POST / HTTP/1.1", "1 syslog 2 abc\n", "1 syslog 999999999 a", "1  2 ab\n"} {
		if _, _, err := syslog.NextCommand(frame); err == nil {
			t.Errorf("%q passed", frame)
		}
	}
}

func FuzzStream(f *testing.F) {
	f.Add(`<131>1 2027-01-05T10:00:00Z h a 1 m [a x="\]"] text`+"\n26 <14>Jan  5 10:00:00 h a: b", 3)
	f.Add("1 syslog 3 abc\n", 1)
	f.Fuzz(func(t *testing.T, stream string, step int) {
		if _, n, _ := syslog.NextCommand(stream); n > len(stream) {
			t.Fatal("RELP read past the end")
		}
		whole := frames(stream, len(stream))
		got := frames(stream, 1+step&63)
		if !slices.Equal(got, whole) && !strings.Contains(stream, "\x00") {
			t.Fatalf("read boundaries changed the frames: %+v, then %+v", whole, got)
		}
		// A NUL that is read late may move a frame's end. Only a frame's length may be dropped.
		var text strings.Builder
		for _, frame := range got {
			text.WriteString(frame.Text)
		}
		if text.String() != stream && !strings.Contains(stream, " <") {
			t.Fatalf("the frames lost text: %+v", got)
		}
		for _, frame := range whole {
			if records, err := intaketest.Decode(t, message, frame.Text); err != nil || len(records) == 0 {
				t.Fatal(records, err)
			}
		}
	})
}

// A message with no time in its header has its arrival, as a collector's record has its observed time.
func TestOnlyATimeInTheTextOutranksTheArrival(t *testing.T) {
	const old = "2025-01-05T10:00:00Z"
	arrival := intaketest.Arrival.UTC().Format(time.RFC3339)
	for text, want := range map[string]string{
		`{"msg":"done","time":1200000000}`:                             arrival,
		`{"msg":"done","time":1200000000123}`:                          arrival,
		"msg=done time=1500000000":                                     arrival,
		"1500000000 bytes copied":                                      arrival,
		`{"msg":"done","time":"` + old + `"}`:                          old,
		`{"msg":"done","ts":1736071200.25}`:                            old,
		`{"msg":"done","time":1736071200000000}`:                       old,
		"1736071200.250 10.0.0.1 TCP_MISS/200":                         old,
		"[INFO]\t" + old + "\tabc\tup":                                 old,
		`10:00:00.2 INFO {"msg":"up","time":"2025-01-05T10:00:00.2Z"}`: old,
	} {
		records, err := intaketest.Decode(t, func(b *normal.Builder, message string) error { syslog.Add(b, message, "peer"); return nil }, "<14>1 - web-1 shop - - - "+text)
		if got := time.Unix(0, records[0].Time).UTC().Format(time.RFC3339); err != nil || got != want {
			t.Errorf("%q is stored at %s, not %s (error: %v)", text, got, want, err)
		}
	}
}

func TestThreeWordsBeforeATimeAreText(t *testing.T) {
	const text = "booking: 88-4123: slot: 2026-12-31T09:11:55Z: already taken"
	intaketest.Expect(t, message, "<14>"+text, "2027-01-01T00:00:30Z|"+text+"|facility=user|host=peer|level=info")
}
