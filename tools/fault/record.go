package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
	"github.com/shardlight/shardlight/tools/fault/judge"
	"github.com/shardlight/shardlight/tools/fault/traffic"
)

func registerRates(flags *pflag.FlagSet, rates *traffic.Rates) {
	flags.Float64Var(&rates.Lines, "lines", 2000, "lines to send a second")
	flags.Float64Var(&rates.BulkLines, "bulk-lines", 8000, "more lines a second, which are only counted")
	flags.Float64Var(&rates.HeavyReads, "heavy-reads", 0.3, "large pages, large counts and costly queries a second")
	flags.Float64Var(&rates.Reads, "reads", 40, "searches and counts a second, besides later pages and reads of lines just saved")
}

func newRecordCommand() *cobra.Command {
	var (
		access           client.Config
		rates            traffic.Rates
		tokenFile, out   string
		duration, settle time.Duration
	)
	cmd := &cobra.Command{
		Use:   "record --url URL,... --out DIR",
		Short: "Load a running cluster while faults come from elsewhere, and end by reading everything back",
		Long: `Record sends lines and questions to a running cluster, which may have other users.
After --duration, or at the first SIGINT or SIGTERM, it reads every line back.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if tokenFile != "" {
				token, err := os.ReadFile(tokenFile)
				if err != nil {
					return err
				}
				access.Token = strings.TrimSpace(string(token))
			}
			t, err := traffic.Open(cmd.Context(), access, out, rand.Uint64(), false)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Recording run:=%s on %d shards for %v.\n", t.Run, t.Shards, duration)
			stop := t.Start(rates)
			sleep.For(cmd.Context(), duration)
			stop()
			fmt.Fprintln(cmd.OutOrStdout(), "Reading back.")
			ctx, cancel := context.WithTimeout(context.Background(), settle)
			defer cancel()
			return errors.Join(t.ReadBack(ctx), t.Close())
		},
	}
	flags := cmd.Flags()
	flags.StringSliceVar(&access.URLs, "url", []string{client.DefaultURL}, "the gateways, separated by commas")
	flags.StringVar(&access.CAFile, "ca-file", "", "the authority to trust, as PEM")
	flags.StringVar(&tokenFile, "token-file", "", "a token that may both ingest and search")
	flags.StringVar(&out, "out", "", "directory for the record")
	flags.DurationVar(&duration, "duration", time.Minute, "how long the load lasts")
	flags.DurationVar(&settle, "settle", 2*time.Minute, "how long to keep trying for a complete read-back")
	registerRates(flags, &rates)
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

func newCheckCommand() *cobra.Command {
	var available bool
	cmd := &cobra.Command{
		Use:   "check DIR...",
		Short: "Check records against the promises",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			total := judge.Sum()
			for _, dir := range dirs {
				h, err := history.Load(dir)
				if err != nil {
					return err
				}
				total = judge.Sum(total, judge.Check(h, available))
			}
			total.Print(cmd.OutOrStdout())
			return total.Err()
		},
	}
	cmd.Flags().BoolVar(&available, "available", false, "also require every search to be complete and every write saved, as with one node or zone down")
	return cmd
}
