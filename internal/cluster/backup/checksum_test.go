package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestNoFlippedBitChangesAManifest(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	p := &progress{Manifest: Manifest{
		Version: formatVersion, Cluster: "c", Shards: 2, Since: time.Unix(1, 0).UTC(), Started: time.Unix(2, 0).UTC(),
		Revoked: []string{"leakedtoken2"}, Deletions: []deletion.ID{{1}}, Removed: Removals{"pay": 3}, dir: dir,
	}}
	path := filepath.Join(dir, manifestFile)
	if err := vfs.ReplaceJSON(filepath.Join(dir, progressFile), p); err != nil {
		t.Fatal(err)
	}
	want, err := p.finish()
	if err != nil {
		t.Fatal(err)
	}
	open := func(text []byte) (*Manifest, error) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return Open(dir)
	}
	sound, _ := os.ReadFile(path)
	if _, err := open(bytes.ReplaceAll(sound, []byte("\n"), []byte("\r\n"))); err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(sound) {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got, err := open(damaged); err == nil && !reflect.DeepEqual(got, want) {
			t.Fatalf("this passed: %s", damaged)
		}
	}
	if _, err := open([]byte(`{"version": 1, "shards": 1, "delEtion3": []}`)); err == nil {
		t.Error("a damaged key passed in a manifest with no checksum")
	}
}
