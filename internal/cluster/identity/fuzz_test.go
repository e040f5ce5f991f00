package identity

import (
	"os"
	"path/filepath"
	"testing"
)

// Whatever the file holds, a member never takes on another role's identity.
func FuzzLoad(f *testing.F) {
	f.Add("shardlight 1 node abc n0 3", true)
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, text string, sealed bool) {
		if sealed {
			text = seal(text)
		}
		if err := os.WriteFile(filepath.Join(dir, File), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if id, err := Load(dir, "node"); err == nil && id != (Identity{}) && id.Role != "node" {
			t.Fatalf("%q is read as %+v", text, id)
		}
	})
}
