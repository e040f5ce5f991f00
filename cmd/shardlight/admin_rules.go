package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// recentLines are those on which apply tries a file's rules.
var recentLines = client.SearchRequest{Query: "*", From: "1d", Newest: 5000, Timeout: 5 * time.Second}

// tryRules says what a file's rules would have done to recent lines. It is silent about a file that has none, or that the cluster will refuse.
func tryRules(ctx context.Context, c *client.Client, text string) string {
	file, err := settings.ParseFile(text)
	if err != nil {
		return ""
	}
	list, _ := file.Rules()
	program, err := rules.Compile(list)
	if err != nil || len(list) == 0 {
		return ""
	}
	lines, summary, err := c.SearchAll(ctx, recentLines)
	if err != nil {
		return fmt.Sprintf("The rules could not be tried on recent lines: %v.\n", err)
	}
	if len(lines) == 0 {
		return "No line of the last day was found to try the rules on.\n"
	}
	run, examples := program.NewRun(normal.Origins), make([]string, len(list))
	records, parts := normal.Rejoin(recordsOf(lines))
	lots := rules.Lots(records)
	for n, record := range records {
		run.Lot = func() uint64 { return lots[n] }
		hits := slices.Clone(run.Hits)
		if run.ApplyToPart(&record, parts[n]).Dropped {
			record = records[n]
			rules.Masks(program).NewRun(normal.Origins).ApplyToPart(&record, parts[n]) // An example shows no masked text.
		}
		for i := range hits {
			if run.Hits[i] > hits[i] {
				examples[i] = fmt.Sprintf(", such as %.120q", record.Message)
			}
		}
	}
	var report strings.Builder
	caveat := ""
	if summary.Status != api.Complete {
		caveat = " that a partial search found"
	}
	fmt.Fprintf(&report, "Of the newest %d lines%s:\n", len(records), caveat)
	for i, rule := range list {
		action := fmt.Sprintf("masked %d", run.Hits[i])
		if rule.Drops() {
			action = fmt.Sprintf("dropped %d", run.Hits[i])
		} else if rule.Remove != nil {
			action = fmt.Sprintf("removed fields from %d", run.Hits[i])
		} else if rule.Dataset != "" {
			action = fmt.Sprintf("sent %d to %s", run.Hits[i], rule.Dataset)
		}
		fmt.Fprintf(&report, "  rule %d would have %s%s\n", i+1, action, examples[i])
	}
	return report.String()
}

// recordsOf returns the lines oldest first.
func recordsOf(lines []api.Line) []line.Record {
	slices.SortFunc(lines, func(a, b api.Line) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	records := make([]line.Record, len(lines))
	for i, l := range lines {
		records[i] = line.Record{Time: l.Time.UnixNano(), Message: l.Message}
		for _, name := range slices.Sorted(maps.Keys(l.Fields)) {
			records[i].Fields = append(records[i].Fields, line.Field{Name: name, Value: l.Fields[name]})
		}
	}
	return records
}
