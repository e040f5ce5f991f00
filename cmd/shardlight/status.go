package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/cluster/diagnose"
)

func init() { commands = append(commands, newStatusCommand) }

func newStatusCommand() *cobra.Command {
	var (
		connection clientFlags
		output     string
		all        bool
		wait       time.Duration
	)
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the members, the shards, and what is wrong",
		Long: "Exits 0 if every shard can be written and searched, 3 if some cannot, and 1 on an error.\n" +
			"With --wait it exits 0 only once it is safe to stop the next member: every shard is\n" +
			"healthy, and every control member votes.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if output != "text" && output != "json" {
				return errors.New("--output must be text or json")
			}
			c, err := connection.client()
			if err != nil {
				return err
			}
			cluster, err := awaitSettled(cmd.Context(), c, wait)
			if err != nil {
				return err
			}
			if output == "json" {
				err = json.NewEncoder(cmd.OutOrStdout()).Encode(cluster)
			} else {
				err = diagnose.Print(cmd.OutOrStdout(), cluster, all)
			}
			switch {
			case err != nil:
				return err
			case wait > 0 && !diagnose.Settled(cluster):
				return exitError{code: 3, err: fmt.Errorf("the cluster is not whole after %s", wait)}
			case !diagnose.Working(cluster):
				return exitError{code: 3}
			}
			return nil
		},
	}
	connection.register(cmd)
	cmd.Flags().StringVarP(&output, "output", "o", "text", "text or json")
	cmd.Flags().BoolVar(&all, "all", false, "list every node and shard, however many are well")
	durationVar(cmd.Flags(), &wait, "wait", "wait up to this long for the cluster to be whole")
	return cmd
}

func awaitSettled(ctx context.Context, c *client.Client, patience time.Duration) (*api.Cluster, error) {
	for deadline := time.Now().Add(patience); ; {
		cluster, err := c.Cluster(ctx)
		refusal, refused := errors.AsType[*client.Error](err)
		if err == nil && diagnose.Settled(cluster) || refused && !refusal.Temporary() || !time.Now().Before(deadline) {
			return cluster, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(200 * time.Millisecond):
		}
	}
}
