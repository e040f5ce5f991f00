package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// PrintBrief writes the verdict if the answers were checked. Otherwise it writes the main
// figures on one line, and then the reasons of the requests that failed.
func (r *Report) PrintBrief(out io.Writer) {
	if r.LinesChecked > 0 {
		r.printVerdict(out)
		return
	}
	jobs := &r.Overall.Jobs
	served := ratio(jobs.Complete, r.Overall.Seconds)
	fmt.Fprintf(out, "%.2f%% complete, %.0f served/s, p50 %.1f p99 %.1f", 100*ratio(jobs.Complete, jobs.Jobs), served, jobs.P50, jobs.P99)
	if nodes := r.Overall.Roles["node"]; nodes.Cores > 0 && jobs.Complete > 0 {
		fmt.Fprintf(out, ", cpu %.2f", 1000*nodes.Cores/served/float64(max(1, r.shards)))
	}
	fmt.Fprintf(out, ", no lists %.0f%%, new %.0f%%, late %.1f\n", 100*ratio(jobs.NoLists, jobs.Jobs), 100*ratio(jobs.New, jobs.Jobs), jobs.Late.P99)
	failures := slices.DeleteFunc(slices.Sorted(maps.Keys(r.Misses)), func(reason string) bool { return !strings.HasPrefix(reason, string(oracle.Failed)) })
	for _, reason := range failures[:min(shown, len(failures))] {
		fmt.Fprintf(out, "missed %d: %s\n", r.Misses[reason], reason)
	}
}
