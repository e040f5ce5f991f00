//go:build !linux

package ship

import (
	"io/fs"
	"os"
	"time"
)

func birthOf(*os.File) int64 { return 0 }

func changeOf(info fs.FileInfo) time.Time { return info.ModTime() }

// hasNoWriter cannot ask the kernel here, so it goes by how long the file has rested.
func hasNoWriter(f *os.File) bool {
	info, err := f.Stat()
	return err == nil && time.Since(info.ModTime()) > quietAfter/2
}
