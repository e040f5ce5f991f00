package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/store"
)

func TestAStoreLeavesAloneAFolderThatTakesItsPath(t *testing.T) {
	root := t.TempDir()
	dir, files := filepath.Join(root, "0"), newDisk(root).files
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	_, pinErr := files.pin(dir)
	log, segment := store.LogPath(dir), filepath.Join(dir, "000001.seg")
	const theirs = "the real disk's"
	if err := errors.Join(pinErr, os.Rename(dir, dir+".hidden"), os.Mkdir(dir, 0o700),
		os.WriteFile(log, []byte(theirs), 0o600), os.WriteFile(segment, []byte(theirs), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, createErr := files.Create(log)
	_, editErr := files.Edit(log)
	for _, err := range []error{createErr, editErr, files.Rename(segment, log), files.Remove(segment)} {
		if !errors.Is(err, errVanished) {
			t.Errorf("got %v", err)
		}
	}
	for _, path := range []string{log, segment} {
		if data, _ := os.ReadFile(path); string(data) != theirs {
			t.Errorf("%s holds %q", path, data)
		}
	}
	// A replica that is opened afresh has the new folder.
	if _, err := files.pin(dir); err != nil || files.Remove(segment) != nil {
		t.Errorf("after another pin: %v", err)
	}
}
