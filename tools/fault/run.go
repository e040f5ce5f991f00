package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/judge"
	"github.com/shardlight/shardlight/tools/fault/rig"
	"github.com/shardlight/shardlight/tools/fault/script"
)

// run is many rounds, some side by side. Round i has the seed Seed+i.
type run struct {
	round
	rounds, clusters int
	bug              string
	keep             bool
}

const machinesUsage = "machine labels for the nodes to share, a multiple of 3 (default: one each)"

func newRunCommand() *cobra.Command {
	var r run
	var plain bool
	cmd := &cobra.Command{
		Use:   "run --out DIR",
		Short: "Build the program, run clusters of it under load and faults, and check the records",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			r.Isolated = !plain
			if r.Seed == 0 {
				r.Seed = 1 + rand.Uint64N(1e9)
			}
			report, err := r.all(cmd.Context(), cmd.OutOrStdout())
			if report == nil {
				return err
			}
			report.Examples = nil // each round has printed its own
			report.Print(cmd.OutOrStdout())
			return errors.Join(err, report.Err())
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&r.Dir, "out", "", "directory for the build, and for the record and logs of each round that fails")
	flags.IntVar(&r.rounds, "rounds", 1, "how many fresh clusters to go through")
	flags.IntVar(&r.clusters, "clusters", 1, "how many to run side by side")
	flags.IntVar(&r.Scenes, "scenes", 15, "scenes a round; each has one fault or several, and ends with a whole cluster")
	flags.StringSliceVar(&r.Faults, "faults", []string{"*/*"}, "patterns for the scenes to draw from; see \"fault list\"")
	flags.BoolVar(&r.InTurn, "in-turn", false, "play each scene of --faults once, in that order, and draw none")
	flags.StringVar(&r.Earlier, "upgrade-from", "", "an earlier release's program: each round starts on it, and first rolls to the present one")
	flags.DurationVar(&r.OutageReplaceAfter, "rebuild-after", 0, "how long control waits before it rebuilds a zone, for pair/rebuilt (default: its own 15m)")
	flags.IntVar(&r.Nodes, "nodes", 0, "nodes a cluster (default: 3 to 7, by the seed)")
	flags.IntVar(&r.Shards, "shards", 0, "shards a cluster (default: as many as the nodes, or up to two more)")
	flags.IntVar(&r.Machines, "machines", 0, machinesUsage)
	flags.Uint64Var(&r.Seed, "seed", 0, "the first round's seed (default: a fresh one)")
	flags.StringVar(&r.bug, "plant", "", "a bug to plant: "+strings.Join(slices.Sorted(maps.Keys(bugs)), ", "))
	flags.BoolVar(&r.keep, "keep", false, "keep the rounds that pass too")
	flags.BoolVar(&plain, "plain", false, "use loopback and an unchanged program, and only the faults that this allows")
	flags.BoolVar(&r.RealDisks, "real-disks", false, "give each member ext4 on a loop device, not tmpfs, and add losses of power; needs root")
	flags.BoolVar(&r.SmallSegments, "small-segments", false, "have nodes seal, merge and compress segments within seconds, and fail a round in which they did not")
	flags.IntVar(&r.BasePort, "base-port", 7480, "the first port, with --plain")
	registerRates(flags, &r.Rates)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func newListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "Name the scenes that run draws from", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			scenes, err := script.Scenes([]string{"*/*", "*"})
			for _, s := range scenes {
				fmt.Fprintln(cmd.OutOrStdout(), s.Name)
			}
			return err
		},
	}
}

