package gateway_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func TestAMembersOldCertificateCanBeShutOut(t *testing.T) {
	t.Parallel()
	const etcdPort = controlPort + 2
	s := startSecured(t)
	path := filepath.Join(s.dir, creds.MemberDir, creds.MemberCertFile)
	old := loadCertificate(t, path)
	isShutOut := func(port int) bool {
		_, err := s.talk(port, old, strings.Repeat("not a greeting\r\n", 10))
		return strings.Contains(fmt.Sprint(err), "remote error: tls")
	}
	if r := s.run("credentials", "revoke", s.dir); r.Code == 0 {
		t.Errorf("the certificate in use was revoked: %+v", r)
	}
	s.mustRun("credentials", "renew", s.dir)
	if isShutOut(nodePort) || isShutOut(etcdPort) {
		t.Error("members that have yet to get the new certificate are shut out")
	}

	s.mustRun("credentials", "revoke", s.dir)
	if !isShutOut(nodePort) || !isShutOut(controlPort) {
		t.Error("a running member lets the old certificate through its handshake")
	}
	for _, m := range s.members[:2] { // a control member and a node
		m.Kill()
		m.Start()
		s.awaitHealthy()
	}
	clustertest.Eventually(t, "etcd to answer only the new certificate", func() error {
		if reply, err := s.talk(etcdPort, loadCertificate(t, path), "GET /version HTTP/1.0\r\n\r\n"); !strings.HasPrefix(reply, "HTTP") {
			return fmt.Errorf("got %q: %w", reply, err)
		}
		return nil
	})
	if reply, _ := s.talk(etcdPort, old, "GET /version HTTP/1.0\r\n\r\n"); reply != "" || !isShutOut(nodePort) {
		t.Errorf("after a restart, a node lets the old certificate in, or etcd answers %q", reply)
	}
}
