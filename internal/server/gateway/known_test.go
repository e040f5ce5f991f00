package gateway_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// role returns the members that run one command, such as "node".
func (s *secured) role(name string) []*clustertest.Member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *clustertest.Member) bool { return m.Argv[1] != name })
}

func TestMembersThatMissedARevocationRefuseTheToken(t *testing.T) {
	t.Parallel()
	known.IntermittentBug(t, "bug-cut-off-member-honours-revoked-token.md", func(t *testing.T) {
		s := startSecured(t)
		token := s.token("search")
		cutOff := slices.Concat(s.role("node"), s.role("gateway"))
		for _, m := range cutOff {
			m.Stop()
		}
		s.startGateway("g1")
		clustertest.Eventually(t, "the revocation", func() error {
			if r := s.run("token", "revoke", strings.Split(token, ".")[2]); !strings.Contains(r.Stderr, "in force") {
				return errors.New(r.Stderr)
			}
			return nil
		})
		clustertest.KillAll(append(s.role("control"), s.role("gateway")[1]))
		for _, m := range cutOff {
			m.Start()
		}
		s.awaitCount("*", "0")
		if status := s.status(httpPort, "GET /api/v1/search?q=*", token); status == http.StatusOK {
			t.Error("the revoked token searched")
		}
	})
}

func TestAReplacedGatewayCertificateCanBeShutOut(t *testing.T) {
	dir, _ := newCredentials(t)
	var reached atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		reached.Store(true)
		w.WriteHeader(http.StatusBadRequest)
	}))
	run := func(args ...string) clustertest.Result {
		return clustertest.Run(t, []string{
			"SHARDLIGHT_CA=" + filepath.Join(dir, creds.PublicCAFile), "SHARDLIGHT_TOKEN_FILE=" + filepath.Join(dir, creds.AdminTokenFile),
		}, args...)
	}
	mustRun := func(args ...string) {
		if r := run(args...); r.Code != 0 {
			t.Fatalf("%+v", r)
		}
	}
	mustRun("credentials", "renew", dir, "--hosts", "127.0.0.1")
	server.TLS = &tls.Config{Certificates: []tls.Certificate{*loadCertificate(t, filepath.Join(dir, creds.MemberDir, creds.GatewayCertFile))}}
	server.StartTLS()
	defer server.Close()
	mustRun("credentials", "renew", dir)
	mustRun("credentials", "revoke", dir)
	if run("count", "--url", server.URL, "*"); reached.Load() {
		t.Error("a client sent its request to a server with the replaced certificate")
	}
}

func TestACertificateThatTheFirstReleaseReplacedCanBeShutOut(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	old := loadCertificate(t, filepath.Join(s.dir, creds.MemberDir, creds.MemberCertFile))
	s.mustRun("credentials", "renew", s.dir)
	if err := os.Remove(filepath.Join(s.dir, creds.AuthorityDir, "member-serials.txt")); err != nil { // Release 0.1.0 kept none.
		t.Fatal(err)
	}
	s.mustRun("credentials", "renew", s.dir)
	s.mustRun("credentials", "revoke", s.dir)
	if _, err := s.talk(nodePort, old, strings.Repeat("not a greeting", 10)); !strings.Contains(fmt.Sprint(err), "remote error: tls") {
		t.Errorf("a node let the old certificate through its handshake: %v", err)
	}

	s.members[0].Kill() // a control member
	s.members[0].Start()
	s.mustRun("credentials", "renew", s.dir)
	const etcdPort, request = controlPort + 2, "GET /version HTTP/1.0\r\n\r\n"
	clustertest.Eventually(t, "etcd to answer a certificate that is newer than the revocation", func() error {
		if reply, err := s.talk(etcdPort, loadCertificate(t, filepath.Join(s.dir, creds.MemberDir, creds.MemberCertFile)), request); !strings.HasPrefix(reply, "HTTP") {
			return fmt.Errorf("got %q: %w", reply, err)
		}
		return nil
	})
	if reply, _ := s.talk(etcdPort, old, request); reply != "" {
		t.Errorf("etcd answers the old certificate with %q", reply)
	}
	s.awaitHealthy()
}
