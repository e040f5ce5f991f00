package api

import (
	"encoding/json"
	"maps"
	"testing"
	"time"
)

// ParseLine takes any bytes, and reads any line as the standard library does.
func FuzzParseLine(f *testing.F) {
	f.Add(`{"id":"a","shard":3,"time":"2027-01-05T10:00:00Z","message":"\u00e9","fields":{"a":"b"},"x":[1]}`, "level", int64(1))
	f.Fuzz(func(t *testing.T, text, name string, nanos int64) {
		_, _ = ParseLine([]byte(text))
		raw, err := json.Marshal(Line{ID: name, Shard: len(text), Time: time.Unix(0, nanos).UTC(), Message: text, Fields: map[string]string{name: text}})
		var want Line
		if err != nil || json.Unmarshal(raw, &want) != nil {
			t.Fatal(err)
		}
		got, err := ParseLine(raw)
		if err != nil || got.ID != want.ID || got.Shard != want.Shard || !got.Time.Equal(want.Time) ||
			got.Message != want.Message || !maps.Equal(got.Fields, want.Fields) {
			t.Fatalf("%s is read as %+v, %v", raw, got, err)
		}
	})
}
