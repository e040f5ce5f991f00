package main

import (
	"errors"
	"math/rand/v2"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/tools/internal/drive"
	"github.com/shardlight/shardlight/tools/internal/procs"
)

func newWatchCommand() *cobra.Command {
	var o options
	var machine string
	var pids [len(procs.Roles)][]int
	cmd := &cobra.Command{
		Use:   "watch",
		Short: "Record the CPU and memory of this machine's members, and pause its nodes",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if err := require(cmd, "start", "out"); err != nil {
				return err
			}
			o.live.Cluster, err = procs.OfProcesses(pids)
			if err != nil {
				return err
			}
			o.plan.Logs.Seed = rand.Uint64N(1e9) // machines must not pause in step
			var record drive.Record
			var group errgroup.Group
			if machine != "" {
				group.Go(func() error {
					m, err := o.live.Cluster.WatchMachine(cmd.Context(), machine, o.plan.Start, o.plan.Duration)
					record.Machines = []procs.Machine{m}
					return err
				})
			}
			record.Usage, _, err = o.live.Cluster.Run(cmd.Context(), o.live.Faults, o.plan.Start, o.plan.Duration, o.plan.Logs.Seed)
			err = errors.Join(err, group.Wait())
			return errors.Join(err, o.save("watch", record))
		},
	}
	flags := cmd.Flags()
	for i, role := range procs.Roles {
		flags.IntSliceVar(&pids[i], role+"s", nil, "the process IDs of this machine's "+role+" members")
	}
	flags.StringVar(&o.out, "out", "", "the directory for records")
	flags.StringVar(&machine, "machine", "", "the `NAME` of the one member on this machine: also record where the whole machine's time goes")
	o.startFlag(flags)
	o.durationFlag(flags)
	o.pausesFlag(flags)
	return cmd
}
