package report

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

// shown is how many misses and wrong answers are printed. The JSON has them all.
const shown = 8

const summaryFile = "summary.json"

func ratio[A, B int | int64](a A, b B) float64 { return float64(a) / float64(max(1, b)) }

// Print writes the report for a terminal.
func (r *Report) Print(out io.Writer) {
	periods := append([]*Period{&r.Overall}, r.Phases...)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	row := func(name string, j *Jobs) {
		if j != nil && j.Jobs > 0 {
			fmt.Fprintf(table, "%s\t%d\t%.2f%%\t%d\t%.1f\t%.1f\t%.1f\t%.2f%%\t%.1f%%\t%.0f\t%.0f\t\n", name, j.Jobs, 100*ratio(j.Complete, j.Jobs), j.Busy,
				j.P50, j.P99, j.Worst, 100*ratio(j.Hedges, j.ShardRequests), 100*ratio(j.SecondRounds, j.Jobs),
				ratio(j.BytesFromShards, j.Jobs)/1000, ratio(j.Lines, j.Jobs))
		}
	}
	if len(r.Kinds) > 0 {
		fmt.Fprint(table, "searches\tjobs\tcomplete\tbusy\tp50 ms\tp99 ms\tworst ms\thedges\tsecond round\tshard kB a job\tlines a job\t\n")
		for _, p := range periods {
			row(p.Name, &p.Jobs)
		}
		for _, kind := range slices.Concat([]string{ShortJobs, ShortJobsWithoutFields, LongJobs}, gen.QueryKinds(), drive.OutageKinds) {
			row(kind, r.Kinds[kind])
		}
		if len(r.Gateways) > 1 {
			for _, gateway := range slices.Sorted(maps.Keys(r.Gateways)) {
				row(gateway, r.Gateways[gateway])
			}
		}
		fmt.Fprintln(table)
	}
	printPaths(table, periods)
	printAskedAgain(table, periods)
	printSpreads(table, periods)
	printMachines(table, periods)
	if r.Overall.Ingest.Requests > 0 {
		fmt.Fprint(table, "ingest\trequests\tunacknowledged\tdue lines/s\tsaved lines/s\tp50 ms\tp99 ms\tworst ms\t\n")
		for _, p := range periods {
			in := &p.Ingest
			fmt.Fprintf(table, "%s\t%d\t%d\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\t\n", p.Name, in.Requests, in.Unacknowledged,
				ratio(in.DueLines, p.Seconds), ratio(in.SavedLines, p.Seconds), in.P50, in.P99, in.Worst)
		}
		fmt.Fprintln(table)
		printAcks(table, periods)
	}
	if len(r.Overall.Roles) > 0 {
		fmt.Fprint(table, "usage\trole\tcores\tpeak MB\tlargest MB\t\n")
		for _, p := range periods {
			for _, name := range procs.Roles {
				role := p.Roles[name]
				fmt.Fprintf(table, "%s\t%s\t%.2f\t%d\t%d\t\n", p.Name, name, role.Cores, role.MemoryMB, role.LargestMB)
			}
		}
		fmt.Fprintln(table)
	}
	table.Flush()
	r.printNotes(out)
}

func (r *Report) printNotes(out io.Writer) {
	if n := r.Overall.Jobs.NoLists; n > 0 {
		fmt.Fprintf(out, "%d of the busy jobs got their lines and histogram, and lacked only the field lists\n", n)
	}
	for _, kind := range []string{drive.FloodKind, drive.SlowReaderKind} {
		if j := r.Kinds[kind]; j != nil {
			fmt.Fprintf(out, "%s: %d begun, %d complete, %d busy, %.0f lines/s in all\n", kind, j.Jobs, j.Complete, j.Busy, ratio(j.Lines, r.Overall.Seconds))
		}
	}
	if c := r.Clocks; c != nil {
		fmt.Fprintf(out, "clocks: the reference was %.1f to %.1f ms ahead of the machines; each time is known within %.1f ms\n", c.Least, c.Most, c.Doubt)
	}
	if r.Moves > 0 {
		fmt.Fprintf(out, "%d moves to another gateway\n", r.Moves)
	}
	if r.Retries > 0 {
		fmt.Fprintf(out, "%d ingest retries\n", r.Retries)
	}
	reasons := slices.SortedFunc(maps.Keys(r.Misses), func(a, b string) int { return cmp.Or(r.Misses[b]-r.Misses[a], cmp.Compare(a, b)) })
	for _, reason := range reasons[:min(shown, len(reasons))] {
		fmt.Fprintf(out, "missed %d: %s\n", r.Misses[reason], reason)
	}
	r.printVerdict(out)
}

func (r *Report) printVerdict(out io.Writer) {
	for _, wrong := range r.Wrong[:min(shown, len(r.Wrong))] {
		fmt.Fprintln(out, "WRONG", wrong)
	}
	if r.LinesChecked == 0 {
		fmt.Fprintln(out, "The answers were not compared with the logs.")
		return
	}
	fmt.Fprintf(out, "%d answers checked against %d lines: %d wrong\n", r.Checked, r.LinesChecked, len(r.Wrong))
}

// Load reads the summary.json that Save wrote.
func Load(dir string) (*Report, error) {
	text, err := os.ReadFile(filepath.Join(dir, summaryFile))
	if err != nil {
		return nil, err
	}
	r := new(Report)
	if err := json.Unmarshal(text, r); err != nil {
		return nil, err
	}
	return r, nil
}

// Save writes summary.json, seconds.csv and latency.svg.
func (r *Report) Save(dir string) error {
	summary, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	header := strings.Fields(`unix jobs complete busy p50_ms p99_ms worst_ms shard_requests hedges bytes_from_shards
		due_lines saved_lines unacknowledged ack_p50_ms ack_p99_ms ack_worst_ms`)
	for _, role := range procs.Roles {
		header = append(header, role+"_cores", role+"_mb", role+"_largest_mb")
	}
	rows := [][]string{append(header, "events")}
	for _, s := range r.seconds {
		j, in := s.Jobs, s.Ingest
		row := strings.Fields(fmt.Sprintln(s.Unix, j.Jobs, j.Complete, j.Busy, j.P50, j.P99, j.Worst, j.ShardRequests, j.Hedges, j.BytesFromShards,
			in.DueLines, in.SavedLines, in.Unacknowledged, in.P50, in.P99, in.Worst))
		for _, name := range procs.Roles {
			role := s.Roles[name]
			row = append(row, fmt.Sprintf("%.2f", role.Cores), fmt.Sprint(role.MemoryMB), fmt.Sprint(role.LargestMB))
		}
		rows = append(rows, append(row, strings.Join(s.Events, "; ")))
	}
	var seconds bytes.Buffer
	return errors.Join(
		csv.NewWriter(&seconds).WriteAll(rows),
		os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, "seconds.csv"), seconds.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "latency.svg"), r.plot(), 0o644),
		os.WriteFile(filepath.Join(dir, summaryFile), append(summary, '\n'), 0o644))
}
