package intaketest

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pushed"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// Arrival is the time at which Decode's input arrives.
var Arrival = time.Date(2027, 1, 1, 0, 0, 30, 0, time.UTC)

// Decode runs a decoder, and fails the test if a record breaks line.Record's rules. It leaves out the hidden fields.
func Decode(t testing.TB, decode func(*normal.Builder, string) error, body string) (records []line.Record, err error) {
	t.Helper()
	options := normal.Options{Clock: stamp.Context{Near: Arrival.UnixNano()}, InputBytes: len(body)}
	_, err = normal.Run(options, func(b *normal.Builder) error { return decode(b, body) }, func(chunk normal.Chunk) error {
		for _, r := range chunk.Records {
			r = Clone(r)
			r.Fields = pushed.WithoutHidden(r.Fields)
			records = append(records, r)
		}
		return nil
	})
	for _, r := range records {
		if r.Size() > line.MaxLineBytes {
			t.Fatalf("a record has %d bytes", r.Size())
		}
		for i, f := range r.Fields {
			if f.Name == "" || f.Name == "time" || f.Name == "message" || i > 0 && f.Name == r.Fields[i-1].Name {
				t.Fatalf("the name %q is reserved or repeated in %s", f.Name, Format(r))
			}
		}
	}
	return records, err
}

// Format writes records whose fields are sorted, one a line: "time|message|name=value|…".
func Format(records ...line.Record) string {
	var lines []string
	for _, r := range records {
		text := time.Unix(0, r.Time).UTC().Format(time.RFC3339Nano) + "|" + r.Message
		for _, f := range r.Fields {
			text += "|" + f.Name + "=" + f.Value
		}
		lines = append(lines, text)
	}
	return strings.Join(lines, "\n")
}

// Expect checks that body decodes to the given records, as Format writes them.
func Expect(t testing.TB, decode func(*normal.Builder, string) error, body string, want ...string) {
	t.Helper()
	records, err := Decode(t, decode, body)
	if got := Format(records...); err != nil || got != strings.Join(want, "\n") {
		t.Errorf("%.300q\n got %.600s (error: %v)\nwant %.600s", body, got, err, strings.Join(want, "\n"))
	}
}
