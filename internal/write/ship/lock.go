package ship

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
)

// tryLock makes a state directory and locks it. It returns nil if another
// process holds the lock. Closing the file, or dying, releases it.
func tryLock(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, fmt.Errorf("making the state directory: %w", err)
	}
	f, err := os.OpenFile(filepath.Join(dir, "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, nil
		}
		return nil, fmt.Errorf("locking %s: %w", dir, err)
	}
	return f, nil
}

// lockPatience lets a short run, or a process that is on its way out, finish first.
const lockPatience = 10 * time.Second

const sparePrefix = "pipe-"

// lock takes dir. With spare set it takes the first free directory below dir
// instead, since pipes have no position to share and often run side by side.
// But one that has the spool of one of this run's pipes goes first.
func lock(ctx context.Context, dir string, spare bool, pipes map[identity]bool) (_ *os.File, taken string, err error) {
	entries, _ := os.ReadDir(dir) // it may not exist yet
	for _, entry := range entries {
		taken = filepath.Join(dir, entry.Name())
		if !spare || !strings.HasPrefix(entry.Name(), sparePrefix) {
			continue
		}
		spools, _ := findSpools(taken, nil) // a failure shows again when it is opened
		if slices.ContainsFunc(spools, func(s *spool) bool { return s.isFrom(pipes) }) {
			if f, err := tryLock(taken); f != nil || err != nil {
				return f, taken, err
			}
		}
	}
	for n, start := 0, time.Now(); ; n++ {
		taken = dir
		if spare {
			taken = filepath.Join(dir, fmt.Sprint(sparePrefix, n))
		}
		if f, err := tryLock(taken); f != nil || err != nil {
			return f, taken, err
		}
		if !spare && (time.Since(start) > lockPatience || !sleep.For(ctx, 50*time.Millisecond)) {
			return nil, "", fmt.Errorf("another ship is using %s: give this one its own with --state", dir)
		}
	}
}
