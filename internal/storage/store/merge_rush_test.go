package store

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func (s *Store) fileCount() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.view.files)
}

// sealEqual adds so many segments, which are large enough for their merge to pause.
func sealEqual(t *testing.T, s *Store, files int) {
	for n := range files {
		_, _, err := s.Append(newBatch(n, slices.Repeat(testRecords(n)[:1], linesInEqualFile)))
		must(t, err)
		must(t, s.Flush())
	}
}

const linesInEqualFile = 1000

func TestSmallFilesBoundTheWaitForARush(t *testing.T) {
	small, full := &file{info: &segment.Info{Lines: 60_000}}, &file{info: &segment.Info{Lines: segment.MaxLines}}
	for _, c := range []struct {
		small    int
		rush     time.Duration
		searches int64
		want     bool
	}{
		{12, time.Second, 1e6, true},
		{hotSmallFiles - 1, time.Minute, 1e6, true},
		{hotSmallFiles, time.Minute, 1e6, false},
		{mostSmallFiles - 1, time.Minute, 0, true},
		{mostSmallFiles, time.Second, 0, false},
		{2, longestHold, 0, false},
	} {
		files := slices.Concat(slices.Repeat([]*file{full}, 100), slices.Repeat([]*file{small}, c.small))
		if got := mayWaitOut(c.rush, files, c.searches); got != c.want {
			t.Errorf("%+v: it waits: %v", c, got)
		}
	}
}

func TestAMergeThatARushPutsOffBeginsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var rush atomic.Int64
		rush.Store(int64(time.Second))
		h := NewShared(SharedConfig{FS: vfs.NewMem()})
		defer h.Close()
		h.rush = func() time.Duration { return time.Duration(rush.Load()) }
		s, err := h.Open(testDir, nil)
		must(t, err)
		defer s.Close()
		sealEqual(t, s, mostSmallFiles-1)
		time.Sleep(time.Minute)
		if files := s.fileCount(); files != mostSmallFiles-1 {
			t.Fatalf("in the rush there are %d files", files)
		}
		rush.Store(0)
		time.Sleep(2 * rushCheckEvery)
		if files := s.fileCount(); files >= mostSmallFiles-1 {
			t.Errorf("after the rush there are %d files", files)
		}
	})
}

func TestRushesDropAMergeThatHasBegunButNotForEver(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	defer s.Close()
	const files = mostSmallFiles - 1
	sealEqual(t, s, files)
	fs.SetHook(func(_ vfs.Op, name string) error {
		if strings.HasSuffix(name, vfs.TempSuffix) {
			s.shared.rush = func() time.Duration { return dropAfter }
		}
		return nil
	})
	isTemporary := func(name string) bool { return strings.HasSuffix(name, vfs.TempSuffix) }
	calm := s.shared.rush
	for range maxDrops {
		settle(t, s)
		names, err := fs.List(testDir)
		must(t, err)
		if s.shared.rush() == 0 || s.fileCount() != files || slices.ContainsFunc(names, isTemporary) {
			t.Fatalf("no merge was begun and dropped: %v", names)
		}
		s.shared.rush = calm
	}
	settle(t, s)
	if s.fileCount() != 1 || s.view.files[0].info.Lines != files*linesInEqualFile {
		t.Errorf("after the last try there are %d files, and the first is %+v", s.fileCount(), s.view.files[0].info)
	}
}

func TestEveryReplicaOfANodeThatIsSearchedMergesEarlyWhileItIsCalm(t *testing.T) {
	h := NewShared(SharedConfig{FS: vfs.NewMem(), Manual: true})
	searched, other := &Store{shared: h}, &Store{shared: h}
	for range 2 * oftenFrom {
		if searched.searches.Load() < oftenFrom && other.searchesToSpare() != 0 {
			t.Fatal("a few searches have led to early merges")
		}
		searched.noteSearch()
	}
	if other.searchesToSpare() < searchesPerRewrite {
		t.Error("a replica that gets no searches does not merge early")
	}
	h.behind.note()
	if other.searchesToSpare() != 0 {
		t.Error("a replica merges early in a flood of writes")
	}
}
