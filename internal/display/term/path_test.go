package term

import (
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/shardlight/shardlight/api"
)

func TestATracedAnswerShowsItsCriticalPath(t *testing.T) {
	first := []api.PathPart{{Name: "network", MS: 0.1}, {Name: "queue", MS: 5.9}}
	summary := api.Summary{Status: api.Complete, Stats: api.Stats{ElapsedMS: 10, Path: &api.Path{
		Parts: append(first, api.PathPart{Name: "later_rounds", MS: 4}), NodeCPUMS: 12,
		Rounds: []api.PathRound{
			{Shard: 7, Node: "n1", Relay: "n2", MS: 6, Parts: first},
			{Shard: 3, Node: "n4", Reason: "lines", MS: 4, Parts: []api.PathPart{{Name: "work", MS: 4}}, CPUMS: 1.5},
		},
	}}}
	var out strings.Builder
	NewNotices(NewScreen(&out)).Verdict(&summary, 0)
	const want = `critical path, 10.00 ms (all nodes together used 12.00 ms of CPU):
  network            0.10
  queue              5.90  ##################
  later_rounds       4.00  ############
  round 1: 6.00 ms, shard 7 on n1 through n2 (queue 5.90, CPU 0.00)
  round 2: 4.00 ms, shard 3 on n4, for lines (work 4.00, CPU 1.50)
`
	if diff := cmp.Diff(want, out.String()); diff != "" {
		t.Error(diff)
	}
}
