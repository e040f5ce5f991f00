package creds

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"
)

func TestRenewalReachesARunningMember(t *testing.T) {
	dir := t.TempDir()
	authority, err := Create(dir, []string{"logs.example.com", "192.0.2.7"})
	if err != nil {
		t.Fatal(err)
	}
	member, err := LoadMember(filepath.Join(dir, MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	shown := func(config *tls.Config) *tls.Certificate {
		cert, _ := config.GetCertificate(&tls.ClientHelloInfo{})
		return cert
	}
	peer, public := member.PeerTLS(), member.PublicTLS()
	before := shown(peer)
	if err := authority.Renew(nil); err != nil {
		t.Fatal(err)
	}
	renewed := shown(peer)
	if renewed.Leaf.Equal(before.Leaf) {
		t.Error("the old certificate is still shown")
	}
	for _, host := range []string{"logs.example.com", "192.0.2.7"} {
		if err := shown(public).Leaf.VerifyHostname(host); err != nil {
			t.Error(err)
		}
	}
	if err := os.WriteFile(filepath.Join(member.Dir, MemberCertFile), []byte("-----BEGIN"), 0o600); err != nil {
		t.Fatal(err)
	}
	if shown(peer) != renewed {
		t.Error("a half-copied file replaced a good certificate")
	}
	if _, err := Create(dir, nil); err == nil {
		t.Error("credentials were overwritten")
	}
}

// The key and token are fixed: tokens in the field must verify in every release.
func FuzzOnlySignedTokensVerify(f *testing.F) {
	const signed = "sl1.search.abcdefgh2345.on.call.w5ZRnXsNkHtOBqD_7A4ivPLr218uTYUgQ_sqYsy7OSSXEHOvB9x6ccZb8fGeXeqTpDej6vP_4CbcjL2D9r-CAg"
	public := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	f.Add(signed)
	f.Add("sl1.admin...")
	f.Fuzz(func(t *testing.T, token string) {
		grant, err := verifyToken(public, token)
		if (err == nil) != (token == signed) || err == nil && !reflect.DeepEqual(grant, Grant{ID: "abcdefgh2345", Name: "on.call", Scope: Search}) {
			t.Fatalf("%q gave %+v, %v", token, grant, err)
		}
	})
}

func TestAnOperatorsOwnGatewayCertificate(t *testing.T) {
	dir, otherDir := t.TempDir(), t.TempDir()
	authority, err := Create(dir, []string{"localhost"})
	_, otherErr := Create(otherDir, []string{"logs.example.com"})
	if err != nil || otherErr != nil {
		t.Fatal(err, otherErr)
	}
	path := filepath.Join(dir, MemberDir, GatewayCertFile)
	own, _ := os.ReadFile(filepath.Join(otherDir, MemberDir, GatewayCertFile))
	if err := os.WriteFile(path, own, 0o600); err != nil {
		t.Fatal(err)
	}
	plainErr, hostsErr := authority.Renew(nil), authority.Renew([]string{"other.example.com"})
	if after, _ := os.ReadFile(path); plainErr != nil || hostsErr == nil || !bytes.Equal(after, own) {
		t.Errorf("renewing gave %v, and %v with hosts; the file was kept: %v", plainErr, hostsErr, bytes.Equal(after, own))
	}
	member, err := LoadMember(filepath.Join(dir, MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	for name, signedHere := range map[string]bool{"localhost": true, "logs.example.com": false} {
		cert, _ := member.PublicTLS().GetCertificate(&tls.ClientHelloInfo{ServerName: name})
		_, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: member.publicCA})
		if (err == nil) != signedHere || cert.Leaf.VerifyHostname(name) != nil {
			t.Errorf("%s was shown a certificate for %v: %v", name, cert.Leaf.DNSNames, err)
		}
		if span := cert.Leaf.NotAfter.Sub(cert.Leaf.NotBefore); span >= 825*24*time.Hour {
			t.Errorf("the certificate of %s spans %v", name, span)
		}
	}
}