// all returns no report if no round could begin.
func (r *run) all(ctx context.Context, out io.Writer) (total *judge.Report, err error) {
	if err := r.prepare(); err != nil {
		return nil, err
	}
	total = judge.Sum()
	var mu sync.Mutex
	var wg sync.WaitGroup
	next := make(chan uint64)
	for slot := range r.clusters {
		wg.Go(func() {
			for seed := range next {
				one := r.round
				one.Seed, one.BasePort = seed, r.BasePort+slot*rig.Ports
				one.Dir = filepath.Join(r.Dir, strconv.FormatUint(seed, 10))
				one.shape()
				report, roundErr := one.playAndCheck(ctx, r.keep)
				mu.Lock()
				total, err = judge.Sum(total, report), errors.Join(err, roundErr)
				fmt.Fprintf(out, "Seed %d: %d nodes, %d faults, %d answers, %d rules broken\n",
					seed, one.Nodes, report.Tally[judge.Faults], report.Tally[judge.Answers], len(report.Violations))
				report.PrintExamples(out)
				if roundErr != nil {
					fmt.Fprintln(out, "The round itself failed:", roundErr)
				}
				mu.Unlock()
			}
		})
	}
	for i := 0; i < r.rounds && ctx.Err() == nil; i++ {
		next <- r.Seed + uint64(i)
	}
	close(next)
	wg.Wait()
	return total, err
}

// prepare checks the settings, and builds the program unless one is given.
func (r *run) prepare() (err error) {
	if r.rounds < 1 || r.clusters < 1 || r.Scenes < 1 || r.Nodes != 0 && (r.Nodes < 3 || r.Nodes > r.mostNodes()) {
		return fmt.Errorf("--rounds, --clusters and --scenes must be at least 1, and --nodes from 3 to %d", r.mostNodes())
	}
	if r.RealDisks && !r.Isolated {
		return errors.New("--real-disks cannot go with --plain")
	}
	if _, err := script.Scenes(r.Faults); err != nil {
		return err
	}
	r.Dir, err = filepath.Abs(r.Dir)
	if err != nil || r.Program != "" {
		return err
	}
	var patches []rig.Patch
	if r.Isolated {
		patches = slices.Clone(rig.Hooks)
	}
	if r.SmallSegments {
		patches = append(patches, rig.SmallSegments...)
	}
	if bug, known := bugs[r.bug]; known {
		patches = append(patches, bug...)
	} else if r.bug != "" {
		return fmt.Errorf("there is no bug %q to plant", r.bug)
	}
	r.Program, err = rig.Build(filepath.Join(r.Dir, "build"), patches)
	return err
}

func (r *run) mostNodes() int {
	if r.Isolated {
		return rig.MaxNodes
	}
	return 34 // Members share a range of ports.
}

// playAndCheck plays the round in a child process. It always returns a report.
func (r *round) playAndCheck(ctx context.Context, keep bool) (*judge.Report, error) {
	err := r.playApart(ctx)
	var h *history.History
	if err == nil {
		h, err = history.Load(r.Dir)
	}
	if err != nil {
		return judge.Sum(), fmt.Errorf("seed %d: %w", r.Seed, err)
	}
	report := judge.Check(h, true)
	if r.SmallSegments {
		err = r.tallySegments(report)
	}
	if err != nil {
		return report, err
	}
	if report.Err() == nil && !keep {
		return report, os.RemoveAll(r.Dir)
	}
	return report, os.RemoveAll(filepath.Join(r.Dir, "disks"))
}

func (r *round) playApart(ctx context.Context) error {
	self, selfErr := os.Executable()
	settings, jsonErr := json.Marshal(r)
	if err := errors.Join(selfErr, jsonErr, os.MkdirAll(filepath.Dir(r.Dir), 0o755), os.Mkdir(r.Dir, 0o755)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, "round", string(settings))
	cmd.SysProcAttr = new(syscall.SysProcAttr)
	if r.Isolated {
		cmd.SysProcAttr = rig.Isolation()
	}
	cmd.SysProcAttr.Pdeathsig, cmd.SysProcAttr.Setsid = syscall.SIGKILL, true
	cmd.Env = append(os.Environ(), "GOMAXPROCS=4")
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}
