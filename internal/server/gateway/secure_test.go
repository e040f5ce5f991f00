package gateway_test

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

// secured is a cluster set up as docs/deployment.md says, but on loopback.
type secured struct {
	t       *testing.T
	dir     string // the credentials
	base    int
	members []*clustertest.Member
	http    *http.Client
}

// Offsets from secured.base.
const (
	httpPort, grpcPort, syslogPort, relpPort = 0, 1, 2, 3
	controlPort                              = 4  // then metrics and etcd, three times over
	nodePort                                 = 13 // then metrics, three times over
	portCount                                = 19
)

func (s *secured) addr(port int) string { return clustertest.Address(s.base + port) }

func newCredentials(t *testing.T) (dir string, member *creds.Member) {
	dir = filepath.Join(t.TempDir(), "credentials")
	if r := clustertest.Run(t, nil, "credentials", "create", dir, "--hosts", "logs.example.com"); r.Code != 0 {
		t.Fatal(r.Stderr)
	}
	member, err := creds.LoadMember(filepath.Join(dir, creds.MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	return dir, member
}

func startSecured(t *testing.T) *secured {
	s := &secured{t: t, base: clustertest.Ports(t, portCount)}
	dir, member := newCredentials(t)
	s.dir = dir
	s.http = &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: member.SenderTLS().ClientCAs}, ForceAttemptHTTP2: true}}
	t.Cleanup(s.http.CloseIdleConnections)

	control := s.addr(controlPort) + "," + s.addr(controlPort+3) + "," + s.addr(controlPort+6)
	start := func(role, name string, port int, args ...string) {
		m := clustertest.NewMember(t, name, append([]string{role, "--name", name, "--listen", s.addr(port),
			"--control", control, "--credentials", member.Dir}, args...)...)
		m.Argv = append(m.Argv, "--dir", m.Dir)
		m.Start()
		s.members = append(s.members, m)
	}
	for i := range 3 {
		start("control", fmt.Sprint("c", i), controlPort+3*i, "--nodes", "3")
		start("node", fmt.Sprint("n", i), nodePort+2*i, "--machine", fmt.Sprint("m", i))
	}
	start("gateway", "g0", httpPort, "--otlp-grpc-listen", s.addr(grpcPort), "--syslog-listen", s.addr(syslogPort), "--relp-listen", s.addr(relpPort))
	s.awaitHealthy()
	return s
}

func (s *secured) run(args ...string) clustertest.Result {
	return clustertest.Run(s.t, []string{
		"SHARDLIGHT_URL=https://" + s.addr(httpPort),
		"SHARDLIGHT_CA=" + filepath.Join(s.dir, creds.PublicCAFile),
		"SHARDLIGHT_TOKEN_FILE=" + filepath.Join(s.dir, creds.AdminTokenFile),
	}, args...)
}

func (s *secured) mustRun(args ...string) string {
	s.t.Helper()
	return s.run(args...).MustSucceed(s.t, args)
}

func (s *secured) awaitHealthy() {
	clustertest.Eventually(s.t, "a healthy cluster", func() error {
		if r := s.run("status"); !strings.Contains(r.Stdout, "is healthy: 3 of 3 shards") {
			return errors.New(r.Stdout + r.Stderr)
		}
		return nil
	})
}

func (s *secured) awaitCount(query, want string) {
	clustertest.Eventually(s.t, "a count of "+query, func() error {
		if r := s.run("count", query); r.Code != 0 || strings.TrimSpace(r.Stdout) != want {
			return errors.New(r.Stdout + r.Stderr)
		}
		return nil
	})
}

func (s *secured) token(scope string) string {
	return s.mustRun("token", "create", s.dir, scope+"-user", "--scope", scope)
}

func (s *secured) request(method string, port int, path, token, contentType string, body []byte) *http.Response {
	s.t.Helper()
	r, _ := http.NewRequest(method, "https://"+s.addr(port)+path, bytes.NewReader(body))
	r.Header.Set("Content-Type", contentType)
	if token != "" {
		r.SetBasicAuth("shipper", token)
	}
	reply, err := s.http.Do(r)
	if err != nil {
		s.t.Fatal(err)
	}
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply
}

// status returns the HTTP status of a request with one log line as its body.
func (s *secured) status(port int, route, token string) int {
	s.t.Helper()
	method, path, _ := strings.Cut(route, " ")
	var body []byte
	if method == http.MethodPost {
		body = []byte(`{"message":"over https"}`)
	}
	return s.request(method, port, path, token, "application/json", body).StatusCode //nolint:bodyclose // request closes it
}

