package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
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
		Long: "A name or an ID is looked up among those issued from DIR, or else from the directory of --token-file, if that is\n" +
			"where the credentials were created. If several in use share a name, revoke each by its ID.",
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			id := args[len(args)-1]
			if len(args) == 1 && !creds.IsGrantID(id) {
				return errors.New("that is not a token's ID; to revoke by name, run: shardlight token revoke DIR NAME")
			}
			c, err := flags.client()
			if err != nil {
				return err
			}
			dir := filepath.Dir(flags.tokenFile)
			if len(args) == 2 {
				dir = args[0]
			}
			lookUp := len(args) == 2 || flags.tokenFile != "" && creds.HasAuthority(dir)
			var repeated bool
			if lookUp {
				id, repeated, err = issuedID(cmd.Context(), c, dir, id)
				if err != nil {
					return err
				}
			}
			var reply api.AdminReply
			if err := c.Call(cmd.Context(), http.MethodPost, "/api/v1/admin/tokens/revoke", api.AdminRequest{ID: id}, &reply); err != nil {
				return err
			}
			if !lookUp && !creds.IsCheckedID(id) {
				return fmt.Errorf("any token with the ID %s is now refused, but that ID is mistyped, or from before 0.3.2. To be sure, run: shardlight token revoke DIR %[1]s", id)
			}
			if repeated {
				reply.Message = fmt.Sprintf("%s was revoked already, and no other working token issued from %s has that name", id, dir)
			} else if lookUp {
				reply.Message = "Revoked " + id
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), reply.Message)
			return err
		},
	}
	flags.register(cmd)
	return cmd
}

// issuedID returns the ID of the token that has that ID, or of the one working token that has that name. If none works,
// it returns the last revoked one with repeated set, since repeating the command is how a revocation gets confirmed after an outage.
func issuedID(ctx context.Context, c *client.Client, dir, name string) (id string, repeated bool, err error) {
	grants, err := issuedFrom(dir)
	if err != nil {
		return "", false, err
	}
	revoked, err := revokedIDs(ctx, c)
	if err != nil {
		return "", false, err
	}
	var working []string
	var lastRevoked string
	for _, g := range grants {
		switch {
		case strings.EqualFold(g.ID, name):
			return g.ID, false, nil
		case g.Name != name:
		case g.RevokedBy(revoked):
			lastRevoked = g.ID
		case !g.Expired(time.Now()):
			working = append(working, g.ID)
		}
	}
	switch {
	case len(working) == 1:
		return working[0], false, nil
	case len(working) > 1:
		return "", false, fmt.Errorf("%d tokens are named %q; revoke each by its ID, oldest first: %s", len(working), name, strings.Join(working, " "))
	case lastRevoked != "":
		return lastRevoked, true, nil
	}
	return "", false, fmt.Errorf("no working token issued from %s has the name or ID %q; `shardlight token list` shows them", dir, name)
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
