package main

import (
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/display/term"
)

func init() { commands = append(commands, newTokenCommand) }

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Create, list and revoke clients' tokens"}
	cmd.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return cmd
}

func newTokenCreateCommand() *cobra.Command {
	var (
		scope string
		roles []string
		life  time.Duration
	)
	cmd := &cobra.Command{
		Use:   "create DIR NAME {--scope SCOPE | --role ROLE}",
		Short: "Print a new token, signed with the credentials in DIR",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var expires time.Time
			if cmd.Flags().Changed("expires") {
				if life < time.Second {
					return errors.New("--expires must be at least 1s; leave it out for a token that lasts")
				}
				expires = time.Now().Add(life)
			}
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			token, _, err := authority.NewTokenUntil(args[1], creds.Scope(scope), expires, roles...)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	cmd.Flags().StringVar(&scope, "scope", "", "ingest, search, metrics, admin or proxy")
	cmd.Flags().StringSliceVar(&roles, "role", nil, "a `ROLE` of the settings, which says what the token may read and write; give several with commas")
	durationVar(cmd.Flags(), &life, "expires", "make the token expire after this long, as in 12h or 90d (default: never)")
	return cmd
}

func newTokenListCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "list DIR",
		Short: "List the tokens and sender certificates issued from DIR",
		Long:  "Only the cluster knows which are revoked, so give --url and an admin token to have those marked.",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			grants, err := issuedFrom(args[0])
			if err != nil {
				return err
			}
			revoked, err := askRevoked(cmd, &flags)
			unmarked := "active"
			if err != nil {
				unmarked = "unknown"
				fmt.Fprintln(cmd.ErrOrStderr(), "shardlight: cannot tell which tokens are revoked:", term.SafeLines(err.Error()))
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ID\tSCOPE\tNAME\tISSUED\tEXPIRES\tSTATE")
			for _, g := range grants {
				expires, state := "-", unmarked
				if !g.Expires.IsZero() {
					expires = g.Expires.Format(time.RFC3339)
				}
				if g.RevokedBy(revoked) {
					state = "revoked"
				} else if g.Expired(time.Now()) {
					state = "expired"
				}
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", g.ID, strings.Join(g.AllRoles(), ","), g.Name, g.Issued.Format(time.RFC3339), expires, state)
			}
			return table.Flush()
		},
	}
	flags.register(cmd)
	return cmd
}

// askRevoked asks only a gateway that was named. The default one has no credentials, and so is another cluster's.
func askRevoked(cmd *cobra.Command, flags *clientFlags) ([]string, error) {
	if !cmd.Flags().Changed("url") {
		return nil, errors.New("give --url and an admin token")
	}
	c, err := flags.client()
	if err != nil {
		return nil, err
	}
	return revokedIDs(cmd.Context(), c)
}
