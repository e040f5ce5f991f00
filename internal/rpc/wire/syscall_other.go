//go:build !linux

package wire

import "syscall"

func readNow(fd uintptr, p []byte) (int, error)  { return syscall.Read(int(fd), p) }
func writeNow(fd uintptr, p []byte) (int, error) { return syscall.Write(int(fd), p) }

// Cork saves packets on Linux, and does nothing here.
func Cork(syscall.RawConn, bool) {}

func delayAcks(uintptr) {}
