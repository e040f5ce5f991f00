package main

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

func init() { commands = append(commands, newCredentialsCommand) }

const hostsUsage = "host names and addresses by which clients reach gateways and metrics, separated by commas; *.example.com works"

func newCredentialsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "credentials", Short: "Create and renew a cluster's certificates"}
	cmd.AddCommand(newCredentialsCreateCommand(), newCredentialsRenewCommand(), newCredentialsRevokeCommand(), newCredentialsSenderCommand())
	return cmd
}

func newCredentialsCreateCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:   "create DIR --hosts NAMES",
		Short: "Create a new cluster's certificates and its first admin token",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			dir := args[0]
			if len(hosts) == 0 {
				return fmt.Errorf("--hosts is required: the %s", hostsUsage)
			}
			if _, err := creds.Create(dir, append(hosts, "localhost", "127.0.0.1", "::1")); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s\tcopy to every member's machine, and name it in --credentials\n"+
				"%s\tgive to clients, for --ca\n%s\tan admin token, for --token-file\n%s\tthe signing keys: keep them off the members\n",
				filepath.Join(dir, creds.MemberDir), filepath.Join(dir, creds.PublicCAFile),
				filepath.Join(dir, creds.AdminTokenFile), filepath.Join(dir, creds.AuthorityDir))
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, hostsUsage)
	return cmd
}

func newCredentialsRenewCommand() *cobra.Command {
	var hosts []string
	cmd := &cobra.Command{
		Use:   "renew DIR",
		Short: "Replace the members' certificates; running members pick up the copies",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			if len(hosts) > 0 {
				hosts = append(hosts, "localhost", "127.0.0.1", "::1")
			}
			if err := authority.Renew(hosts); err != nil {
				return err
			}
			if authority.HasOwnGatewayCertificate() {
				fmt.Fprintf(cmd.OutOrStdout(), "Kept %s, which is from another authority. Renew it there.\n", creds.GatewayCertFile)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Copy %s to every member's machine again. No restart is needed.\n", filepath.Join(args[0], creds.MemberDir))
			return nil
		},
	}
	cmd.Flags().StringSliceVar(&hosts, "hosts", nil, hostsUsage+" (default: the present ones)")
	return cmd
}

func newCredentialsRevokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke DIR",
		Short: "Shut out the members' certificates that renew has replaced, once every member has the new one",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			count, err := authority.RevokeReplaced()
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Certificates revoked: %d. Copy %s to every member's machine again, which also ends every sign-in.\n"+
				"Then restart the members one at a time, which ends the connections that are open, and brings the list to etcd.\n"+
				"Give every client the new %s, which refuses the replaced gateway certificates, unless 0.1.0 made them or the client is Java.\n",
				count, filepath.Join(args[0], creds.MemberDir), filepath.Join(args[0], creds.PublicCAFile))
			return authority.CheckRevoked()
		},
	}
}

func newCredentialsSenderCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "sender DIR NAME",
		Short: "Write NAME.pem, a certificate and key for a syslog or RELP sender",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			authority, err := creds.OpenAuthority(args[0])
			if err != nil {
				return err
			}
			path := args[1] + ".pem"
			if _, err := os.Stat(path); err == nil {
				return fmt.Errorf("%s exists already", path)
			}
			grant, err := authority.NewSenderCertificate(args[1], path)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Wrote %s. To revoke it: shardlight token revoke %s\n", path, grant.ID)
			return nil
		},
	}
}
