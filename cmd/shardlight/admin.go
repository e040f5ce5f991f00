package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newAdminCommand) }

const adminTimeout, flushTimeout = 30 * time.Second, time.Hour

// adminCommand is one subcommand, which posts one request.
type adminCommand struct {
	*cobra.Command
	connection clientFlags
	request    api.AdminRequest
	timeout    time.Duration
}

func newAdminCommand() *cobra.Command {
	admin := &cobra.Command{
		Use: "admin", Short: "Change the cluster", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	add := func(operation, use, short string, args cobra.PositionalArgs, fill func(*adminCommand, []string) error) *adminCommand {
		c := &adminCommand{Command: &cobra.Command{Use: use, Short: short, Args: args}, timeout: adminTimeout}
		c.RunE = func(_ *cobra.Command, args []string) error {
			if fill != nil {
				if err := fill(c, args); err != nil {
					return err
				}
			}
			return c.post(operation)
		}
		c.connection.register(c.Command)
		admin.AddCommand(c.Command)
		return c
	}
	names := func(c *adminCommand, args []string) error {
		c.request.Names = args
		return nil
	}

	create := add("create", "create", "Create the cluster from the nodes that have joined", cobra.NoArgs, nil)
	create.Flags().IntVar(&create.request.Shards, "shards", 0, "the number of shards, which can be raised but never lowered (default: one for each node)")

	shards := add("shards", "shards N", "Raise the number of shards, so that new lines spread over more nodes", cobra.ExactArgs(1), func(c *adminCommand, args []string) (err error) {
		c.request.Shards, err = strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf("the number of shards must be a whole number, and is %q", args[0])
		}
		return nil
	})
	shards.Flags().BoolVar(&shards.request.Confirm, "yes", false, "go ahead; without it, only say what would happen")
	shards.PostRunE = func(*cobra.Command, []string) error { return shards.awaitGrowth() }

	var down bool
	drain := add("nodes/drain", "drain NODE...", "Move every replica off some nodes", cobra.ArbitraryArgs, func(c *adminCommand, args []string) error {
		c.request.Names = args
		if down {
			return c.addNodesThatAreDown()
		}
		return nil
	})
	drain.Flags().BoolVar(&down, "down", false, "drain every node that is down, without waiting for it to return")
	add("nodes/undrain", "undrain NODE...", "Let drained nodes take replicas again", cobra.MinimumNArgs(1), names)
	add("nodes/remove", "remove NODE...", "Remove drained or replaced nodes for good", cobra.MinimumNArgs(1), names)
	add("gateways/remove", "remove-gateway NAME...", "Stop waiting for gateways that have died, and are not just cut off", cobra.MinimumNArgs(1), names)
	add("controls/remove", "remove-control NAME", "Remove a control member that has been stopped", cobra.ExactArgs(1), names)

	loss := add("accept-loss", "accept-loss", "Give up what is out of reach: the lost replicas of stranded shards, or the archive's lost segments", cobra.NoArgs, nil)
	loss.Flags().BoolVar(&loss.request.Confirm, "yes", false, "go ahead; without it, only say what would happen")

	acknowledge := add("acknowledge", "acknowledge", "Make answers complete again, after an accepted loss, or a restore that will not be finished", cobra.NoArgs, nil)
	acknowledge.Flags().BoolVar(&acknowledge.request.Confirm, "yes", false, "go ahead; without it, only say which shards and times may lack lines")

	retention := add("retention", "retention DURATION|off", "Delete lines this long after they arrive, as in 14d", cobra.ExactArgs(1), func(c *adminCommand, args []string) error {
		c.request.Retention = args[0]
		return nil
	})
	retention.Flags().BoolVar(&retention.request.Confirm, "yes", false, "go ahead with a new or shorter retention; without it, only say what that would delete")

	add("rate", "rate [NAME RATE|off]", "Cap what each gateway takes from a token, as in 5MB/s, or list the caps", cobra.MaximumNArgs(2), func(c *adminCommand, args []string) error {
		switch len(args) {
		case 1:
			return errors.New("give a rate after the token's name, such as 5MB/s, or off")
		case 2:
			c.request.Names, c.request.Rate = args[:1], args[1]
		}
		return nil
	})

	add("flush", "flush", "Wait until every line that has been saved is in the archive", cobra.NoArgs, nil).timeout = flushTimeout
	takeOver := add("recover", "recover URL", "Make a cluster that holds no lines take over an archive", cobra.ExactArgs(1), func(c *adminCommand, args []string) error {
		c.request.Archive = args[0]
		return nil
	})
	takeOver.Flags().BoolVar(&takeOver.request.Confirm, "yes", false, "go ahead; without it, only say what would happen")

	add("sign-out", "sign-out NAME", "End every sign-in of an engineer, named as in the audit", cobra.ExactArgs(1), names)

	recovery := add("end-recovery", "end-recovery", "Stop waiting for nodes that have not reported since control lost its state", cobra.NoArgs, nil)
	recovery.Flags().BoolVar(&recovery.request.Confirm, "yes", false, "go ahead; without it, only say what would happen")
	admin.AddCommand(newDeleteCommand(), newDeletesCommand(), newSettingsCommand(), newApplyCommand())
	return admin
}

func (c *adminCommand) post(operation string) error {
	client, err := c.connection.client()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), c.timeout)
	defer cancel()
	var reply api.AdminReply
	if err := client.Call(ctx, http.MethodPost, "/api/v1/admin/"+operation, c.request, &reply); err != nil {
		return err
	}
	_, err = fmt.Fprintln(c.OutOrStdout(), term.SafeLines(reply.Message))
	return err
}

// awaitGrowth waits for new shards to take lines. Control finishes the work whether or not anybody waits.
func (c *adminCommand) awaitGrowth() error {
	client, err := c.connection.client()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.Context(), adminTimeout)
	defer cancel()
	outcome := "The new shards take no lines yet. That follows by itself, and `shardlight status` says what it waits for."
	for ; ctx.Err() == nil; sleep.For(ctx, 200*time.Millisecond) {
		cluster, err := client.Cluster(ctx)
		if err == nil && !cluster.Growing && len(cluster.Shards) >= c.request.Shards {
			outcome = "New lines spread over all the shards."
			break
		}
	}
	_, err = fmt.Fprintln(c.OutOrStdout(), outcome)
	return err
}

func (c *adminCommand) addNodesThatAreDown() error {
	client, err := c.connection.client()
	if err != nil {
		return err
	}
	cluster, err := client.Cluster(c.Context())
	if err != nil {
		return err
	}
	for _, n := range cluster.Nodes {
		if !n.Up {
			c.request.Names = append(c.request.Names, n.Name)
		}
	}
	if len(c.request.Names) == 0 {
		return errors.New("no node is down")
	}
	return nil
}
