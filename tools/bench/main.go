// Bench runs the same fresh logs and searches through Shardlight and, given
// its binary, VictoriaLogs. It checks every answer and prints the ratios.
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

	"github.com/shardlight/shardlight/internal/gen"
)

type options struct {
	shardlight, baseline, peer string
	targets                    []string
	dir, jsonFile              string
	basePort                   int
	seed                       uint64
	shape                      string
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
		Short:         "Compare Shardlight with VictoriaLogs on the same logs and searches",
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
	flags.StringSliceVar(&o.targets, "targets", []string{"T1", "T2", "T3", "T4", "T5", "T6", "T7"}, "what to measure")
	flags.Float64Var(&o.scale, "scale", 1, "multiplies every target's lines")
	flags.StringVar(&o.shape, "shape", string(gen.Fleet), fmt.Sprint("the kind of line: ", gen.Shapes))
	flags.IntVar(&o.requestLines, "request-lines", 1000, "lines in a backfill request, roughly")
	flags.DurationVar(&o.duration, "duration", time.Minute, "how long T1 and T2 search")
	flags.Float64Var(&o.searchRate, "searches", 50, "jobs a second in T1 and T2")
	flags.IntVar(&o.jobsEach, "jobs", 100, "jobs of each kind in T3")
	flags.IntVar(&o.repeats, "repeats", 1, "runs of each system, which take turns")
	flags.Uint64Var(&o.seed, "seed", 0, "picks the logs and the searches (default: fresh)")
	flags.BoolVar(&o.quick, "quick", false, "about a minute: T1 and T3 to T5, at a fifth of the size")
	flags.StringVar(&o.dir, "dir", os.TempDir(), "where to keep the data while it is measured")
	flags.IntVar(&o.basePort, "base-port", 7700, "the first of about 100 loopback ports")
	flags.StringVar(&o.jsonFile, "json", "", "also write every run's figures to this file")
	return cmd
}

// check applies --quick, and refuses what makes no sense.
func (o *options) check(flags *pflag.FlagSet) error {
	for name, value := range map[string]string{"targets": "T1,T3,T4,T5", "scale": "0.2", "duration": "8s", "jobs": "30"} {
		if o.quick && !flags.Changed(name) {
			if err := flags.Set(name, value); err != nil {
				return err
			}
		}
	}
	for _, target := range o.targets {
		if !slices.ContainsFunc(experiments, func(e experiment) bool { return slices.Contains(e.targets, target) }) {
			return fmt.Errorf("unknown target %q: choose from T1 to T7, protocols, trickle and ship", target)
		}
	}
	if min(o.scale, o.searchRate, o.duration.Seconds(), float64(min(o.requestLines, o.jobsEach, o.repeats))) <= 0 {
		return errors.New("sizes, rates and durations must be above 0")
	}
	o.seed = cmp.Or(o.seed, rand.Uint64N(1e9))
	_, err := gen.ParseShape(o.shape)
	return err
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
	for _, s := range []system{{ours, o.shardlight, startShardlight}, {baseline, o.baseline, startShardlight}, {peer, o.peer, startVictoriaLogs}} {
		if s.binary != "" && s.binary != "none" {
			if s.binary, err = exec.LookPath(s.binary); err != nil {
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
	fmt.Fprintf(out, "seed %d, shape %s, scale %g, %d cores\n", o.seed, o.shape, o.scale, runtime.NumCPU())
	epoch := time.Now().Truncate(time.Second)
	var all results
	var failures error
	for _, e := range experiments {
		if !slices.ContainsFunc(e.targets, o.wants) {
			continue
		}
		for repeat := range o.repeats {
			for _, s := range systems {
				t := &trial{options: o, system: s, results: &all, progress: progress}
				err := t.run(ctx, e, filepath.Join(dir, "data"), epoch, o.seed+uint64(repeat))
				if ctx.Err() != nil {
					return ctx.Err()
				}
				if err != nil {
					failures = errors.Join(failures, fmt.Errorf("%s %v: %w", s.name, e.targets, err))
				}
			}
		}
	}
	all.print(out, systems)
	if o.jsonFile != "" {
		failures = errors.Join(failures, all.save(o.jsonFile))
	}
	return failures
}
