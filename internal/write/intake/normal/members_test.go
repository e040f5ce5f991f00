package normal_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

func TestMillionsOfMembersAreNotListed(t *testing.T) {
	body := `{"msg":"m",` + strings.Repeat(`"a":1,`, 4_000_000) + `"log":{"level":"warning"},"eventTime":"` + at + `"}`
	stored := 0
	check := func(chunk normal.Chunk) error {
		for _, r := range chunk.Records {
			if level, _ := r.Field("level"); level != "warn" || time.Unix(0, r.Time).UTC().Format(time.RFC3339) != at || !strings.HasPrefix(body[stored:], r.Message) {
				t.Fatalf("the part at %d has the time %d, and %v", stored, r.Time, r.Fields)
			}
			stored += len(r.Message)
		}
		return nil
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := normal.Run(normal.Options{InputBytes: len(body)}, func(b *normal.Builder) error { return jsonLines(b, body) }, check)
	runtime.ReadMemStats(&after)
	if allocated := int(after.TotalAlloc - before.TotalAlloc); err != nil || stored != len(body) || allocated > 4*len(body) {
		t.Errorf("a line of %d bytes stored %d, and allocated %d: %v", len(body), stored, allocated, err)
	}
}
