package clustertest

import (
	"os"
	"testing"

	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	memoryRoot = "/dev/shm"
	// minMemoryBytes is the free space above which control never takes a disk for full.
	minMemoryBytes = 4 << 30
)

// dataDir returns a directory that lasts as long as the test. It is in memory if that is asked for, and the machine has room there.
func dataDir(t testing.TB, inMemory bool) string {
	t.Helper()
	if !inMemory {
		return t.TempDir()
	}
	if space, err := vfs.OS.Space(memoryRoot); err != nil || space.FreeBytes < minMemoryBytes {
		t.Logf("%s lacks room, so the members' data is on a disk, whose slow fsyncs could move replicas", memoryRoot)
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memoryRoot, "shardlight-test-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
