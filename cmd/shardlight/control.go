package main

import (
	"cmp"
	"errors"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/cluster/control"
	"github.com/shardlight/shardlight/internal/cluster/member"
	"github.com/shardlight/shardlight/internal/cluster/placement"
)

func init() { commands = append(commands, newControlCommand) }

func newControlCommand() *cobra.Command {
	var common member.Flags
	config := control.Config{Policy: placement.DefaultPolicy}
	cmd := &cobra.Command{
		Use:   "control --dir DIR --control ADDRESS,ADDRESS,ADDRESS",
		Short: "Run one control member",
		Long: "Control holds the shard map and plans repairs. Run 3 or 5 members, each with the same\n" +
			"--control list, itself included. A member uses three ports: --listen and the two after it.\n" +
			"Ingest and search go on while control is down.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Policy.ReplaceAfter < config.Policy.ShrinkAfter {
				return errors.New("--replace-after must be at least " + config.Policy.ShrinkAfter.String())
			}
			if err := ignoreProxies(); err != nil {
				return err
			}
			env, err := member.Start(common)
			if err != nil {
				return err
			}
			defer env.Close()
			return control.Run(cmd.Context(), env, config)
		},
	}
	flags := cmd.Flags()
	common.Register(flags, member.Control)
	flags.IntVar(&config.Nodes, "nodes", 0, "create the cluster once `N` nodes have joined (default: wait for \"shardlight admin create\")")
	flags.IntVar(&config.Shards, "shards", 0, "with --nodes: create `S` shards (default: one for each node)")
	durationVar(flags, &config.Policy.ReplaceAfter, "replace-after", "how long a node may be down before its replicas are copied elsewhere")
	durationVar(flags, &config.Policy.OutageReplaceAfter, "outage-replace-after", "the same, while over a fifth of the nodes are down")
	flags.BoolVar(&config.OneMachine, "one-machine", false, "record that the cluster runs on one machine")
	_ = flags.MarkHidden("one-machine") // the flag exists
	return cmd
}

// ignoreProxies makes members reach each other directly. etcd has no setting for that, and would follow HTTPS_PROXY.
// Go reads those variables only once, and the MCP library has it do so before main. So the program may have to start again.
func ignoreProxies() error {
	proxied := cmp.Or(os.Getenv("HTTP_PROXY"), os.Getenv("http_proxy"), os.Getenv("HTTPS_PROXY"), os.Getenv("https_proxy")) != ""
	if !proxied || os.Getenv("NO_PROXY") == "*" {
		return nil
	}
	program, err := os.Executable()
	if err := errors.Join(err, os.Setenv("NO_PROXY", "*"), os.Setenv("no_proxy", "*")); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
