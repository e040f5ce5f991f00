// Package credstest makes credentials for tests.
package credstest

import (
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/auth/creds"
)

// New returns the credentials of a new cluster at localhost.
func New(t testing.TB) (*creds.Authority, *creds.Member) {
	t.Helper()
	dir := t.TempDir()
	authority, err := creds.Create(dir, []string{"localhost"})
	if err != nil {
		t.Fatal(err)
	}
	member, err := creds.LoadMember(filepath.Join(dir, creds.MemberDir))
	if err != nil {
		t.Fatal(err)
	}
	return authority, member
}
