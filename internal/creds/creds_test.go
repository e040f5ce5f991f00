package creds

import (
	"crypto/ed25519"
	"crypto/tls"
	"os"
	"path/filepath"
	"testing"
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
		cert, _ := config.GetCertificate(nil)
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
		if (err == nil) != (token == signed) || err == nil && grant != (Grant{ID: "abcdefgh2345", Name: "on.call", Scope: Search}) {
			t.Fatalf("%q gave %+v, %v", token, grant, err)
		}
	})
}
