package main

import (
	"fmt"
	"net/http"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/creds"
)

func init() { commands = append(commands, newTokenCommand) }

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Create, list and revoke clients' tokens"}
	cmd.AddCommand(newTokenCreateCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return cmd
}

func newTokenCreateCommand() *cobra.Command {
	var scope string
	cmd := &cobra.Command{
		Use:   "create DIR NAME --scope SCOPE",
		Short: "Print a new token, signed with the credentials in DIR",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			token, _, err := authority.NewToken(args[1], creds.Scope(scope))
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), token)
			return err
		},
	}
	cmd.Flags().StringVar(&scope, "scope", "", "ingest, search, metrics or admin")
	return cmd
}

func newTokenListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list DIR",
		Short: "List the tokens and sender certificates issued from DIR",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			grants, err := authority.Issued()
			if err != nil {
				return err
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "ID\tSCOPE\tNAME\tISSUED")
			for _, g := range grants {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", g.ID, g.Scope, g.Name, g.Issued.Format(time.RFC3339))
			}
			return table.Flush()
		},
	}
}

func newTokenRevokeCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "revoke ID",
		Short: "Make every member refuse a token or a sender certificate, for good",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !creds.IsGrantID(args[0]) {
				return fmt.Errorf("that is not a token's ID: `shardlight token list` shows them, and each is the third part of its token")
			}
			c, err := flags.client()
			if err != nil {
				return err
			}
			if err := c.Call(cmd.Context(), http.MethodPost, "/api/v1/admin/tokens/revoke", map[string]string{"id": args[0]}, nil); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Revoked", args[0])
			return nil
		},
	}
	flags.register(cmd)
	return cmd
}
