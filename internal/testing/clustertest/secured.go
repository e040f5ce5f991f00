package clustertest

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// Secured is a cluster with credentials: one control member, three nodes and two gateways.
type Secured struct {
	// Dir has the credentials.
	Dir             string
	Control         *Member
	Nodes, Gateways []*Member
	// URLs are the gateways', by the name localhost.
	URLs []string
	// Transport trusts the gateways.
	Transport *http.Transport

	t testing.TB
}

// StartSecured returns once the cluster is healthy.
func StartSecured(t testing.TB, gatewayArgs ...string) *Secured {
	s := &Secured{t: t, Dir: filepath.Join(t.TempDir(), "credentials")}
	if _, err := creds.Create(s.Dir, []string{"localhost", "127.0.0.1"}); err != nil {
		t.Fatal(err)
	}
	member, err := creds.LoadMember(filepath.Join(s.Dir, creds.MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	s.Transport = &http.Transport{TLSClientConfig: &tls.Config{RootCAs: member.SenderTLS().ClientCAs}}
	t.Cleanup(s.Transport.CloseIdleConnections)

	const portsEach = 3 // its own, then metrics and etcd
	base := Ports(t, 6*portsEach)
	next := base
	start := func(role, name string, args ...string) *Member {
		m := NewMember(t, name, role, "--name", name, "--listen", Address(next), "--control", Address(base), "--credentials", member.Dir)
		m.Argv = append(append(m.Argv, "--dir", m.Dir), args...)
		m.Start()
		next += portsEach
		return m
	}
	s.Control = start("control", "c0", "--nodes", "3")
	for i := range 3 {
		s.Nodes = append(s.Nodes, start("node", fmt.Sprint("n", i), "--machine", fmt.Sprint("m", i)))
	}
	for i := range 2 {
		s.URLs = append(s.URLs, fmt.Sprint("https://localhost:", next))
		s.Gateways = append(s.Gateways, start("gateway", fmt.Sprint("g", i), gatewayArgs...))
		s.Gateways[i].URL = s.URLs[i]
	}
	for _, url := range s.URLs {
		Eventually(t, "a healthy cluster", func() error {
			if r := s.Run("status", "--url", url); !strings.Contains(r.Stdout, "is healthy") {
				return errors.New(r.Stdout + r.Stderr)
			}
			return nil
		})
	}
	return s
}

// Env is the environment of a client of the first gateway, with no token.
func (s *Secured) Env() []string {
	return []string{"SHARDLIGHT_URL=" + s.URLs[0], "SHARDLIGHT_CA=" + filepath.Join(s.Dir, creds.PublicCAFile)}
}

// Run runs a command as the administrator.
func (s *Secured) Run(args ...string) Result {
	return Run(s.t, append(s.Env(), "SHARDLIGHT_TOKEN_FILE="+filepath.Join(s.Dir, creds.AdminTokenFile)), args...)
}

// MustRun is Run for a command that must succeed, and returns what it printed.
func (s *Secured) MustRun(args ...string) string {
	s.t.Helper()
	return s.Run(args...).MustSucceed(s.t, args)
}

// MustSucceed ends the test if the command with these arguments failed, and returns what it printed.
func (r Result) MustSucceed(t testing.TB, args []string) string {
	t.Helper()
	if r.Code != 0 {
		t.Fatalf("%v: exit %d: %s", args, r.Code, r.Stderr)
	}
	return strings.TrimSpace(r.Stdout)
}

// File returns the path of a new file that holds text.
func (s *Secured) File(text string) string {
	path := filepath.Join(s.t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		s.t.Fatal(err)
	}
	return path
}

// Apply puts a settings file in force.
func (s *Secured) Apply(settings string) string {
	s.t.Helper()
	return s.MustRun("admin", "apply", s.File(settings), "--yes")
}
