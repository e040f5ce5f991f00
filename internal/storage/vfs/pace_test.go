package vfs

import (
	"errors"
	"syscall"
	"testing"
	"time"
)

func TestADiskIsSlowOnlyAfterARunOfSlowSyncs(t *testing.T) {
	var p SyncPace
	now := time.Now()
	note := func(gap, took time.Duration, times int, want bool) {
		t.Helper()
		for range times {
			now = now.Add(gap)
			p.Note(now, took)
		}
		if p.Slow() != want {
			t.Fatalf("after %d syncs of %v, slow is %t", times, took, !want)
		}
	}
	note(0, 5*time.Second, 10, false) // one hiccup, seen by ten files
	note(time.Second, time.Millisecond, 1, false)
	if p.WantsProbe() {
		t.Error("a quick disk wants probes")
	}
	note(time.Second, SlowSync, 2, false)
	note(time.Second, SlowSync, 1, true)
	note(time.Second, time.Millisecond, 2, true)
	note(time.Second, time.Millisecond, 1, false)
}

func TestBallastGoesOnlyToVitalFiles(t *testing.T) {
	disk := NewMem()
	disk.SetCapacity(4000)
	ballast := Ballast{FS: disk, Dir: "ballast", Bytes: 4000}
	if err := ballast.Fill(); err != nil {
		t.Fatal(err)
	}
	files := ballast.For(func(path string) bool { return path == "vital"+TempSuffix })
	for _, c := range []struct {
		path   string
		bytes  int
		err    error
		pieces int
	}{
		{"other", 1, syscall.ENOSPC, 4},
		{"vital", 1500, nil, 2},
		{"vital", 3000, syscall.ENOSPC, 0},
	} {
		err := ReplaceFile(files, c.path, make([]byte, c.bytes))
		if left, _ := disk.List("ballast"); !errors.Is(err, c.err) || len(left) != c.pieces {
			t.Fatalf("%+v gave %v, and left %q", c, err, left)
		}
	}
}

func TestBallastTakesRealRoom(t *testing.T) {
	ballast := Ballast{FS: OS, Dir: t.TempDir(), Bytes: 1 << 20}
	if err := ballast.Fill(); err != nil {
		t.Fatal(err)
	}
	var stat syscall.Stat_t
	if err := syscall.Stat(ballast.Dir+"/3", &stat); err != nil || stat.Blocks*512 < ballast.Bytes/ballastPieces {
		t.Fatalf("a piece has %d blocks: %v", stat.Blocks, err)
	}
}