// grpcStatus exports an empty OTLP request.
func (s *secured) grpcStatus(token string) string {
	const export = "/opentelemetry.proto.collector.logs.v1.LogsService/Export"
	reply := s.request(http.MethodPost, grpcPort, export, token, "application/grpc", make([]byte, 5)) //nolint:bodyclose // request closes it
	return reply.Header.Get("Grpc-Status") + reply.Trailer.Get("Grpc-Status")
}

// talk sends text over TLS, showing cert if it is set. It returns the first
// bytes of the reply, or the error that ended the connection.
func (s *secured) talk(port int, cert *tls.Certificate, text string) (string, error) {
	config := &tls.Config{InsecureSkipVerify: true} // the server's check is under test
	if cert != nil {
		config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return cert, nil }
	}
	conn, err := tls.Dial("tcp", s.addr(port), config)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(clustertest.Patience))
	_, _ = io.WriteString(conn, text) // a refusal shows in the read
	if port == syslogPort {
		_ = conn.CloseWrite()
	}
	reply := make([]byte, 64)
	n, err := conn.Read(reply)
	return string(reply[:n]), err
}

func loadCertificate(t *testing.T, path string) *tls.Certificate {
	cert, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		t.Fatal(err)
	}
	return &cert
}

func senderCertificate(t *testing.T, dir string) (cert *tls.Certificate, id string) {
	authority, err := creds.OpenAuthority(dir)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "sender.pem")
	grant, err := authority.NewSenderCertificate("relay", path)
	if err != nil {
		t.Fatal(err)
	}
	return loadCertificate(t, path), grant.ID
}

func TestEveryPortRefusesStrangers(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	foreignDir, _ := newCredentials(t)
	foreignToken := s.mustRun("token", "create", foreignDir, "intruder", "--scope", "admin")
	foreignSender, _ := senderCertificate(t, foreignDir)
	foreignMember := loadCertificate(t, filepath.Join(foreignDir, creds.MemberDir, creds.MemberCertFile))
	ourMember := loadCertificate(t, filepath.Join(s.dir, creds.MemberDir, creds.MemberCertFile))
	ourSender, _ := senderCertificate(t, s.dir)
	revokedSender, revokedSenderID := senderCertificate(t, s.dir)
	tokens := map[string]string{"ingest": s.token("ingest"), "search": s.token("search"), "metrics": s.token("metrics")}
	revoked := s.token("admin")
	s.mustRun("token", "revoke", revokedSenderID)
	s.mustRun("token", "revoke", strings.Split(revoked, ".")[2])

	for _, c := range []struct {
		port         int
		route, scope string
	}{
		{httpPort, "POST /api/v1/ingest", "ingest"},
		{httpPort, "POST /v1/logs", "ingest"},
		{httpPort, "POST /logs/_bulk", "ingest"},
		{httpPort, "POST /loki/api/v1/push", "ingest"},
		{httpPort, "GET /api/v1/search?q=*", "search"},
		{httpPort, "GET /api/v1/count?q=*", "search"},
		{httpPort, "GET /api/v1/cluster", "search"},
		{httpPort, "POST /api/v1/admin/tokens/revoke", "admin"},
		{httpPort, "GET /metrics", "metrics"},
		{nodePort + 1, "GET /metrics", "metrics"},
		{controlPort + 1, "GET /metrics", "metrics"},
	} {
		clustertest.Eventually(t, "the revocation to arrive", func() error {
			if got := s.status(c.port, "GET /metrics", revoked); got != http.StatusUnauthorized {
				return fmt.Errorf("got %d", got)
			}
			return nil
		})
		for name, token := range map[string]string{"no": "", "a foreign": foreignToken, "a revoked": revoked} {
			if got := s.status(c.port, c.route, token); got != http.StatusUnauthorized {
				t.Errorf("%s with %s token: got %d", c.route, name, got)
			}
		}
		for scope, token := range tokens {
			got := s.status(c.port, c.route, token)
			if (got == http.StatusForbidden) != (scope != c.scope) || got == http.StatusUnauthorized {
				t.Errorf("%s with a %s token: got %d", c.route, scope, got)
			}
		}
	}

	for token, accepted := range map[string]bool{tokens["ingest"]: true, "": false, revoked: false, foreignToken: false, tokens["search"]: false} {
		if got := s.grpcStatus(token); (got == "0") != accepted {
			t.Errorf("gRPC with token %q: status %q", token, got)
		}
	}

	const relpOpen = "1 open 30 relp_version=0\ncommands=syslog\n"
	for _, cert := range []*tls.Certificate{nil, foreignSender, revokedSender, ourMember} {
		_, _ = s.talk(syslogPort, cert, "<13>1 - - - - - - stranger\n")
		if reply, _ := s.talk(relpPort, cert, relpOpen); strings.Contains(reply, "200 OK") {
			t.Error("RELP welcomed a stranger")
		}
	}
	if reply, err := s.talk(relpPort, ourSender, relpOpen); !strings.Contains(reply, "200 OK") {
		t.Errorf("RELP refused our sender: %q, %v", reply, err)
	}
	_, _ = s.talk(syslogPort, ourSender, "<13>1 - - - - - - friend\n")
	s.awaitCount("friend", "1")
	s.awaitCount("stranger", "0")

	for port, hello := range map[int]string{
		nodePort: "SHLT\x01\x01", controlPort: "SHLT\x01\x05", controlPort + 2: "GET /version HTTP/1.1\r\nHost: etcd\r\n\r\n",
	} {
		if reply, err := s.talk(port, ourMember, hello); reply == "" {
			t.Errorf("port +%d refused a member: %v", port, err)
		}
		for _, cert := range []*tls.Certificate{nil, foreignMember, ourSender} {
			if reply, _ := s.talk(port, cert, hello); reply != "" {
				t.Errorf("port +%d answered a stranger: %q", port, reply)
			}
		}
	}
	for _, m := range s.members {
		if strings.Contains(m.Output(), "sl1.") || strings.Contains(m.Output(), "PRIVATE KEY") {
			t.Errorf("%s logged a secret", m.Name)
		}
	}
}

