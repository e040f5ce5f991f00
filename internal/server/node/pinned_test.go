package node

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestAStoreLeavesAloneAFolderThatTakesItsPath(t *testing.T) {
	root := t.TempDir()
	disk := newDisk(root)
	dir, files := filepath.Join(root, "0"), disk.files
	if err := os.Mkdir(dir, 0o700); err != nil {
		t.Fatal(err)
	}
	_, pinErr := disk.pinned.Pin(dir)
	log, segment := store.LogPath(dir), filepath.Join(dir, "000001.seg")
	const theirs = "the real disk's"
	if err := errors.Join(pinErr, os.Rename(dir, dir+".hidden"), os.Mkdir(dir, 0o700),
		os.WriteFile(log, []byte(theirs), 0o600), os.WriteFile(segment, []byte(theirs), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, createErr := files.Create(log)
	_, editErr := files.Edit(log)
	for _, err := range []error{createErr, editErr, files.Rename(segment, log), files.Remove(segment)} {
		if !errors.Is(err, vfs.ErrVanished) {
			t.Errorf("got %v", err)
		}
	}
	for _, path := range []string{log, segment} {
		if data, _ := os.ReadFile(path); string(data) != theirs {
			t.Errorf("%s holds %q", path, data)
		}
	}
	// A replica that is opened afresh has the new folder.
	if _, err := disk.pinned.Pin(dir); err != nil || files.Remove(segment) != nil {
		t.Errorf("after another pin: %v", err)
	}
}

// A link that is replaced again and again stands for a mount at any moment.
func TestNoCallReachesAFolderThatTakesItsPathMeanwhile(t *testing.T) {
	root := t.TempDir()
	disk, dir, standIn, mounted := newDisk(root), filepath.Join(root, "0"), t.TempDir(), t.TempDir()
	const theirs = "the real disk's"
	err := errors.Join(os.Symlink(standIn, dir), os.WriteFile(store.LogPath(mounted), []byte(theirs), 0o600))
	if _, pinErr := disk.pinned.Pin(dir); err != nil || pinErr != nil {
		t.Fatal(err, pinErr)
	}
	var done atomic.Bool
	go func() {
		defer done.Store(true)
		for i := range 2000 {
			if err := errors.Join(os.Symlink([]string{mounted, standIn}[i%2], dir+".next"), os.Rename(dir+".next", dir)); err != nil {
				t.Error(err)
			}
		}
	}()
	for log := store.LogPath(dir); !done.Load(); {
		if file, err := disk.files.Create(log); err == nil {
			file.Close()
		}
		_, _ = disk.files.Rename(log, log+".old"), disk.files.Remove(log) // Either may be refused.
	}
	if data, _ := os.ReadFile(store.LogPath(mounted)); string(data) != theirs {
		t.Errorf("the mounted disk's log holds %q", data)
	}
}
