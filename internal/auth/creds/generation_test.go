package creds

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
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

// The credentials' directory is put back from a backup, and so knows of no later generation.
func TestARenewalOfTooEarlyAGenerationShutsNoRunningMemberOut(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir, backup := t.TempDir(), t.TempDir()
	authority, err := Create(dir, []string{"localhost"})
	must(err)
	must(os.CopyFS(backup, os.DirFS(dir)))
	must(errors.Join(authority.Renew(nil), authority.Renew(nil)))
	_, err = authority.RevokeReplaced()
	must(err)
	member, err := LoadMember(filepath.Join(dir, MemberDir))
	must(err)
	restored := *authority
	restored.dir = backup
	renewAndCopy := func() {
		must(restored.Renew(nil))
		must(os.Rename(filepath.Join(backup, MemberDir, MemberCertFile), filepath.Join(member.Dir, MemberCertFile)))
	}

	renewAndCopy()
	if member.isRevoked(member.member.get().Leaf) {
		t.Error("the running member shows a certificate that the others refuse")
	}
	if _, err := LoadMember(member.Dir); err == nil || !strings.Contains(err.Error(), generationFile) {
		t.Errorf("a start does not say what to do: %v", err)
	}
	generation, err := os.ReadFile(filepath.Join(member.Dir, generationFile))
	must(errors.Join(err, os.WriteFile(filepath.Join(backup, MemberDir, generationFile), generation, 0o600)))
	renewAndCopy()
	_, err = LoadMember(member.Dir)
	must(err)
}
