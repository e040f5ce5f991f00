package store

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

func TestExpire(t *testing.T) {
	const kept = 160
	fs := vfs.NewMem()
	s := openManual(t, fs)
	for n := range 600 {
		fill(t, s, n, n+1)
		s.Expire(testBatch(n).Arrival - kept)
		settle(t, s)
		got := held(t, s)
		if want := min(n+1, kept+1); len(got) < want || len(got) > kept*5/4 || !slices.Equal(got, upTo(n + 1)[got[0]:]) {
			t.Fatalf("after batch %d the store has %v", n, got)
		}
	}
	checkHolds(t, openManual(t, fs.Crash(nil)), held(t, s))

	// A shard that has gone quiet loses even what was never sealed.
	fill(t, s, 600, 601)
	s.Expire(testBatch(601).Arrival)
	settle(t, s)
	s = openManual(t, fs.Crash(nil))
	if got := held(t, s); got != nil || s.End() != 601 {
		t.Fatalf("the store has %v and ends at %d", got, s.End())
	}
	log, err := vfs.ReadFile(fs, s.path(logName))
	must(t, err)
	if len(fs.Paths()) != 1 || bytes.Contains(log, testBatch(600).Payload) {
		t.Fatalf("expired lines are still in %v", fs.Paths())
	}
}

func TestExpireFreesAFullDisk(t *testing.T) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	s.Expire(1)
	fill(t, s, 0, 300)
	must(t, s.Close())
	space, _ := fs.Space(testDir)
	fs.SetCapacity(space.TotalBytes - space.FreeBytes)
	s = openManual(t, fs)
	s.Expire(testBatch(290).Arrival)
	_, _ = s.Step()
	settle(t, s)
	must(t, s.Writable())
}

func TestExpiryIsNotDamageAfterACrash(t *testing.T) {
	t.Run("no room to write", func(t *testing.T) { checkExpiryOnAFullDisk(t, vfs.OpWrite) })
	t.Run("no room for a file", func(t *testing.T) { checkExpiryOnAFullDisk(t, vfs.OpWrite, vfs.OpCreate) })
}

func checkExpiryOnAFullDisk(t *testing.T, refused ...vfs.Op) {
	fs := vfs.NewMem()
	s := openManual(t, fs)
	s.Expire(1)
	fill(t, s, 0, 300)
	settle(t, s)
	fs.SetHook(func(op vfs.Op, _ string) error {
		if slices.Contains(refused, op) {
			return syscall.ENOSPC
		}
		return nil
	})
	s.Expire(testBatch(290).Arrival)
	if _, err := s.Step(); err == nil {
		t.Fatal("the log was written")
	}
	must(t, fs.SyncDir(testDir))
	fs = fs.Crash(nil)
	for range 2 {
		again := openManual(t, fs)
		must(t, again.Damage())
		checkHolds(t, again, held(t, s))
		must(t, again.Close())
	}
	if slices.ContainsFunc(fs.Paths(), func(path string) bool { return strings.HasSuffix(path, expiredSuffix) }) {
		t.Fatalf("markers are left in %v", fs.Paths())
	}
}

func TestLinesMergedBeforeARetentionWasSetExpireInTime(t *testing.T) {
	const batches, kept = 600, 160
	fs := vfs.NewMem()
	s := openManual(t, fs)
	fill(t, s, 0, batches)
	for n := batches; n < 2*batches; n++ {
		fill(t, s, n, n+1)
		s.Expire(testBatch(n).Arrival - kept)
		settle(t, s)
		got := held(t, s)
		if len(got) <= kept || len(got) > kept*5/4 || !slices.Equal(got, upTo(n + 1)[got[0]:]) {
			t.Fatalf("after batch %d, with a retention of %d batches, the store has %v", n, kept, got)
		}
		if n%50 == 0 {
			checkHolds(t, openManual(t, fs.Crash(nil)), got)
		}
	}
}

func TestAFewLinesThatAreKeptDoNotKeepAFullDiskFull(t *testing.T) {
	fs := vfs.NewMem()
	s, err := NewShared(SharedConfig{FS: fs, Manual: true}).Open(testDir, nil)
	must(t, err)
	defer s.Close()
	for n := range 3000 {
		b := testBatch(n)
		if n == 7 {
			b.Dataset = 1
		}
		_, _, err := s.Append(b)
		must(t, err)
	}
	must(t, s.Flush())
	settle(t, s)
	space, _ := fs.Space(testDir)
	fs.SetCapacity(space.TotalBytes - space.FreeBytes + s.view.files[0].bytes/2)
	s.Expire(testBatch(3000).Arrival)
	settle(t, s)
	if entries, _, err := s.Refs(0, 3000); len(entries) != 1 {
		t.Errorf("%d batches are left (%v)", len(entries), err)
	}
}
