package creds

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestTheKeyOfDeletesOutlivesEveryChangeOfCredentials(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := t.TempDir()
	path := filepath.Join(dir, MemberDir, DeleteKeyFile)
	load := func() *Member {
		member, err := LoadMember(filepath.Join(dir, MemberDir))
		must(err)
		return member
	}
	authority, err := Create(dir, []string{"localhost"})
	must(err)
	created := load().DeleteKeys()[0]

	must(os.Remove(path)) // as in the credentials of an earlier release
	running := load()
	withoutFile := running.DeleteKeys()[0]
	must(authority.Renew(nil))
	_, err = authority.RevokeReplaced()
	must(err)
	if keys := running.DeleteKeys(); keys[0] != created || created == withoutFile {
		t.Errorf("the keys are %x, and the first was %x", keys, created)
	}

	// The file alone lets another cluster read all of this one's deletes.
	file, err := os.ReadFile(path)
	must(err)
	dir = t.TempDir()
	authority, err = Create(dir, []string{"localhost"})
	must(err)
	other := load()
	own := other.DeleteKeys()[0]
	path = filepath.Join(dir, MemberDir, DeleteKeyFile)
	ownFile, err := os.ReadFile(path)
	must(err)
	must(writePrivate(path, append(ownFile, file...)))
	must(authority.Renew(nil))
	if keys := other.DeleteKeys(); own == created || keys[0] != own || !slices.Contains(keys, created) || !slices.Contains(keys, withoutFile) {
		t.Errorf("the other cluster's keys are %x", keys)
	}
}
