package gosched

import (
	"errors"
	"os"
	"syscall"
)

// bell is a pipe that tells one goroutine when the runtime has polled the network.
type bell struct {
	in, out *os.File
	raw     syscall.RawConn // of in
}

func newBell() (*bell, error) {
	in, out, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	raw, err := in.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	return &bell{in, out, raw}, nil
}

func (b *bell) close() {
	b.in.Close()
	b.out.Close()
}

// awaitPoll makes the pipe readable, and then waits to be told so. An error
// only ends the wait early.
func (b *bell) awaitPoll() {
	var token [1]byte
	written := false
	_ = b.raw.Read(func(uintptr) (done bool) {
		if written {
			return true
		}
		_, err := b.out.Write(token[:])
		written = err == nil
		return !written
	})
	if written {
		_, _ = b.in.Read(token[:])
	}
}
