package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
)

func newTokenRevokeCommand() *cobra.Command {
	var flags clientFlags
	cmd := &cobra.Command{
		Use:   "revoke {DIR NAME | ID}",
		Short: "Make every member refuse a token or a sender certificate, for good",
		Long:  "A name is looked up among those issued from DIR. If several in use share it, revoke each by its ID.",
		Args:  cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			id := args[0]
			if len(args) == 1 && !creds.IsGrantID(id) {
				return errors.New("that is not a token's ID; to revoke by name, run: shardlight token revoke DIR NAME")
			}
			c, err := flags.client()
			if err != nil {
				return err
			}
			if len(args) == 2 {
				id, err = idOfName(cmd.Context(), c, args[0], args[1])
				if err != nil {
					return err
				}
			}
			if err := c.Call(cmd.Context(), http.MethodPost, "/api/v1/admin/tokens/revoke", api.AdminRequest{ID: id}, nil); err != nil {
				return err
			}
			fmt.Fprintln(cmd.OutOrStdout(), "Revoked", id)
			// A name of 12 letters, such as alertmanager, has the form of an ID.
			if len(args) == 1 && !strings.ContainsAny(id, "234567") {
				fmt.Fprintf(cmd.ErrOrStderr(), "That was taken as an ID. If it is a name, the token still works; run: shardlight token revoke DIR %s\n", id)
			}
			return nil
		},
	}
	flags.register(cmd)
	return cmd
}

// idOfName returns the ID of the one working token that has a name.
func idOfName(ctx context.Context, c *client.Client, dir, name string) (string, error) {
	grants, err := issuedFrom(dir)
	if err != nil {
		return "", err
	}
	revoked, err := revokedIDs(ctx, c)
	if err != nil {
		return "", err
	}
	var working []string
	for _, g := range grants {
		if (g.Name == name || g.ID == name) && !g.Expired(time.Now()) && !slices.Contains(revoked, g.ID) {
			working = append(working, g.ID)
		}
	}
	switch len(working) {
	case 0:
		return "", fmt.Errorf("no working token is named %q; `shardlight token list` shows them", name)
	case 1:
		return working[0], nil
	}
	return "", fmt.Errorf("%d tokens are named %q; revoke each by its ID, oldest first: %s", len(working), name, strings.Join(working, " "))
}

func issuedFrom(dir string) ([]creds.Grant, error) {
	authority, err := creds.OpenAuthority(dir)
	if err != nil {
		return nil, err
	}
	return authority.Issued()
}

func revokedIDs(ctx context.Context, c *client.Client) ([]string, error) {
	ctx, cancel := context.WithTimeout(ctx, adminTimeout)
	defer cancel()
	var reply api.RevokedTokens
	err := c.Call(ctx, http.MethodGet, "/api/v1/admin/tokens/revoked", nil, &reply)
	return reply.IDs, err
}
