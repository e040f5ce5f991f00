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
	_ = f.Truncate(0) // At worst another run waits less.
	return f, nil
}

// isKept reports whether the run that has locked a directory reads pipes into it, and does not only send its leftovers.
func isKept(dir string) bool {
	info, err := os.Stat(filepath.Join(dir, "lock"))
	return err == nil && info.Size() > 0
}

// lockPatience lets a short run, or a process that is on its way out, finish first.
const lockPatience = 10 * time.Second

const lockEvery = 50 * time.Millisecond

const sparePrefix = "pipe-"

// lock takes dir. With spare set it takes a directory below dir instead,
// since pipes have no position to share and often run side by side.
func lock(ctx context.Context, dir string, spare bool, pipes map[identity]bool, report *reporter) (_ *os.File, taken string, err error) {
	if spare {
		f, taken, err := lockSpare(ctx, dir, pipes, report)
		if f != nil {
			_ = f.Truncate(1) // for isKept. At worst another run waits longer.
		}
		return f, taken, err
	}
	for start := time.Now(); ; {
		if f, err := tryLock(dir); f != nil || err != nil {
			return f, dir, err
		}
		if time.Since(start) > lockPatience || !sleep.For(ctx, lockEvery) {
			return nil, "", fmt.Errorf("another ship is using %s: give this one its own with --state", dir)
		}
	}
}

// lockSpare waits for the directory that has a spool of one of some pipes, which another run may be sending.
// If there is none, or another run keeps it for a pipe of its own, it takes the first that is free, and that no other run could be coming back to.
func lockSpare(ctx context.Context, root string, pipes map[identity]bool, report *reporter) (_ *os.File, taken string, err error) {
	for start, told := time.Now(), false; ; {
		taken = spareOf(root, pipes)
		if taken == "" {
			break
		}
		if f, err := tryLock(taken); f != nil || err != nil {
			return f, taken, err
		}
		if time.Since(start) > lockPatience && isKept(taken) {
			report.notice("another ship keeps %s, so a line that was unfinished there is stored as two", taken)
			break
		}
		if !told && time.Since(start) > time.Second {
			told = true
			report.notice("waiting for another ship to leave %s, which has the start of this one's input", taken)
		}
		if !sleep.For(ctx, lockEvery) {
			return nil, "", fmt.Errorf("another ship is using %s", taken)
		}
	}
	for n := 0; ; n++ {
		taken = filepath.Join(root, fmt.Sprint(sparePrefix, n))
		f, err := tryLock(taken)
		if err != nil || f != nil && !hasSpools(taken) {
			return f, taken, err
		}
		if f != nil {
			f.Close()
		}
	}
}

// spareOf returns the directory that has a spool of one of some pipes, if any has.
func spareOf(root string, pipes map[identity]bool) string {
	entries, _ := os.ReadDir(root) // it may not exist yet
	for _, entry := range entries {
		if dir := filepath.Join(root, entry.Name()); strings.HasPrefix(entry.Name(), sparePrefix) {
			spools, _ := findSpools(dir, nil) // a failure shows again when it is opened
			if slices.ContainsFunc(spools, func(s *spool) bool { return s.isFrom(pipes) }) {
				return dir
			}
		}
	}
	return ""
}
