package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/oracle"
	"github.com/shardlight/shardlight/tools/internal/report"
)

const tallySuffix = ".tally"

// tallyFile is one part of the oracle's pass.
type tallyFile struct {
	Pass oracle.Pass
	// Records identifies the ledgers and answers that it is about.
	Records uint64
	Lines   int64
	Tallies []oracle.Tally
}

func identify(record drive.Record) uint64 {
	hash := xxh3.New()
	for _, l := range record.Ledgers {
		fmt.Fprintln(hash, l.Began, l.Ended)
	}
	for _, a := range record.Answers() {
		fmt.Fprintln(hash, a.Sent)
	}
	return hash.Sum64()
}

type checkOptions struct {
	out   string
	since time.Time
	slack time.Duration
	// The pass costs lines times filters, so a large run may check only a sample of its jobs.
	sample    float64
	skipKinds []string
}

func (o *checkOptions) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.out, "out", ".", "the directory for the results")
	flags.DurationVar(&o.slack, "slack", 0, "for records that followed different clocks: how far those may disagree")
	flags.Float64Var(&o.sample, "sample", 1, "keep only this share of the jobs, drawn evenly")
	flags.StringSliceVar(&o.skipKinds, "skip-kinds", nil, "leave out these kinds of job; substring and expression are the dearest to check")
	unixFlag(flags, &o.since, "since", "leave out the live runs that began before this")
}

// read returns every ledger, and of the rest what the options keep.
func (o *checkOptions) read(paths []string) (drive.Record, error) {
	record, err := drive.ReadRecords(paths...)
	if err == nil && len(record.Ledgers) == 0 {
		err = fmt.Errorf("no feeder's %s file is under %v", drive.RecordSuffix, paths)
	}
	record.Jobs = slices.DeleteFunc(record.Jobs, o.leavesOut)
	return record, err
}

// leavesOut draws by a job's time, so that every part of a check keeps the same jobs.
// A job that has shown a flaw by itself is always in the sample.
func (o *checkOptions) leavesOut(j *drive.Job) bool {
	draw := float64(xxh3.HashString(fmt.Sprint(j.Due))>>11) / (1 << 53)
	flawed := slices.ContainsFunc(j.Answers, func(a oracle.Answer) bool { return a.Flaw != "" })
	return time.Unix(0, j.Due).Before(o.since) || draw >= o.sample && !flawed || slices.Contains(o.skipKinds, j.Kind)
}

func (o *checkOptions) pass(ctx context.Context, record drive.Record, part drive.Part) (tallyFile, error) {
	if clocks := references(record); len(clocks) > 1 && o.slack == 0 {
		return tallyFile{}, fmt.Errorf("the records follow different clocks, %q: give every part the same --clock, or say with --slack how far they disagree", clocks)
	}
	pass := oracle.Pass{Slack: o.slack, Part: part.Index, Parts: max(1, part.Count)}
	tallies, lines, err := pass.Run(ctx, record.Ledgers, record.Answers())
	return tallyFile{pass, identify(record), lines, tallies}, err
}

// references lists the clocks that the ledgers and answers follow.
func references(record drive.Record) []string {
	names := map[string]bool{}
	note := func(c *oracle.Clock) {
		names[cmp.Or(c, &oracle.Clock{Reference: "that of load run"}).Reference] = true
	}
	for _, l := range record.Ledgers {
		note(l.Clock)
	}
	for _, a := range record.Answers() {
		note(a.Clock)
	}
	return slices.Sorted(maps.Keys(names))
}

func newCheckCommand() *cobra.Command {
	var o checkOptions
	var part drive.Part
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Do one part of the oracle's pass over the records, for report to add up",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			record, err := o.read(paths)
			if err != nil {
				return err
			}
			file, err := o.pass(cmd.Context(), record, part)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "tallied %d lines for %d answers\n", file.Lines, len(file.Tallies))
			return drive.WriteFile(filepath.Join(o.out, fmt.Sprintf("check-%d%s", part.Index, tallySuffix)), file)
		},
	}
	o.register(cmd.Flags())
	partFlag(cmd.Flags(), &part)
	return cmd
}

func newReportCommand() *cobra.Command {
	var o checkOptions
	var phases []report.Phase
	var check, brief bool
	cmd := &cobra.Command{
		Use:   "report DIR...",
		Short: "Judge every answer in the records, and write summary.json, seconds.csv and latency.svg",
		Long:  "Report uses the tallies that check left under the directories. With none, it does the whole pass itself.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			record, err := o.read(paths)
			if err != nil {
				return err
			}
			shown := record
			shown.Ledgers = slices.DeleteFunc(slices.Clone(record.Ledgers), func(l oracle.Ledger) bool { return time.Unix(0, l.Began).Before(o.since) })
			result := report.New(shown, phases)
			if check {
				whole, err := o.wholePass(cmd.Context(), record, paths)
				if err != nil {
					return err
				}
				result.Judge(record.Answers(), whole.Tallies, whole.Lines)
			}
			if brief {
				result.PrintBrief(cmd.OutOrStdout())
			} else {
				result.Print(cmd.OutOrStdout())
			}
			return errors.Join(result.Save(o.out), result.Err())
		},
	}
	o.register(cmd.Flags())
	phaseFlag(cmd.Flags(), &phases)
	cmd.Flags().BoolVar(&check, "check", true, "judge the answers; --check=false gives the figures at once")
	cmd.Flags().BoolVar(&brief, "brief", false, "print only one line of figures and any failed requests; with --check, only the verdict")
	return cmd
}

// wholePass adds up the parts under the paths, or does the pass if there are none.
func (o *checkOptions) wholePass(ctx context.Context, record drive.Record, paths []string) (whole tallyFile, err error) {
	files, err := drive.ReadAll[tallyFile](tallySuffix, paths...)
	if err != nil {
		return whole, err
	}
	if len(files) == 0 {
		return o.pass(ctx, record, drive.Part{})
	}
	slices.SortFunc(files, func(a, b tallyFile) int { return a.Pass.Part - b.Pass.Part })
	whole = tallyFile{Records: identify(record), Tallies: make([]oracle.Tally, len(files[0].Tallies))}
	for part, file := range files {
		if file.Records != whole.Records {
			return whole, fmt.Errorf("part %d was checked with other records, or another --since, --sample or --skip-kinds", file.Pass.Part)
		}
		if file.Pass.Part != part || file.Pass.Parts != len(files) {
			return whole, fmt.Errorf("found %d tallies, which are not the %d parts once each", len(files), file.Pass.Parts)
		}
		whole.Lines += file.Lines
		for i := range file.Tallies {
			whole.Tallies[i].Add(&file.Tallies[i])
		}
	}
	return whole, nil
}
