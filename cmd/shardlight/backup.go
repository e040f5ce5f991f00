package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/cluster/backup"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newBackupCommand, newRestoreCommand) }

func newBackupCommand() *cobra.Command {
	var (
		connection clientFlags
		options    backup.Options
		part       string
	)
	cmd := &cobra.Command{
		Use:   "backup DIR",
		Short: "Copy a running cluster's lines into a new directory",
		Long: "The backup has one copy of every line that was saved before it began. It needs an admin token.\n" +
			"If a shard is unavailable, it says so, and waits a minute for the shard to return.\n" +
			"The same command resumes a backup that is unfinished.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if part != "" {
				_, err := fmt.Sscanf(part+"\n", "%d/%d\n", &options.Part, &options.Parts)
				if err != nil || options.Part < 1 || options.Part > options.Parts {
					return errors.New("--part must be like 2/8")
				}
			}
			if options.Since < 0 {
				return errors.New("--since must not be negative")
			}
			c, err := connection.client()
			if err != nil {
				return err
			}
			m, err := backup.Take(cmd.Context(), c, args[0], options, waitNotices(cmd))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), "Backed up", describeBackup(m, 0))
			return err
		},
	}
	connection.register(cmd)
	durationVar(cmd.Flags(), &options.Since, "since", "only the lines that arrived within this time, as in 25h or 8d")
	cmd.Flags().StringVar(&part, "part", "", "only one share of the shards, given as `K/N`, so that N machines can each take one")
	return cmd
}

var retiredRestoreFlags = []string{"apply-deletes", "force"}

func newRestoreCommand() *cobra.Command {
	var (
		connection       clientFlags
		check, allowGaps bool
		options          backup.RestoreOptions
	)
	cmd := &cobra.Command{
		Use:   "restore DIR...",
		Short: "Write backups into an empty cluster, or into a dataset of their own",
		Long: "The cluster may have any number of shards. If it holds lines, add an empty dataset, and name that with --into.\n" +
			"Name all the backups of a chain in one command. If it stops, run it again: no line is stored twice.\n" +
			"Until it has finished, searches that could find the backups' lines are partial.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if i := slices.IndexFunc(retiredRestoreFlags, cmd.Flags().Changed); i >= 0 {
				return fmt.Errorf("leave out --%s: backups are no longer merged with a cluster's lines. Restore into an empty cluster, or a dataset of their own with --into", retiredRestoreFlags[i])
			}
			if cmd.Flags().Changed("into") && options.Into == "" {
				return errors.New("--into needs the name of a dataset")
			}
			var backups []*backup.Manifest
			for _, dir := range args {
				m, err := backup.Open(dir)
				if err == nil && check {
					err = m.Verify()
				}
				if err != nil {
					return err
				}
				backups = append(backups, m)
			}
			coverage, notices := backup.Cover(backups), waitNotices(cmd)
			for _, omission := range slices.Concat(coverage.Gaps, coverage.Notes) {
				notices.Print(term.Safe(omission))
			}
			if len(coverage.Gaps) > 0 && !allowGaps {
				return errors.New("the backups have a gap; add the backup that covers it, or go ahead without those lines by adding --allow-gaps")
			}
			if check {
				for _, m := range backups {
					fmt.Fprintln(cmd.OutOrStdout(), "Checked", describeBackup(m, 0))
				}
				return nil
			}
			c, err := connection.client()
			if err != nil {
				return err
			}
			counts, err := backup.Restore(cmd.Context(), c, backups, options, notices)
			if err != nil {
				return err
			}
			printRestored(cmd.OutOrStdout(), backups, counts)
			return nil
		},
	}
	connection.register(cmd)
	cmd.Flags().BoolVar(&check, "check", false, "only read the backups through, and check them; needs no cluster")
	cmd.Flags().BoolVar(&allowGaps, "allow-gaps", false, "accept backups that leave out some time between them")
	cmd.Flags().StringVar(&options.Into, "into", "", "put every line in this empty `DATASET`, beside the cluster's own lines")
	cmd.Flags().BoolVar(&options.ForgetQuery, "forget-query", false, "go on without the queries of deletes whose key is lost; repeat those deletes afterwards")
	for _, name := range retiredRestoreFlags {
		cmd.Flags().Bool(name, false, "")
		cmd.Flags().Lookup(name).Hidden = true
	}
	cmd.Flags().BoolVar(&options.Confirm, "yes", false, "go ahead; without it, only say what would happen")
	return cmd
}

func printRestored(w io.Writer, backups []*backup.Manifest, counts []backup.Restored) {
	var total backup.Restored
	for _, each := range counts {
		total.Renewed, total.Deleted = total.Renewed+each.Renewed, total.Deleted+each.Deleted
	}
	for i, m := range backups {
		fmt.Fprintln(w, "Restored", describeBackup(m, counts[i].Deleted))
	}
	if total.Deleted > 0 {
		fmt.Fprintf(w, "Another %d lines were deleted after their backup was taken, and stay deleted.\n", total.Deleted)
	}
	if total.Renewed > 0 {
		fmt.Fprintf(w, "%d lines had passed the retention, or are older than a removal of their dataset's name. Their age now counts from when they were first restored.\n", total.Renewed)
	}
}

func waitNotices(cmd *cobra.Command) *log.Logger {
	return log.New(cmd.ErrOrStderr(), "shardlight: ", 0)
}

func describeBackup(m *backup.Manifest, deleted int64) string {
	lines, bytes := m.Totals()
	return fmt.Sprintf("%d lines (%.1f MB) in %d of %d shards, as of %s.", lines-deleted, float64(bytes)/1e6, len(m.Files), m.Shards, m.Started.Format(time.RFC3339))
}
