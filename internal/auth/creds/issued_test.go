package creds

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// A full disk or a loss of power can cut an entry short. Its token was never handed out.
func TestTokensAreListedAfterAnEntryWasCutShort(t *testing.T) {
	dir := t.TempDir()
	authority, err := Create(dir, []string{"localhost"})
	if err != nil {
		t.Fatal(err)
	}
	create := func(name string) {
		if _, _, err := authority.NewToken(name, Search); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(cut int, names ...string) {
		grants, err := authority.Issued()
		for _, name := range names {
			if !slices.ContainsFunc(grants, func(g Grant) bool { return g.Name == name }) {
				t.Fatalf("with %d bytes cut, %s is not listed: %v", cut, name, err)
			}
		}
	}
	create("before")
	create("torn")
	path := filepath.Join(dir, AuthorityDir, issuedFile)
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	last := len(whole) - 1 - bytes.LastIndexByte(whole[:len(whole)-1], '\n')
	for _, cut := range []int{1, 2, last / 2, last - 2, last - 1} {
		if err := os.WriteFile(path, whole[:len(whole)-cut], 0o600); err != nil {
			t.Fatal(err)
		}
		expect(cut, "before")
		create("after")
		expect(cut, "before", "after")
	}
}
