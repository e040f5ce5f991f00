package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/shardlight/shardlight/client"
)

// clientFlags are the flags of every command that talks to a gateway.
type clientFlags struct {
	urls      []string
	tokenFile string
	caFile    string
	// dataset is a flag of the commands that read or send lines.
	dataset string
	// cluster is a flag of the commands that read them.
	cluster string
}

func (f *clientFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.urls, "url", []string{client.DefaultURL}, "a gateway's `URL`; give several of one cluster, with commas, to fail over")
	flags.StringVar(&f.tokenFile, "token-file", "", "read the access token from `FILE` (or set SHARDLIGHT_TOKEN)")
	flags.StringVar(&f.caFile, "ca", "", "trust the certificate authority in this PEM `FILE`")
}

// client returns a client of the gateways.
func (f *clientFlags) client() (*client.Client, error) {
	token, err := f.token()
	if err != nil {
		return nil, err
	}
	return f.clientWith(token)
}

// token is never a flag's value, which any user of the machine could read
// from the process list. With none, it is the sign-in that login saved.
func (f *clientFlags) token() (string, error) {
	token := os.Getenv("SHARDLIGHT_TOKEN")
	if f.tokenFile != "" {
		data, err := os.ReadFile(f.tokenFile)
		if err != nil {
			return "", fmt.Errorf("reading the token: %w", err)
		}
		token = strings.TrimPrefix(string(data), "\ufeff")
		if strings.TrimSpace(token) == "" {
			return "", fmt.Errorf("%s holds no token", f.tokenFile)
		}
	}
	if token == "" {
		token = savedSignIn(f.urls)
	}
	return strings.TrimSpace(token), nil
}

func (f *clientFlags) clientWith(token string) (*client.Client, error) {
	return client.New(client.Config{URLs: f.urls, Token: token, CAFile: f.caFile, Dataset: f.dataset, Cluster: f.cluster})
}
