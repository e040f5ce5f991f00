package identity

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestStoredSample(t *testing.T) {
	want := Identity{Role: "node", Cluster: "5f0c2b7e9a41d3c8", Name: "n7", Node: 8}
	if got, err := Load("testdata/v1", "node"); err != nil || got != want {
		t.Fatalf("got %+v, %v", got, err)
	}
	if _, err := Load("testdata/v1", "control"); err == nil {
		t.Error("a control member took a node's directory")
	}

	dir := t.TempDir()
	if err := want.Save(dir); err != nil {
		t.Fatal(err)
	}
	saved, _ := os.ReadFile(filepath.Join(dir, File))
	for i := range saved {
		flipped := bytes.Clone(saved)
		flipped[i] ^= 2
		for _, damaged := range [][]byte{flipped, saved[:i]} {
			if err := os.WriteFile(filepath.Join(dir, File), damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if got, err := Load(dir, "node"); err != nil || got != (Identity{}) {
				t.Fatalf("%q: got %+v, %v", damaged, got, err)
			}
		}
	}
}

func TestAnEarlierDirectoryIsRewrittenToShutOutEarlierPrograms(t *testing.T) {
	dir := t.TempDir()
	if err := os.CopyFS(dir, os.DirFS("testdata/v1")); err != nil {
		t.Fatal(err)
	}
	if err := ShutOutEarlierPrograms(dir, "node"); err != nil {
		t.Fatal(err)
	}
	if saved, _ := os.ReadFile(filepath.Join(dir, File)); string(saved) != "shardlight 2 node 5f0c2b7e9a41d3c8 n7 8 1d5d91b0\n" {
		t.Errorf("the file has %q", saved)
	}
}
