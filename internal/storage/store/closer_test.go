package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// slowToClose counts the segments that are open for reading, and takes a second to close one.
type slowToClose struct {
	vfs.FS
	open atomic.Int32
}

type slowlyClosedFile struct {
	vfs.File
	fs *slowToClose
}

func (fs *slowToClose) Open(path string) (vfs.File, error) {
	f, err := fs.FS.Open(path)
	if err != nil || !strings.Contains(path, segmentSuffix) {
		return f, err
	}
	fs.open.Add(1)
	return slowlyClosedFile{f, fs}, nil
}

func (f slowlyClosedFile) Close() error {
	time.Sleep(time.Second)
	f.fs.open.Add(-1)
	return f.File.Close()
}

func TestTheLastSearchOfAFileDoesNotWaitForItToClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &slowToClose{FS: vfs.NewMem()}
		h := NewShared(SharedConfig{FS: fs})
		defer h.Close()
		s, err := h.Open("/replica", nil)
		must(t, err)
		_, _, err = s.Append(testBatch(0))
		must(t, err)
		must(t, s.Flush())
		snap, err := s.Snapshot()
		must(t, err)
		must(t, s.Close())
		synctest.Wait()

		snap.Release()
		if open := fs.open.Load(); open != 1 {
			t.Errorf("%d files are open as the search ends, want 1", open)
		}
		time.Sleep(2 * time.Second)
		if open := fs.open.Load(); open != 0 {
			t.Errorf("%d files stay open", open)
		}
	})
}
