package report

import (
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

func TestTheMedianAndTheSlowestJobsAreDividedApart(t *testing.T) {
	const due = 1800000000e9
	var record drive.Record
	add := func(jobs int, wait time.Duration, path *api.Path) {
		for range jobs {
			lines := oracle.Answer{Done: due + 1e6, Status: oracle.Complete, Path: &api.Path{Parts: []api.PathPart{{Name: "barrier", MS: 1}}}}
			last := oracle.Answer{Done: due + int64(wait), Status: oracle.Busy, Path: path}
			last.Timeout = time.Minute // It counts in the percentiles, but nobody waited for it.
			record.Jobs = append(record.Jobs, &drive.Job{Kind: "host", Due: due, Answers: []oracle.Answer{lines, last}})
		}
	}
	add(2, 100*time.Millisecond, &api.Path{
		Parts:  []api.PathPart{{Name: "queue", MS: 60}, {Name: "later_rounds", MS: 30}},
		Rounds: []api.PathRound{{MS: 60}, {MS: 30, Reason: "values"}},

		AskedAgain: map[string]int{"values": 40},
	})
	add(198, 10*time.Millisecond, &api.Path{Parts: []api.PathPart{{Name: "work", MS: 9}}, Rounds: []api.PathRound{{MS: 9, CPUMS: 4}}, NodeCPUMS: 100})
	add(5, time.Second, nil)

	r := New(record, nil)
	want := &Paths{
		Median:  MeanPath{20, 10, map[string]float64{"work": 9, outside: 1}, 4, map[string]float64{}, meanSpread(nil)},
		Slowest: MeanPath{2, 100, map[string]float64{"queue": 60, "later_rounds": 30, outside: 10}, 0, map[string]float64{"values": 30}, meanSpread(nil)},
		NodeCPU: 99, AskedAgain: map[string]int{"values": 2},
	}
	if diff := cmp.Diff(want, r.Overall.Paths, cmpopts.EquateApprox(0, 1e-6)); diff != "" {
		t.Error(diff)
	}
	var out strings.Builder
	r.Print(&out)
	if text := strings.Join(strings.Fields(out.String()), " "); !strings.Contains(text, "queue 0.00 60.00 work 9.00 0.00") || !strings.Contains(text, "for values 0.00 30.00") {
		t.Error(&out)
	}
}
