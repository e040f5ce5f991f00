package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/tools/fault/fleet"
)

func newApartCommand() *cobra.Command {
	a := fleet.Apart{Config: fleet.Config{Nodes: 3}} // as a neighbour has
	var inside bool
	cmd := &cobra.Command{
		Use:   "apart --out DIR --shardlight FILE --load FILE",
		Short: "Time the main job on two distant clusters, each alone and both together, and count the bytes between them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if a.Jobs < 3 || a.History < time.Minute {
				return errors.New("--jobs must be at least 3, and --history 1m")
			}
			if !inside {
				return errors.Join(runIsolated(cmd.Context(), a.Dir), os.RemoveAll(filepath.Join(a.Dir, "disks")))
			}
			if a.Seed == 0 {
				a.Seed = 1 + rand.Uint64N(1e9)
			}
			return fleet.RunApart(cmd.Context(), a, cmd.OutOrStdout())
		},
	}
	flags := cmd.Flags()
	registerFleet(cmd, &a.Config, &inside)
	flags.DurationVar(&a.RoundTrip, "round-trip", 80*time.Millisecond, "between the clusters")
	flags.DurationVar(&a.History, "history", 5*time.Minute, "how much each cluster holds, and each job reads")
	flags.DurationVar(&a.Pause, "pause", 0, "how long the link is idle before each timed job")
	flags.StringVar(&a.Congestion, "congestion", "", "the members' congestion control, such as reno (default: the machine's)")
	flags.IntVar(&a.Jobs, "jobs", 900, "asked one at a time")
	return cmd
}
