package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

func init() { commands = append(commands, newVersionCommand) }

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this build's version",
		Args:  cobra.NoArgs,
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "shardlight %s (protocol %d, cluster version %d, %s, %s/%s)\n",
				member.Version(), wire.Version, shardmap.SupportedClusterVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
