package gateway_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/shardlight/shardlight/internal/auth/creds"
	"github.com/shardlight/shardlight/internal/testing/clustertest"
)

func checkRevokingByName(s *secured) {
	_, first := s.tokenFile("leaver", "--scope", "search")
	second, _ := s.tokenFile("leaver", "--scope", "search", "--expires", "1w")
	refused := func(want string, args ...string) {
		if r := s.run(args...); r.Code != 1 || !strings.Contains(r.Stderr, want) {
			s.t.Errorf("%q: got %+v, want %q", args, r, want)
		}
	}
	listed := func(states string, args ...string) {
		if list := s.mustRun(append([]string{"token", "list", s.dir}, args...)...); !regexp.MustCompile(states).MatchString(list) {
			s.t.Errorf("no %s in:\n%s", states, list)
		}
	}
	refused("token revoke DIR NAME", "token", "revoke", "leaver")
	refused(`2 tokens are named "leaver"`, "token", "revoke", s.dir, "leaver")
	s.mustRun("token", "revoke", strings.Split(first, ".")[2])
	listed(`leaver +\S+Z +- +revoked\n.*leaver +\S+Z +\S+Z +active`)
	listed(`leaver .* unknown\n.*leaver .* unknown`, second)
	s.mustRun("token", "revoke", s.dir, "leaver")
	refused("revoked", "count", second)
	// The way to confirm a revocation that too few nodes saved is to repeat the command.
	if said := s.mustRun("token", "revoke", s.dir, "leaver"); !strings.Contains(said, "was revoked already") {
		s.t.Errorf("a repeat says %q", said)
	}
	refused("no working token", "token", "revoke", s.dir, "stayer")

	// What has the form of an ID is either revoked or refused.
	refused("no working token", "token", "revoke", "mistyped2345")
	for name, given := range map[string]func(token string) string{
		"paymentsteam": func(string) string { return "paymentsteam" },
		"capitals":     func(token string) string { return strings.ToUpper(strings.Split(token, ".")[2]) },
	} {
		flag, token := s.tokenFile(name, "--scope", "search")
		if status := s.revokeByAPI(given(token)); status != http.StatusOK {
			s.t.Errorf("revoking %s gave %d", name, status)
		}
		refused("revoked", "count", flag)
	}
	if status := s.revokeByAPI("on-call"); status != http.StatusBadRequest {
		s.t.Errorf("revoking a name as an ID gave %d", status)
	}
}

func checkRevokingEndsAConnection(s *secured) {
	cert, id := senderCertificate(s.t, s.dir)
	conn, err := tls.Dial("tcp", s.addr(relpPort), &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*cert}}) // the server's check is under test
	if err != nil {
		s.t.Fatal(err)
	}
	defer conn.Close()
	_, _ = io.WriteString(conn, "1 open 30 relp_version=0\ncommands=syslog\n")
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		s.t.Fatal(err)
	}
	s.mustRun("token", "revoke", id)
	_ = conn.SetDeadline(time.Now().Add(clustertest.Patience))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		s.t.Error("a silent connection outlived its certificate")
	}
}

func (s *secured) revokeByAPI(id string) int {
	const path = "/api/v1/admin/tokens/revoke"
	return s.request(http.MethodPost, httpPort, path, s.token("admin"), "application/json", []byte(`{"id":"`+id+`"}`)).StatusCode //nolint:bodyclose // request closes it
}

// senderUntil returns a sender's certificate, signed again with another end.
func (s *secured) senderUntil(end time.Time) (cert *tls.Certificate, id string) {
	cert, id = senderCertificate(s.t, s.dir)
	authority := loadCertificate(s.t, filepath.Join(s.dir, creds.AuthorityDir, "public-authority.pem"))
	cert.Leaf.NotAfter = end
	signed, err := x509.CreateCertificate(rand.Reader, cert.Leaf, authority.Leaf, cert.Leaf.PublicKey, authority.PrivateKey)
	if err != nil {
		s.t.Fatal(err)
	}
	return &tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: cert.PrivateKey}, id
}

func checkExpiringSendersAreReported(s *secured) {
	const day, relpOpen = 24 * time.Hour, "1 open 30 relp_version=0\ncommands=syslog\n"
	var ids []string
	for _, left := range []time.Duration{40 * day, 10 * day, -day} {
		cert, id := s.senderUntil(time.Now().Add(left))
		ids = append(ids, id)
		if reply, _ := s.talk(relpPort, cert, relpOpen); strings.Contains(reply, "200 OK") != (left > 0) {
			s.t.Errorf("with %v left: got %q", left, reply)
		}
	}
	token := s.token("metrics")
	clustertest.Eventually(s.t, "two certificates to be reported", func() error {
		reply := s.get("https://"+s.addr(httpPort)+"/metrics", "Authorization", "Bearer "+token)
		defer reply.Body.Close()
		metrics, _ := io.ReadAll(reply.Body)
		log := s.members[len(s.members)-1].Output()
		if !strings.Contains(string(metrics), "\nshardlight_expiring_sender_certificates 2\n") ||
			strings.Contains(log, ids[0]) || !strings.Contains(log, ids[1]) || !strings.Contains(log, ids[2]) {
			return errors.New(log)
		}
		return nil
	})
}
