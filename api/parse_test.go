package api

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func TestParseLineInvertsMarshal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		want := Line{
			ID:      rapid.String().Draw(t, "id"),
			Shard:   rapid.Int().Draw(t, "shard"),
			Cluster: rapid.String().Draw(t, "cluster"),
			Time:    time.Unix(0, rapid.Int64().Draw(t, "time")).UTC(),
			Message: rapid.String().Draw(t, "message"),
			Fields:  rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "fields"),
			Quoted:  rapid.MapOfN(rapid.String(), rapid.String(), 1, 3).Draw(t, "quoted"),
		}
		raw, _ := json.Marshal(struct {
			Line
			Later []int `json:"added_later"`
		}{want, []int{1}})
		if _, err := ParseLine(raw[:rapid.IntRange(0, len(raw)-1).Draw(t, "cut")]); err == nil {
			t.Fatal("a cut line was accepted")
		}
		got, err := ParseLine(raw)
		clear(raw)
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Fatal(err, diff)
		}
	})
}
