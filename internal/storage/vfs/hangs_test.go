package vfs

import (
	"testing"
	"testing/synctest"
	"time"
)

type sleepyFile struct{ File }

func (sleepyFile) WriteAt(data []byte, _ int64) (int, error) {
	time.Sleep(2 * HungAfter)
	return len(data), nil
}

func TestADiskIsHungOnlyWhileAWriteIsLongOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hangs Hangs
		f, err := hangs.Watched(writers{OS, func(f File, _ string) File { return sleepyFile{f} }}).Create(t.TempDir() + "/log")
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		go func() { _, _ = f.WriteAt([]byte("line"), 0) }()
		for _, want := range []bool{false, true, false} {
			time.Sleep(HungAfter - time.Second)
			if hangs.Hung() != want {
				t.Errorf("hung is %v", !want)
			}
		}
	})
}
