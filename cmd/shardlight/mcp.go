package main

import (
	"log/slog"

	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/read/mcp"
)

func init() { commands = append(commands, newMCPCommand) }

func newMCPCommand() *cobra.Command {
	var (
		flags              clientFlags
		datasets, clusters commaList
	)
	cmd := &cobra.Command{
		Use:   "mcp",
		Short: "Serve an agent the tools to search, on standard input and output",
		Long: "Serve the Model Context Protocol on standard input and output, for an agent that starts this command.\n" +
			"Its tools only read: search, count, stats, patterns, fields and context. A gateway serves the same ones at /mcp.",
		Example: "  shardlight mcp --url https://g0:7480,https://g1:7480 --ca ca.pem --token-file agent.token",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			gateways, err := flags.client()
			if err != nil {
				return err
			}
			defer gateways.Close()
			server := mcp.NewServer(mcp.Remote(gateways, string(datasets), string(clusters)), member.Version(), slog.Default())
			return unlessStuck(cmd.Context(), func() error {
				if err := server.Run(cmd.Context(), &sdk.StdioTransport{}); cmd.Context().Err() == nil {
					return err
				}
				return nil
			})
		},
	}
	flags.register(cmd)
	cmd.Flags().Var(&datasets, "dataset", "read only the datasets with these `NAMES` (default: all that you may read)")
	cmd.Flags().Var(&clusters, "cluster", "read the clusters with these `NAMES`, or '*' for all, and no other (default: this one, unless a call names others)")
	return cmd
}
