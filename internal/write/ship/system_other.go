//go:build !linux

package ship

import (
	"io/fs"
	"os"
	"time"
)

func birthOf(*os.File) int64 { return 0 }

func changeOf(info fs.FileInfo) time.Time { return info.ModTime() }

func hasWriter(*os.File) (has, known bool) { return true, false }
