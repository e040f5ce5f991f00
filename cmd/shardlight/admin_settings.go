package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/display/term"
)

// maxSettingsFileBytes leaves room for JSON's escapes, within the 1 MiB of an administrator's request.
const maxSettingsFileBytes = 512 << 10

func newSettingsCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use: "settings", Short: "Print the cluster's settings, as a file for apply", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := flags.client()
			if err != nil {
				return err
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), adminTimeout)
			defer cancel()
			settings, err := c.Settings(ctx)
			if err != nil {
				return err
			}
			warnOfSettings(cmd, settings.Warning)
			_, err = io.WriteString(cmd.OutOrStdout(), settings.File) // YAML escapes whatever a terminal would act on.
			return err
		},
	}
	flags.register(cmd)
	return cmd
}

func newApplyCommand() *cobra.Command {
	var flags clientFlags
	var confirm bool
	cmd := &cobra.Command{
		Use: "apply FILE", Short: "Change the settings to those in a YAML file", Args: cobra.ExactArgs(1),
		Long: "Each section in the file replaces the cluster's, and one that the file leaves out stays as it is.\n" +
			"Either every change is made, or none. `shardlight admin settings` prints a file to start from. A FILE of - is standard input.",
		RunE: func(cmd *cobra.Command, args []string) error {
			file, err := readSettingsFile(args[0], cmd.InOrStdin())
			if err != nil {
				return err
			}
			c, err := flags.client()
			if err != nil {
				return err
			}
			var issued []creds.Grant
			if dir := filepath.Dir(flags.tokenFile); flags.tokenFile != "" && creds.HasAuthority(dir) {
				issued, err = issuedFrom(dir)
				if err != nil {
					warnOfSettings(cmd, "cannot name every token that would stop seeing lines: "+err.Error())
				}
			}
			trial := tryRules(cmd.Context(), c, string(file))
			ctx, cancel := context.WithTimeout(cmd.Context(), adminTimeout)
			defer cancel()
			reply, err := c.Apply(ctx, file, confirm, creds.Readers(issued)...)
			if err != nil {
				return err
			}
			warnOfSettings(cmd, reply.Warning)
			_, err = io.WriteString(cmd.OutOrStdout(), term.SafeLines(trial+describeChanges(reply)))
			return err
		},
	}
	flags.register(cmd)
	cmd.Flags().BoolVar(&confirm, "yes", false, "go ahead; without it, only say what would change, and what that would delete")
	return cmd
}

func warnOfSettings(cmd *cobra.Command, warning string) {
	if warning != "" {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning:", term.SafeLines(warning))
	}
}

func readSettingsFile(path string, in io.Reader) ([]byte, error) {
	data, err := readInput(path, in, maxSettingsFileBytes+1)
	if len(data) > maxSettingsFileBytes {
		return nil, fmt.Errorf("a settings file can have at most %d KiB", maxSettingsFileBytes>>10)
	}
	return data, err
}

func describeChanges(reply *api.ApplyReply) string {
	var notes string
	if len(reply.Notes) > 0 {
		notes = strings.Join(reply.Notes, ".\n") + ".\n"
	}
	if len(reply.Changes) == 0 {
		return notes + "No change: the cluster has these settings already.\n"
	}
	var text strings.Builder
	for _, c := range reply.Changes {
		switch {
		case c.Before == "":
			fmt.Fprintf(&text, "add     %s: %s\n", c.Setting, c.After)
		case c.After == "":
			fmt.Fprintf(&text, "remove  %s: %s\n", c.Setting, c.Before)
		default:
			fmt.Fprintf(&text, "change  %s: %s -> %s\n", c.Setting, c.Before, c.After)
		}
	}
	text.WriteString(notes)
	hides, deletes, outcome := "That would hide", "That would at once delete", "Nothing was changed. To go ahead, add --yes."
	if reply.Applied {
		hides, deletes, outcome = "That hides", "That deletes", "Applied."
	}
	for _, lines := range reply.Hides {
		fmt.Fprintf(&text, "%s %s.\n", hides, lines)
	}
	for _, lines := range reply.Deletes {
		fmt.Fprintf(&text, "%s %s.\n", deletes, lines)
	}
	return text.String() + outcome + "\n"
}
