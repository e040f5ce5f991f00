package serve

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func FuzzRenderedLineReadsBack(f *testing.F) {
	f.Add(int64(0), "")
	f.Add(int64(-1), "a \"quoted\" C:\\path\twith\nbreaks \x1b[31m and \x00")
	f.Add(int64(1799143200123456789), "cut \xe6\x97 short, 日本語 \xff\xfe \u2028 \uFFFD and eight plain bytes")
	for c := range 256 {
		f.Add(int64(c)*1e7, "0123456789"+string([]byte{byte(c)})+"0123456789")
	}
	var r Renderer
	f.Fuzz(func(t *testing.T, time int64, text string) {
		id := line.ID{Batch: line.BatchID{1}, Index: 7}
		out := r.Append(nil, 3, "default", id, &line.Record{Time: time, Message: text, Fields: []line.Field{{Name: "a" + text, Value: text}, {Name: "b"}}})
		var got api.Line
		if err := json.Unmarshal(out, &got); err != nil || !utf8.Valid(out) || strings.IndexByte(string(out), '\n') != len(out)-1 {
			t.Fatalf("%q: %v", out, err)
		}
		want := string([]rune(text)) // each invalid byte becomes U+FFFD
		if got.ID != id.String() || got.Shard != 3 || got.Time.UnixNano() != time || got.Message != want || got.Fields["a"+want] != want || len(got.Fields) != 2 {
			t.Errorf("%q came back as %+v", text, got)
		}
		if quoted := got.Quoted["a"+want]; want != text && quoted != "$"+strconv.Quote(text) || want == text && got.Quoted != nil {
			t.Errorf("%q is quoted as %q", text, got.Quoted)
		}
	})
}

func TestTheLargestLinesHaveExactBytesAndFitInAFrame(t *testing.T) {
	text := "\xff" + strings.Repeat("\x01", line.MaxLineBytes-1)
	out := new(Renderer).Append(nil, 0, "default", line.ID{}, &line.Record{Message: text, Fields: []line.Field{{Name: "a", Value: text}, {Name: "b", Value: text}}})
	var got api.Line
	if err := json.Unmarshal(out, &got); err != nil || got.Quoted["message"] != "$"+strconv.Quote(text) || len(out) > wire.MaxFrameBytes-line.MaxLineBytes {
		t.Errorf("%d bytes spell the message in %d: %v", len(out), len(got.Quoted["message"]), err)
	}
}

func BenchmarkRender(b *testing.B) {
	record := line.Record{Time: 1799143200123456789, Message: "payment failed for order 88-4123: card declined by the issuer after 2 attempts", Fields: []line.Field{
		{Name: "level", Value: "error"}, {Name: "host", Value: "web-17"}, {Name: "service", Value: "payments"},
		{Name: "trace_id", Value: "4bf92f3577b34da6a3ce929d0e0e4736"}, {Name: "status", Value: "402"},
	}}
	var r Renderer
	var out []byte
	for b.Loop() {
		out = r.Append(out[:0], 3, "default", line.ID{}, &record)
	}
}
