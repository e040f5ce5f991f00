package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// askedAgain counts the jobs that asked some shard again, by the reason. A job may have several.
func askedAgain(jobs []jobPath) map[string]int {
	counts := map[string]int{}
	for _, job := range jobs {
		for reason := range job.AskedAgain {
			counts[reason]++
		}
	}
	return counts
}

// printAskedAgain writes a table with a row for each period, and a column for each reason that the first has.
func printAskedAgain(table io.Writer, periods []*Period) {
	if periods[0].Paths == nil || len(periods[0].Paths.AskedAgain) == 0 {
		return
	}
	reasons := slices.Sorted(maps.Keys(periods[0].Paths.AskedAgain))
	fmt.Fprint(table, "jobs that asked again, for\t")
	for _, reason := range reasons {
		fmt.Fprint(table, reason, "\t")
	}
	for _, p := range periods {
		if p.Paths == nil {
			continue
		}
		fmt.Fprint(table, "\n", p.Name, "\t")
		for _, reason := range reasons {
			fmt.Fprintf(table, "%.1f%%\t", 100*ratio(p.Paths.AskedAgain[reason], len(p.paths)))
		}
	}
	fmt.Fprint(table, "\n\n")
}
