package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/read/serve"
	"github.com/shardlight/shardlight/internal/server/local"
)

func init() { commands = append(commands, newUpCommand) }

func newUpCommand() *cobra.Command {
	var config local.Config
	cmd := &cobra.Command{
		Use:   "up",
		Short: "Run a whole cluster on this machine",
		Long: "Starts control members, storage nodes and gateways, each as its own process on loopback,\n" +
			"and stays in the foreground until interrupted. The same --dir reopens the same data.\n" +
			"Once the cluster is ready, DIR/cluster.json lists the members.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			for _, name := range []string{"nodes", "shards", "gateways", "zones", "base-port"} {
				if f := cmd.Flags().Lookup(name); f.Changed && f.Value.String() == "0" {
					return fmt.Errorf("--%s cannot be 0", name)
				}
			}
			if config.Stall != "" {
				if err := new(serve.Stall).Set(config.Stall); err != nil {
					return fmt.Errorf("--stall: %w", err)
				}
			}
			config.Out = cmd.OutOrStdout()
			return local.Up(cmd.Context(), config)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "dir", "shardlight-data", "directory for all of the cluster's data")
	flags.IntVar(&config.Nodes, "nodes", 0, "storage nodes, from 3 to 1000 (default: as last time, or 3)")
	flags.IntVar(&config.Shards, "shards", 0, "shards, each with 3 replicas; only for the first start (default: one for each node)")
	flags.IntVar(&config.Gateways, "gateways", 1, "gateways")
	flags.IntVar(&config.Zones, "zones", 0, "zones to deal the nodes into (default: as last time, or 1)")
	flags.IntVar(&config.BasePort, "base-port", local.DefaultBasePort, "the first gateway's port; all others are above it")
	flags.BoolVar(&config.NoRestart, "no-restart", false, "leave a member that died dead")
	flags.StringVar(&config.Stall, "stall", "", "for tests: nodes hold each search request for D with probability P, given as `P:D` (0.01:500ms)")
	flags.StringVar(&config.RemotesDir, "remotes-dir", "", remotesDirUsage)
	flags.BoolVar(&config.Demo, "demo", false, "also feed in generated logs")
	return cmd
}
