package vfs

import (
	"errors"
	"syscall"
)

// IsUnreadable reports whether an error says that a file's bytes are lost: to a bad sector, or to a bad inode.
func IsUnreadable(err error) bool { return errors.Is(err, syscall.EIO) || IsBadInode(err) }

// IsBadInode reports whether the file system has found its own record of a file to be damaged.
func IsBadInode(err error) bool {
	return errors.Is(err, ErrBadStructure) || errors.Is(err, syscall.EBADMSG)
}
