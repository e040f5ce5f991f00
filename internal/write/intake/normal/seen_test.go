package normal_test

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func TestAMentionedDateYieldsToACollectorsTime(t *testing.T) {
	const date = "2026-12-27T00:00:00Z"
	then, _ := time.Parse(time.RFC3339, date)
	seen := then.Add(200 * time.Hour)
	for text, mentioned := range map[string]bool{
		`{"level":"error","message":"booking failed","date":"` + date + `"}`: true,
		`level=error msg="booking failed" date=` + date:                      true,
		"ERROR:app:backfill " + date + " failed":                             true,
		"processing " + date:                                                 true,
		date + " INFO up":                                                    false,
		"info " + date + " up":                                               false,
		"web " + date + " INFO up":                                           false,
		`{"message":"up","time":"` + date + `"}`:                             false,
		`10.0.0.1 - ann [27/Dec/2026:00:00:00 +0000] "GET / HTTP/1.1" 200 5`: false,
	} {
		want := then
		if mentioned {
			want = seen
		}
		decode := func(b *normal.Builder) error {
			b.SetObservedTime(seen.UnixNano())
			b.SetMessage(text)
			b.End()
			return nil
		}
		n, err := normal.Run(normal.Options{InputBytes: len(text)}, decode, func(chunk normal.Chunk) error {
			if got := chunk.Records[0].Time; got != want.UnixNano() {
				t.Errorf("%q: at %v", text, time.Unix(0, got).UTC())
			}
			return nil
		})
		if n != 1 || err != nil {
			t.Errorf("%q: %d lines, %v", text, n, err)
		}
	}
}
