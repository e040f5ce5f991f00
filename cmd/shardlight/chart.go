package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/base/kube"
	"github.com/shardlight/shardlight/internal/cluster/chart"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func init() { commands = append(commands, newChartCommand) }

func newChartCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "chart", Short: "The steps that the Helm chart runs in its pods", Hidden: true}
	cmd.AddCommand(
		newChartStep("before", "Keep the credentials, and drain the nodes that are to go", (*chart.Release).Before),
		newChartStep("after", "Remove the nodes that have gone, and add shards for new ones", (*chart.Release).After),
		newChartZoneCommand(),
	)
	return cmd
}

func newChartStep(name, short string, step func(*chart.Release, context.Context) error) *cobra.Command {
	var release chart.Release
	cmd := &cobra.Command{
		Use: name + " NAMESPACE RELEASE", Short: short, Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if release.Nodes < shardmap.Copies {
				return errors.New("--nodes must be at least 3")
			}
			release.Namespace, release.Name = args[0], args[1]
			release.Say = func(text string) { fmt.Fprintln(cmd.OutOrStdout(), text) }
			release.API, err = kube.InPod()
			if err != nil {
				return err
			}
			release.Dir, err = os.MkdirTemp("", "credentials")
			if err != nil {
				return err
			}
			defer os.RemoveAll(release.Dir)
			return step(&release, cmd.Context())
		},
	}
	cmd.Flags().IntVar(&release.Nodes, "nodes", 0, "the count of nodes that the release is to have")
	cmd.Flags().StringVar(&release.URL, "url", "", "the gateways' `URL`")
	cmd.Flags().StringToStringVar(&release.Templates, "template", nil, "`ROLE=FINGERPRINT` of the pods that a role is to have")
	cmd.Flags().StringSliceVar(&release.Hosts, "hosts", nil, hostsUsage)
	return cmd
}

func newChartZoneCommand() *cobra.Command {
	return &cobra.Command{
		Use: "zone MACHINE LABEL FILE", Short: "Write a machine's label to a file, for a node's --zone-file", Args: cobra.ExactArgs(3),
		RunE: func(cmd *cobra.Command, args []string) error {
			api, err := kube.InPod()
			if err != nil {
				return err
			}
			zone, err := chart.Zone(cmd.Context(), api, args[0], args[1])
			if err != nil {
				return err
			}
			return os.WriteFile(args[2], []byte(zone), 0o644)
		},
	}
}
