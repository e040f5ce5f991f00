package machine

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// RunDir is the usual place for files that outlive this user's processes, but not the machine's memory.
func RunDir() string { return fmt.Sprintf("/dev/shm/shardlight-%d", os.Geteuid()) }

// MakeRunDir creates dir if need be, and checks that it is in memory and that no other user can write there.
func MakeRunDir(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var info unix.Stat_t
	if err := unix.Lstat(dir, &info); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if int(info.Uid) != os.Geteuid() || info.Mode&0o022 != 0 {
		return fmt.Errorf("%s is a link, or other users can write there", dir)
	}
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if fs.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs", dir)
	}
	return nil
}
