package store

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// heldFS lists the files that are opened, and opens none until proceed is closed.
type heldFS struct {
	vfs.FS
	opened  chan string
	proceed chan struct{}
}

func (fs heldFS) Open(path string) (vfs.File, error) {
	fs.opened <- path
	<-fs.proceed
	return fs.FS.Open(path)
}

func TestWarmingReadsTheNewestSegmentsOfTheSearchedStoreFirst(t *testing.T) {
	const fileBytes = 1000
	fs := heldFS{vfs.NewMem(), make(chan string, 100), make(chan struct{})}
	h := NewShared(SharedConfig{FS: fs, WarmBytes: 5 * fileBytes})
	// Each has four files, 15 minutes apart, of which three are recent enough.
	coldStore := func(dir string, searches int64) *Store {
		s := &Store{shared: h, dir: dir, view: new(view)}
		s.searches.Store(searches)
		for i := range int64(4) {
			s.view.files = append(s.view.files, &file{number: uint64(i), bytes: fileBytes, info: &segment.Info{MaxArrival: i * int64(15*time.Minute)}})
		}
		return s
	}
	h.warmer.add(coldStore("/idle", 0))
	got := []string{<-fs.opened}
	h.warmer.add(coldStore("/searched", 100))
	if !h.Warming() {
		t.Error("it does not say that it is warming")
	}
	close(fs.proceed)
	h.Close()
	for len(fs.opened) > 0 {
		got = append(got, <-fs.opened)
	}
	path := func(dir string, number uint64) string { return fmt.Sprintf("/%s/%s", dir, segmentName(number)) }
	want := []string{path("idle", 3), path("searched", 3), path("searched", 2), path("searched", 1), path("idle", 2)}
	if !slices.Equal(got, want) || h.Warming() {
		t.Errorf("it read %q, want %q; warming: %v", got, want, h.Warming())
	}
}
