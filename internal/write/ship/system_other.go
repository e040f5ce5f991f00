//go:build !linux

package ship

import (
	"errors"
	"io/fs"
	"os"
	"time"
)

func birthOf(*os.File) int64 { return 0 }

func changeOf(info fs.FileInfo) time.Time { return info.ModTime() }

func splice(_, _ *os.File, _ int64, _ int) (int, error) { return 0, errors.ErrUnsupported }

func hasWriter(*os.File) (has, known bool) { return true, false }
