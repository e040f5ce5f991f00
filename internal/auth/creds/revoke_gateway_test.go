package creds

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/testing/known"
)

// publicScene is a credentials directory, as its clients see it.
type publicScene struct {
	*testing.T
	*Authority
}

func newPublicScene(t *testing.T) publicScene {
	a, err := Create(t.TempDir(), []string{"*.example.com", "log_store", "localhost", "10.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	return publicScene{t, a}
}

func (s publicScene) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s publicScene) leaf(file string) *x509.Certificate {
	cert, err := load(filepath.Join(s.dir, MemberDir, file), parsePair)
	s.must(err)
	return cert.Leaf
}

func (s publicScene) roots(dir string) *x509.CertPool {
	pool, err := load(filepath.Join(s.dir, dir, PublicCAFile), parsePool)
	s.must(err)
	return pool
}

func (s publicScene) revoke() {
	_, err := s.RevokeReplaced()
	s.must(err)
}

func trusts(roots *x509.CertPool, cert *x509.Certificate) bool {
	_, err := cert.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: cert.ExtKeyUsage})
	return err == nil
}

func TestRevokingShutsOutReplacedGatewayCertificatesAndNoOthers(t *testing.T) {
	s := newPublicScene(t)
	_, err := s.NewSenderCertificate("fleet", filepath.Join(s.dir, MemberDir, "sender.pem"))
	s.must(err)
	given := []*x509.CertPool{s.roots("")}
	var replaced []*x509.Certificate
	for range 12 {
		replaced = append(replaced, s.leaf(GatewayCertFile), s.leaf(localhostCertFile))
		s.must(s.Renew(nil))
		s.revoke()
		given = append(given, s.roots(""), s.roots(MemberDir))
		for _, roots := range given {
			for _, file := range []string{GatewayCertFile, localhostCertFile, "sender.pem"} {
				if !trusts(roots, s.leaf(file)) {
					t.Fatalf("a client refuses the present %s", file)
				}
			}
		}
		for _, cert := range replaced {
			if trusts(s.roots(""), cert) || trusts(s.roots(MemberDir), cert) {
				t.Fatalf("the replaced certificate for %q is trusted", cert.DNSNames)
			}
		}
	}
}

func TestRevokingKeepsWhatAnEarlierReleaseRenewedAndOtherAuthorities(t *testing.T) {
	s, other := newPublicScene(t), newPublicScene(t)
	path := filepath.Join(s.dir, PublicCAFile)
	ours, err := os.ReadFile(path)
	s.must(err)
	theirs, err := os.ReadFile(filepath.Join(other.dir, PublicCAFile))
	s.must(err)
	s.must(writePrivate(path, bytes.Join([][]byte{theirs, ours}, nil)))
	s.must(s.Renew(nil))
	s.must(writeLeaf(filepath.Join(s.dir, MemberDir, GatewayCertFile), gatewayTemplate([]string{"localhost"}, 1), s.public))
	s.revoke()
	if !trusts(s.roots(""), s.leaf(GatewayCertFile)) || !trusts(s.roots(""), other.leaf(GatewayCertFile)) {
		t.Error("a certificate that is in use is refused")
	}
}

func TestAGatewayCertificateOfAnEarlierReleaseCanBeShutOut(t *testing.T) {
	known.Bug(t, "bug-earlier-gateway-certificate-outlives-revoke.md", func(t *testing.T) {
		s := newPublicScene(t)
		s.must(writeLeaf(filepath.Join(s.dir, MemberDir, GatewayCertFile), leafTemplate("Shardlight gateway", []string{"localhost"}, x509.ExtKeyUsageServerAuth), s.public))
		replaced := s.leaf(GatewayCertFile)
		s.must(s.Renew(nil))
		s.revoke()
		if trusts(s.roots(""), replaced) {
			t.Error("the replaced certificate is trusted")
		}
	})
}

func TestRevokingSaysWhenACertificateStaysTrusted(t *testing.T) {
	s := newPublicScene(t)
	s.must(s.Renew(nil))
	s.revoke()
	s.must(s.CheckRevoked())
	s.must(writeLeaf(filepath.Join(s.dir, MemberDir, GatewayCertFile), leafTemplate("Shardlight gateway", []string{"localhost"}, x509.ExtKeyUsageServerAuth), s.public))
	for range 2 {
		s.must(s.Renew(nil))
		s.revoke()
		if s.CheckRevoked() == nil {
			t.Error("it says nothing of the certificate that it cannot shut out")
		}
	}
}

func TestCAPEMServesForAnyMemberWhateverTheOwnCertificateLists(t *testing.T) {
	s, other := newPublicScene(t), newPublicScene(t)
	s.must(writeLeaf(filepath.Join(s.dir, MemberDir, GatewayCertFile), gatewayTemplate([]string{"localhost"}, 1), other.public))
	member, err := LoadMember(filepath.Join(s.dir, MemberDir))
	s.must(err)
	for name, roots := range map[string]*x509.CertPool{AnyMemberName: s.roots(""), "localhost": other.roots("")} {
		shown, err := member.publicCertificate(&tls.ClientHelloInfo{ServerName: name})
		s.must(err)
		_, err = shown.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: name})
		s.must(err)
	}
}
