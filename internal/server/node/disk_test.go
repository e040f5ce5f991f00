package node

import (
	"testing"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// freeFS is a disk of 1,000 bytes.
type freeFS struct {
	vfs.FS
	free int64
}

func (f *freeFS) Space(string) (vfs.Space, error) {
	return vfs.Space{TotalBytes: 1000, FreeBytes: f.free}, nil
}

func TestAFullDiskIsReportedBeforeAnyWrite(t *testing.T) {
	files := &freeFS{FS: vfs.NewMem()}
	stores := store.NewShared(store.SharedConfig{FS: files, Manual: true})
	defer stores.Close()
	d := newDisk(t.TempDir())
	for _, step := range []struct {
		free             int64
		changed, failing bool
	}{{100, false, false}, {49, true, true}, {10, false, true}, {50, true, false}} {
		files.free = step.free
		changed := d.checkRoom(stores, "dir")
		proven, opening := shardmap.Report{Epoch: 2, Proven: true}, shardmap.Report{}
		d.describe(&proven)
		d.describe(&opening) // Failing would have control take it for one that cannot be opened.
		if changed != step.changed || proven.Failing != step.failing || opening.Failing {
			t.Errorf("%+v: changed is %v, with the reports %+v and %+v", step, changed, proven, opening)
		}
	}
}
