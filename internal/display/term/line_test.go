package term

import (
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/api"
)

// Short names make lines share a remembered order that does not fit them.
func TestAReusedLineReadsWhatWasMarshalled(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var got logLine
		for range 10 {
			want := api.Line{
				ID: rapid.String().Draw(t, "id"), Shard: rapid.Int().Draw(t, "shard"), Time: time.Unix(0, rapid.Int64().Draw(t, "time")).UTC(),
				Message: rapid.String().Draw(t, "message"), Fields: rapid.MapOfN(rapid.StringMatching(`[a-c"]{1,2}`), rapid.String(), 0, 4).Draw(t, "fields"),
			}
			raw, _ := json.Marshal(want)
			if err := got.parse(raw[:rapid.IntRange(0, len(raw)-1).Draw(t, "cut")]); err == nil {
				t.Fatal("a cut line was accepted")
			}
			err := got.parse(raw)
			sameFields := slices.EqualFunc(got.byName(), slices.Sorted(maps.Keys(want.Fields)), func(at int, name string) bool {
				return got.fields[at] == field{name, want.Fields[name]}
			})
			if err != nil || !sameFields || got.id != want.ID || got.shard != strconv.Itoa(want.Shard) || !got.time.Equal(want.Time) || got.message != want.Message {
				t.Fatalf("%s was misread, with the fields %q: %v", raw, got.fields, err)
			}
		}
	})
}