func TestCertificatesRenewWithoutARestart(t *testing.T) {
	t.Parallel()
	s := startSecured(t)
	token := s.token("ingest")
	s.mustRun("credentials", "renew", s.dir)
	renewed := loadCertificate(t, filepath.Join(s.dir, creds.MemberDir, creds.MemberCertFile))
	for _, port := range []int{nodePort, controlPort, controlPort + 2} {
		conn, err := tls.Dial("tcp", s.addr(port), &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*renewed}})
		if err != nil {
			t.Fatal(err)
		}
		if !conn.ConnectionState().PeerCertificates[0].Equal(renewed.Leaf) {
			t.Errorf("port +%d still shows the old certificate", port)
		}
		conn.Close()
	}
	for _, m := range s.members[:2] { // a control member and a node
		m.Stop()
		m.Start()
	}
	s.awaitHealthy()
	if got := s.status(httpPort, "POST /api/v1/ingest", token); got != http.StatusOK {
		t.Fatalf("ingest: got %d", got)
	}
	s.awaitCount("https", "1")

	scrape, _ := http.NewRequest(http.MethodGet, "https://"+s.addr(nodePort+1)+"/metrics", nil)
	scrape.Header.Set("Authorization", "Bearer "+s.token("metrics"))
	reply, err := s.http.Do(scrape)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if text, _ := io.ReadAll(reply.Body); !bytes.Contains(text, []byte("\nshardlight_certificate_expiry_timestamp_seconds ")) {
		t.Errorf("no metric says when the certificates run out:\n%s", text)
	}
}

func TestMembersRefuseUnsafeStarts(t *testing.T) {
	dir, base := t.TempDir(), clustertest.Ports(t, 5)
	args := []string{"gateway", "--dir", dir, "--control", clustertest.Address(base + 4)}
	if r := clustertest.Run(t, nil, append(args, "--listen", fmt.Sprint("0.0.0.0:", base))...); r.Code != 1 || !strings.Contains(r.Stderr, "needs --credentials") {
		t.Errorf("beyond loopback: exit %d: %s", r.Code, r.Stderr)
	}
	first := clustertest.NewMember(t, "g0", append(args, "--listen", clustertest.Address(base))...)
	first.Start()
	clustertest.Eventually(t, "the first gateway to start", func() error {
		if !strings.Contains(first.Output(), "started") {
			return os.ErrNotExist
		}
		return nil
	})
	if r := clustertest.Run(t, nil, append(args, "--listen", clustertest.Address(base+1))...); r.Code != 1 || !strings.Contains(r.Stderr, "in use") {
		t.Errorf("a locked directory: exit %d: %s", r.Code, r.Stderr)
	}
}
