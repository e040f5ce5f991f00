package diagnose

import (
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
)

func TestStatusShowsTheOldestScrub(t *testing.T) {
	at := time.Date(2027, 1, 5, 10, 0, 0, 0, time.UTC)
	nodes := []api.NodeStatus{{Up: true, ScrubbedAt: at.Add(time.Hour)}, {Up: true, ScrubbedAt: at}, {}, {Up: true}}
	var out strings.Builder
	if err := Print(&out, &api.Cluster{ID: "c", Nodes: nodes}, false); err != nil {
		t.Fatal(err)
	}
	if want := "every file checked since 2027-01-05T10:00:00Z, but not finished since the last start on 1 of 4 nodes"; !strings.Contains(out.String(), want) {
		t.Errorf("%s lacks %q", &out, want)
	}
}
