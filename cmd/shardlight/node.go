package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/base/machine"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/server/node"
)

func init() { commands = append(commands, newNodeCommand) }

func newNodeCommand() *cobra.Command {
	var (
		flags     member.Flags
		config    node.Config
		repairMiB int
		zoneFile  string
	)
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one storage node",
		Long: "A storage node holds replicas of a few shards. It may be stopped or killed at any\n" +
			"time, and may come back with its directory intact, old or empty. If two replicas of\n" +
			"a shard lose data together, the shard is missing until you accept the loss.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if repairMiB < 1 {
				return errors.New("--repair-mib must be at least 1")
			}
			config.RepairBytes = repairMiB << 20
			if zoneFile != "" && config.Zone == "" {
				zone, err := os.ReadFile(zoneFile)
				if err != nil {
					return fmt.Errorf("--zone-file: %w", err)
				}
				config.Zone = strings.TrimSpace(string(zone))
			}
			env, err := member.Start(flags)
			if err != nil {
				return err
			}
			defer env.Close()
			return node.Run(cmd.Context(), env, config)
		},
	}
	set := cmd.Flags()
	flags.Register(set, member.Node)
	set.StringVar(&config.Zone, "zone", "", "this node's zone; a shard's replicas go in different ones")
	set.StringVar(&zoneFile, "zone-file", "", "without --zone, read the zone from `FILE`")
	set.StringVar(&config.Machine, "machine", "", "this node's machine; no two replicas of a shard share one (default: the system's machine ID)")
	set.StringVar(&config.RunDir, "run-dir", machine.RunDir(), "a private directory on a tmpfs, by which the node knows after a restart that its disk has lost nothing")
	set.IntVar(&repairMiB, "repair-mib", 128, "most MiB a second to copy from peers, or to a new replica")
	set.BoolVar(&config.ReadyOnceWhole, "ready-once-whole", false, "after a start, fail /ready until every shard has three replicas, so that it says when the next node may be stopped")
	set.Int("cache-mib", 0, "")
	_ = set.MarkDeprecated("cache-mib", "a node now searches through the system's page cache") // The flag exists.
	set.Var(&config.Stall, "stall", "for tests: hold each search request for D with probability P, as in 0.01:500ms")
	return cmd
}
