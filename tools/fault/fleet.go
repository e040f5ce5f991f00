package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/tools/fault/fleet"
	"github.com/shardlight/shardlight/tools/fault/rig"
)

func newFleetCommand() *cobra.Command {
	var c fleet.Config
	var inside bool
	cmd := &cobra.Command{
		Use:   "fleet --out DIR --shardlight FILE --load FILE",
		Short: "Time the main job at the fleet's depth, through a fixed series of faults",
		Long: "Fleet gives each member a network namespace and an ext4 disk of its own, so it needs root.\n" +
			"docs/scale.md describes the run.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if c.Nodes < 6 || c.Nodes > rig.MaxNodes || c.Stretch <= 0 {
				return fmt.Errorf("--stretch must be above 0, and --nodes from 6 to %d", rig.MaxNodes)
			}
			if !inside {
				return errors.Join(runIsolated(cmd.Context(), c.Dir), os.RemoveAll(filepath.Join(c.Dir, "disks")))
			}
			if c.Seed == 0 {
				c.Seed = 1 + rand.Uint64N(1e9)
			}
			return fleet.Run(cmd.Context(), c, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&c.Nodes, "nodes", 60, "nodes, and shards")
	flags.IntVar(&c.Machines, "machines", 0, machinesUsage)
	flags.IntVar(&c.Searches, "searches", 50, "jobs a second")
	flags.DurationVar(&c.RoundTrip, "round-trip", 2*time.Millisecond, "the least round trip between any two hosts")
	flags.Float64Var(&c.Stretch, "stretch", 1, "multiplies the length of every phase")
	registerFleet(cmd, &c, &inside)
	return cmd
}

// registerFleet adds the flags of any timed run.
func registerFleet(cmd *cobra.Command, c *fleet.Config, inside *bool) {
	flags := cmd.Flags()
	flags.StringVar(&c.Dir, "out", "", "a new directory for the disks, logs, records and results")
	flags.StringVar(&c.Shardlight, "shardlight", "", "the program to run")
	flags.StringVar(&c.Load, "load", "", "a build of tools/load")
	flags.IntVar(&c.ShardRate, "shard-rate", 2000, "lines a second for each shard")
	flags.Uint64Var(&c.Seed, "seed", 0, "picks the logs and the searches (default: a fresh one)")
	flags.BoolVar(inside, "inside", false, "")
	cobra.CheckErr(errors.Join(flags.MarkHidden("inside"),
		cmd.MarkFlagRequired("out"), cmd.MarkFlagRequired("shardlight"), cmd.MarkFlagRequired("load")))
}

// runIsolated runs this command again, in namespaces of its own.
func runIsolated(ctx context.Context, dir string) error {
	self, err := os.Executable()
	if err := errors.Join(err, os.Mkdir(dir, 0o755)); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, self, append(os.Args[1:], "--inside")...)
	cmd.SysProcAttr = rig.Isolation()
	cmd.SysProcAttr.Pdeathsig, cmd.SysProcAttr.Setsid = syscall.SIGKILL, true
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	return cmd.Run()
}
