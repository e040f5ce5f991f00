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

func accessOf(info fs.FileInfo) time.Time { return info.ModTime() }

func splice(_, _ *os.File, _ int64, _ int) (int, error) { return 0, errors.ErrUnsupported }

func hasWriter(*os.File) (has, known bool) { return true, false }

func capacityOf(*os.File) int { return 0 }

func setCapacity(*os.File, int) error { return errors.ErrUnsupported }

func hasEnded(*os.File) bool { return false }

func peek(*os.File, int) ([]byte, error) { return nil, errors.ErrUnsupported }

func allocate(*os.File, int64) error { return errors.ErrUnsupported }

func directoryKey(path string) uint64 { return identityAt(path).Inode }

func deviceOf(path string) uint64 { return identityAt(path).Device }

func identityAt(path string) identity {
	info, err := os.Lstat(path)
	if err != nil {
		return identity{}
	}
	return identityOf(info)
}
