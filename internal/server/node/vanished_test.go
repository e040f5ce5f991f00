package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestASyncFailsOnceTheFilesHaveVanished(t *testing.T) {
	for name, vanish := range map[string]func(dir string) error{
		"the folder is deleted": os.RemoveAll,
		"the log is deleted":    func(dir string) error { return os.Remove(store.LogPath(dir)) },
		"the folder is replaced": func(dir string) error {
			return errors.Join(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := &checkedStore{dir: filepath.Join(t.TempDir(), "0")}
			var err error
			s.Store, err = store.NewShared(store.SharedConfig{FS: vfs.OS, Manual: true}).Open(s.dir, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer s.Close()
			s.opened, err = os.Stat(s.dir)
			s.SaveState([]byte("first"))
			_, syncErr := s.Sync()
			if err = errors.Join(err, syncErr, vanish(s.dir)); err != nil {
				t.Fatal(err)
			}
			s.SaveState([]byte("second"))
			if _, err := s.Sync(); !errors.Is(err, vfs.ErrVanished) {
				t.Errorf("got %v", err)
			}
		})
	}
}
