package parse_test

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/write/intake/stamp"
	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

func TestOrderSettlesTheAutumnHourInARecordsMessage(t *testing.T) {
	paris, err := stamp.LoadZone("Europe/Paris")
	if err != nil {
		t.Fatal(err)
	}
	text := ""
	for _, clock := range []string{"02:50", "02:05", "02:55"} {
		text += `{"log":"2026-10-25 ` + clock + `:00 ERROR x"}` + "\n"
	}
	var got []string
	for _, r := range convertWith(t, &parse.Parser{Zone: paris, Join: true}, text, len(text)) {
		got = append(got, time.Unix(0, r.Time).UTC().Format("15:04"))
	}
	if want := "00:50 01:05 01:55"; strings.Join(got, " ") != want {
		t.Errorf("got %v, want %s", got, want)
	}
}
