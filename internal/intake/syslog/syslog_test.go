package syslog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/intake/intaketest"
	"github.com/shardlight/shardlight/internal/intake/normal"
	"github.com/shardlight/shardlight/internal/intake/syslog"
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
	const stream = "<1>one\n11 <2>two\nmore2027 is a year\n7\n5 <3>xy<4>cut"
	want := []syslog.Frame{{Text: "<1>one\n"}, {Text: "<2>two\nmore"}, {Text: "2027 is a year\n"}, {Text: "7\n"}, {Text: "<3>xy"}, {Text: "<4>cut"}}
	for step := 1; step <= len(stream); step++ {
		if got := frames(stream, step); !slices.Equal(got, want) {
			t.Fatalf("step %d: %+v", step, got)
		}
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
		if got := frames(stream, 1+step&63); !slices.Equal(got, whole) {
			t.Fatalf("read boundaries changed the frames: %+v, then %+v", whole, got)
		}
		for _, frame := range whole {
			if records, err := intaketest.Decode(t, message, frame.Text); err != nil || len(records) == 0 {
				t.Fatal(records, err)
			}
		}
	})
}
