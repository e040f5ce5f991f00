package vfs

import (
	"bytes"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestTryReadAtNeverGivesWrongBytes(t *testing.T) {
	path, data := filepath.Join(t.TempDir(), "file"), bytes.Repeat([]byte("0123456789"), 10_000)
	if err := ReplaceFile(OS, path, data); err != nil {
		t.Fatal(err)
	}
	opened, err := OS.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	f, got := opened.(osFile), make([]byte, 20_000)
	f.AdviseRandom()
	if err := unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	// The first part of the range is cached, and the rest may not be.
	if _, err := f.ReadAt(got[:1], 3); err != nil {
		t.Fatal(err)
	}
	if f.TryReadAt(got, 3) && !bytes.Equal(got, data[3:][:len(got)]) {
		t.Error("a read of part of the range passed for all of it")
	}
	if _, err := f.ReadAt(got, 3); err != nil {
		t.Fatal(err)
	}
	clear(got)
	if !f.TryReadAt(got, 3) || !bytes.Equal(got, data[3:][:len(got)]) {
		t.Error("bytes that were just read are not found")
	}
	if f.TryReadAt(got, int64(len(data)-1)) {
		t.Error("a read went past the end")
	}
	if err := f.Close(); err != nil || f.TryReadAt(got, 0) {
		t.Errorf("a closed file was read: %v", err)
	}
}
