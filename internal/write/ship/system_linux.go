package ship

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// birthOf returns when a file was made, in Unix nanoseconds, or 0 if its file system does not say.
func birthOf(f *os.File) int64 {
	var stat unix.Statx_t
	if err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &stat); err != nil || stat.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return stat.Btime.Sec*1e9 + int64(stat.Btime.Nsec)
}

// directoryKey returns a number that a directory keeps when it is renamed, or 0 if there is none at a path.
func directoryKey(path string) uint64 {
	stat := cachedStat(path)
	if stat.Mask&unix.STATX_BTIME == 0 {
		return stat.Ino
	}
	return stat.Ino<<32 ^ uint64(stat.Btime.Sec*1e9+int64(stat.Btime.Nsec))
}

func deviceOf(path string) uint64 {
	stat := cachedStat(path)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor)
}

// cachedStat takes what the kernel remembers, so a mount whose server is dead cannot hold it up. A failure gives zeros.
func cachedStat(path string) (stat unix.Statx_t) {
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_NO_AUTOMOUNT|unix.AT_STATX_DONT_SYNC, unix.STATX_INO|unix.STATX_BTIME, &stat)
	return stat
}

// changeOf returns when a file was last written or renamed. No program can set that time.
func changeOf(info fs.FileInfo) time.Time { return time.Unix(info.Sys().(*syscall.Stat_t).Ctim.Unix()) }

func accessOf(info fs.FileInfo) time.Time { return time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix()) }

// hasWriter reports whether a program has a file open for writing, and whether
// that is known. The kernel grants a lease only if none has. It is given back at once.
func hasWriter(f *os.File) (has, known bool) {
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return true, errors.Is(err, unix.EAGAIN) && !isRemote(f)
	}
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // a lease that was just granted can be given back
	return false, true
}

// splice moves up to n bytes from a pipe to a place in a file, in one step that no signal can divide.
func splice(from, to *os.File, at int64, n int) (moved int, _ error) {
	failure := withDescriptor(from, func(fd int) error {
		count, err := unix.Splice(fd, nil, int(to.Fd()), &at, n, unix.SPLICE_F_NONBLOCK)
		moved = max(int(count), 0)
		return err
	})
	switch {
	case errors.Is(failure, unix.EINVAL), errors.Is(failure, unix.EPERM): // a socket, a file system that cannot, or a sandbox
		return 0, errors.ErrUnsupported
	case failure != nil:
		return 0, &fs.PathError{Op: "write", Path: to.Name(), Err: failure}
	case moved == 0:
		return 0, io.EOF
	}
	return moved, nil
}

// capacityOf returns how many bytes a pipe can hold, or 0 if that is not known.
func capacityOf(pipe *os.File) (capacity int) {
	_ = withDescriptor(pipe, func(fd int) (err error) {
		capacity, err = unix.FcntlInt(uintptr(fd), unix.F_GETPIPE_SZ, 0)
		return err
	})
	return max(capacity, 0)
}

func setCapacity(pipe *os.File, capacity int) error {
	return withDescriptor(pipe, func(fd int) error {
		_, err := unix.FcntlInt(uintptr(fd), unix.F_SETPIPE_SZ, capacity)
		return err
	})
}

// hasEnded reports whether a pipe is empty and has no writer. It takes nothing from it.
func hasEnded(pipe *os.File) bool {
	held, err := peek(pipe, 1)
	return err == nil && len(held) == 0
}

// peek returns up to limit of the bytes that a pipe holds, and leaves them there. It fails if the pipe is empty and has a writer.
func peek(pipe *os.File, limit int) (held []byte, _ error) {
	var copyTo [2]int
	if err := unix.Pipe2(copyTo[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	defer unix.Close(copyTo[0])
	defer unix.Close(copyTo[1])
	_, _ = unix.FcntlInt(uintptr(copyTo[1]), unix.F_SETPIPE_SZ, limit) // a smaller pipe only shows fewer bytes
	err := withDescriptor(pipe, func(fd int) error {
		n, err := unix.Tee(fd, copyTo[1], limit, unix.SPLICE_F_NONBLOCK)
		if err != nil || n == 0 {
			return err
		}
		held = make([]byte, n)
		read, err := unix.Read(copyTo[0], held)
		held = held[:max(read, 0)]
		return err
	})
	return held, err
}

func allocate(f *os.File, size int64) error {
	return withDescriptor(f, func(fd int) error { return unix.Fallocate(fd, 0, 0, size) })
}

// isRemote reports whether a file is on a server, which refuses leases for reasons of its own.
func isRemote(f *os.File) bool {
	var stat unix.Statfs_t
	return unix.Fstatfs(int(f.Fd()), &stat) != nil ||
		slices.Contains([]uint32{unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC}, uint32(stat.Type))
}
