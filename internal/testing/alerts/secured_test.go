//go:build external

package alerts

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// secured is a cluster with TLS and tokens. Each of its nodes holds every shard.
type secured struct {
	t           *testing.T
	credentials string
	caFile      string
	gateway     string // host:port
	nodes       []*clustertest.Member
}

func startSecured(t *testing.T) *secured {
	// The gateway has one port, each control member three, and each node two.
	const controlPort, nodePort, portCount = 1, 10, 16
	dir, base := filepath.Join(t.TempDir(), "credentials"), clustertest.Ports(t, portCount)
	address := func(port int) string { return clustertest.Address(base + port) }
	c := &secured{t: t, credentials: dir, caFile: filepath.Join(dir, creds.PublicCAFile), gateway: address(0)}
	c.run("credentials", "create", dir, "--hosts", "logs.example.com")

	control := address(controlPort) + "," + address(controlPort+3) + "," + address(controlPort+6)
	startMember := func(role, name string, port int, args ...string) *clustertest.Member {
		m := clustertest.NewMember(t, name, role, "--name", name, "--listen", address(port), "--control", control, "--credentials", filepath.Join(dir, creds.MemberDir))
		m.Argv = append(append(m.Argv, "--dir", m.Dir), args...)
		m.Start()
		return m
	}
	for i := range 3 {
		startMember("control", fmt.Sprint("c", i), controlPort+3*i, "--nodes", "3")
		c.nodes = append(c.nodes, startMember("node", fmt.Sprint("n", i), nodePort+2*i, "--machine", fmt.Sprint("m", i)))
	}
	startMember("gateway", "g0", 0)
	c.run("status", "--wait", clustertest.Patience.String(), "--url", "https://"+c.gateway, "--ca", c.caFile, "--token-file", filepath.Join(dir, creds.AdminTokenFile))
	return c
}

func (c *secured) run(args ...string) string {
	c.t.Helper()
	result := clustertest.Run(c.t, nil, args...)
	if result.Code != 0 {
		c.t.Fatalf("%q: %+v", args, result)
	}
	return result.Stdout
}

// token returns a new token as the command prints it.
func (c *secured) token(scope string) string {
	return c.run("token", "create", c.credentials, scope+"-user", "--scope", scope)
}

// saveErrors stores so many errors of a service, exactly once.
func (c *secured) saveErrors(service string, count int) {
	sender, err := client.New(client.Config{URLs: []string{"https://" + c.gateway}, CAFile: c.caFile, Token: strings.TrimSpace(c.token("ingest"))})
	must(c.t, err)
	defer sender.Close()
	sendErrors(c.t, sender, service, count)
}
