// Bench runs the same fresh logs and searches through Shardlight and, given
// their paths, VictoriaLogs and ClickHouse. It checks every answer and prints the ratios.
// docs/benchmarks.md is its manual.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/internal/demo/gen"
)

type options struct {
	shardlight, baseline, peer string
	targets                    []string
	dir, jsonFile              string
	basePort                   int
	seed                       uint64
	shapeNames                 []string
	shapes                     []gen.Shape
	realLogs, clickHouse       string
	history                    time.Duration
	shardRate                  float64
	tails, smallSenders        int
	scale                      float64
	duration                   time.Duration
	searchRate                 float64
	jobsEach, requestLines     int
	repeats                    int
	quick                      bool
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	var o options
	cmd := &cobra.Command{
		Use:           "bench",
		Short:         "Compare Shardlight with its goals and its peers, on the same logs and searches",
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := o.check(cmd.Flags()); err != nil {
				return err
			}
			return o.run(cmd.Context(), cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&o.shardlight, "shardlight", "", `the binary to measure, or "none" (default: build this module's)`)
	flags.StringVar(&o.peer, "peer", "", "a victoria-logs binary to compare with")
	flags.StringVar(&o.baseline, "baseline", "", "an older shardlight binary to compare with")
	flags.StringVar(&o.clickHouse, "clickhouse", "", "a directory in which the npm package chdb is installed, to compare with")
	flags.StringSliceVar(&o.targets, "targets", []string{"job", "costs"}, "what to measure")
	flags.StringSliceVar(&o.shapeNames, "shape", nil, fmt.Sprint("kinds of line, from ", gen.AllShapes, " (default: the first four, and real if it has logs)"))
	flags.StringVar(&o.realLogs, "real-logs", os.Getenv(gen.RealLogsVariable), "the directory of *.log files that the real shape replays")
	flags.DurationVar(&o.history, "history", 6*time.Hour, "how much the nodes hold in job and costs")
	flags.Float64Var(&o.shardRate, "rate", 2000, "lines a second and shard in job and costs")
	flags.Float64Var(&o.scale, "scale", 1, "multiplies every target's lines")
	flags.IntVar(&o.requestLines, "request-lines", 300, "lines in a backfill request, roughly")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long each open-loop run of jobs lasts")
	flags.Float64Var(&o.searchRate, "searches", 50, "jobs a second in those runs")
	flags.IntVar(&o.tails, "tails", 100, "live tails in job's last run")
	flags.IntVar(&o.smallSenders, "small-senders", 2000, "senders of 1 to 10 lines a second beside those tails, at most 2000")
	flags.IntVar(&o.jobsEach, "jobs", 20, "jobs of each kind in costs")
	flags.IntVar(&o.repeats, "repeats", 1, "runs of each system, which take turns")
	flags.Uint64Var(&o.seed, "seed", 0, "picks the logs and the searches (default: fresh)")
	flags.BoolVar(&o.quick, "quick", false, "3 minutes or more a shape: 40 minutes of history, runs of 8 s, and 5 jobs of each kind")
	flags.StringVar(&o.dir, "dir", os.TempDir(), "where to keep the data while it is measured")
	flags.IntVar(&o.basePort, "base-port", 7700, "the first of about 100 loopback ports")
	flags.StringVar(&o.jsonFile, "json", "", "also write every run's figures to this file")
	return cmd
}

// check applies --quick, and refuses what makes no sense.
func (o *options) check(flags *pflag.FlagSet) error {
	for name, value := range map[string]string{"history": "40m", "duration": "8s", "jobs": "5"} {
		if o.quick && !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	for _, target := range o.targets {
		if !slices.ContainsFunc(experiments, func(e experiment) bool { return slices.Contains(e.targets, target) }) {
			return fmt.Errorf("unknown target %q: choose from job, costs, stalls, calm, export, protocols, trickle and ship", target)
		}
	}
	if min(o.scale, o.shardRate, o.searchRate, o.history.Seconds(), o.duration.Seconds(), float64(min(o.smallSenders, o.requestLines, o.jobsEach, o.repeats))) <= 0 {
		return errors.New("sizes, rates and durations must be above 0")
	}
	o.seed = cmp.Or(o.seed, rand.Uint64N(1e9))
	return o.pickShapes()
}

func (o *options) pickShapes() error {
	for _, name := range o.shapeNames {
		shape, err := gen.ParseShape(name)
		if err != nil {
			return err
		}
		o.shapes = append(o.shapes, shape)
	}
	if len(o.shapes) == 0 {
		o.shapes = slices.DeleteFunc(slices.Clone(gen.WorkloadShapes), func(s gen.Shape) bool { return s == gen.Real && o.realLogs == "" })
	}
	if slices.Contains(o.shapes, gen.Real) {
		return gen.Config{Shape: gen.Real, RealLogs: o.realLogs}.Check()
	}
	return nil
}

func (o *options) wants(target string) bool { return slices.Contains(o.targets, target) }

func (o *options) systems(ctx context.Context, dir string) (systems []system, err error) {
	if o.shardlight == "" {
		o.shardlight = filepath.Join(dir, "shardlight")
		build := exec.CommandContext(ctx, "go", "build", "-o", o.shardlight, "github.com/shardlight/shardlight/cmd/shardlight")
		if output, err := build.CombinedOutput(); err != nil {
			return nil, fmt.Errorf("building shardlight (run inside its repository, or give --shardlight): %w\n%s", err, output)
		}
	}
	all := []system{{ours, o.shardlight, startShardlight}, {baseline, o.baseline, startShardlight}, {peer, o.peer, startVictoriaLogs}}
	if o.clickHouse != "" {
		all = append(all, system{clickHouse, "node", clickHouseStarter(o.clickHouse)})
	}
	for _, s := range all {
		if s.binary != "" && s.binary != "none" {
			s.binary, err = exec.LookPath(s.binary)
			if err != nil {
				return nil, err
			}
			systems = append(systems, s)
		}
	}
	return systems, nil
}

func (o *options) run(ctx context.Context, out, progress io.Writer) error {
	dir, err := os.MkdirTemp(o.dir, "shardlight-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	systems, err := o.systems(ctx, dir)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "seed %d, %d cores; job and costs hold %v of %.0f lines a second a shard, or %.1fM lines\n",
		o.seed, runtime.NumCPU(), o.history, o.shardRate*o.scale, o.shardRate*o.scale*o.history.Seconds()/1e6)
	var all results
	var failures error
	for _, shape := range o.shapes {
		failures = errors.Join(failures, o.runShape(ctx, trial{options: o, shape: shape, results: &all, progress: progress}, systems, dir))
		if ctx.Err() != nil {
			return ctx.Err()
		}
		all.print(out, shape, systems)
	}
	if o.jsonFile != "" {
		failures = errors.Join(failures, all.save(o.jsonFile))
	}
	return failures
}

// runShape runs a copy of the blank trial for each experiment, repeat and system.
func (o *options) runShape(ctx context.Context, blank trial, systems []system, dir string) (failures error) {
	epoch := time.Now().Truncate(time.Second)
	for _, e := range experiments {
		if !slices.ContainsFunc(e.targets, o.wants) {
			continue
		}
		for repeat := range o.repeats {
			for _, s := range systems {
				if ctx.Err() != nil || !s.takesPartIn(e) {
					continue
				}
				t := blank
				t.system = s
				if err := t.run(ctx, e, filepath.Join(dir, "data"), epoch, o.seed+uint64(repeat)); err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s, %s %v: %w", s.name, t.shape, e.targets, err))
				}
			}
		}
	}
	return failures
}
