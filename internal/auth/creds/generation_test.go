package creds

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARenewalAfterARevocationIsLetIn(t *testing.T) {
	certificate, serials, generation := filepath.Join(MemberDir, MemberCertFile), filepath.Join(AuthorityDir, memberSerialsFile), filepath.Join(MemberDir, generationFile)
	for _, lost := range [][]string{nil, {certificate, serials}, {certificate, generation}, {serials, generation}} {
		must := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatalf("without %q: %v", lost, err)
			}
		}
		dir := t.TempDir()
		authority, err := Create(dir, []string{"localhost"})
		must(err)
		unnoted := leafTemplate(MemberName, []string{MemberName})
		must(writeLeaf(filepath.Join(dir, "old.pem"), unnoted, authority.member))
		must(errors.Join(authority.Renew(nil), authority.Renew(nil)))
		_, err = authority.RevokeReplaced()
		must(err)
		member, err := LoadMember(filepath.Join(dir, MemberDir))
		must(err)
		for _, name := range lost {
			must(os.Remove(filepath.Join(dir, name)))
		}
		must(authority.Renew(nil))
		old, err := load(filepath.Join(dir, "old.pem"), parsePair)
		must(err)
		if renewed := member.member.get().Leaf; member.isRevoked(renewed) || !member.isRevoked(old.Leaf) {
			t.Errorf("without %q, the member demands %s, and the new certificate has %q", lost, member.PeerName(), renewed.DNSNames)
		}
	}
}
