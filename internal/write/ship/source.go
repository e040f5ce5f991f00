package ship

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shardlight/shardlight/internal/write/ship/parse"
)

// errStopped ends the text of a pipe that still has a writer.
var errStopped = errors.New("ship was told to stop")

// pollMillis is how long a silent pipe may take to notice a stop.
const pollMillis = 50

// maxDatagramBytes is more than Linux can put in one datagram.
const maxDatagramBytes = 8 << 20

// source reads a pipe until it is told to stop, and after that takes only the
// rest of the line. What it leaves in the pipe is there for the next ship.
type source struct {
	// from is waited for if it is a file. Any other reader must not block.
	from io.Reader
	// spool, if set, keeps what is read from that file.
	spool *spool
	// fifo is the path of a named pipe that should be opened again for each writer.
	fifo          string
	stopped       *atomic.Pointer[time.Time]
	used, midLine bool
	sinceStop     int // bytes, and reads that found none
	// resumed says that an earlier run began the text, and cut that a stop has ended this one's reading.
	resumed, cut bool
	// awaitsRest says that the text is over unless the next bytes are more of a compressed stream.
	awaitsRest bool
	// message has room for a datagram, if the input comes in those, and rest is what the last has left over.
	message, rest []byte
	examined      bool // the input's kind is known
}

// openPipe does not wait for a named pipe's writer, as a plain open would.
func openPipe(name string) (*os.File, error) {
	return os.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
}

// isNamedPipe tells a pipe that another writer can open from one such as /dev/fd/63.
func isNamedPipe(name string) bool {
	real, err := filepath.EvalSymlinks(name)
	if err != nil {
		return false
	}
	info, err := os.Stat(real)
	return err == nil && info.Mode()&fs.ModeNamedPipe != 0 && filepath.Dir(real) != "/dev/fd"
}

func (s *source) Read(p []byte) (int, error) {
	if s.awaitsRest && !s.used && !s.holdsRest() {
		return 0, io.EOF
	}
	n, err := s.read(p)
	s.cut = s.cut || errors.Is(err, errStopped)
	return n, err
}

func (s *source) read(p []byte) (int, error) {
	if !s.examined && isDatagramSocket(s.from) {
		s.message = make([]byte, maxDatagramBytes)
	}
	s.examined = true
	if s.message == nil {
		return s.await(p)
	}
	if len(s.rest) == 0 { // The kernel drops what a read leaves of a datagram.
		n, err := s.await(s.message)
		if n == 0 {
			return 0, err
		}
		s.rest = s.message[:n]
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}

// isDatagramSocket reports whether each read of an input consumes one message.
func isDatagramSocket(input io.Reader) (is bool) {
	if f, isFile := input.(*os.File); isFile {
		_ = withDescriptor(f, func(fd int) error { // it fails if the file is no socket
			kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE)
			is = err == nil && kind != unix.SOCK_STREAM
			return err
		})
	}
	return is
}

// await reads as soon as there is something to read.
func (s *source) await(p []byte) (int, error) {
	for {
		patience := pollMillis
		if stopped := s.stopped.Load(); stopped != nil {
			if !s.midLine || s.sinceStop >= parse.MaxLineBytes {
				return 0, errStopped
			}
			if time.Since(*stopped) > quietAfter {
				patience = 0
			}
			if s.message == nil {
				p = p[:min(len(p), 1)]
			}
			s.sinceStop++
		}
		ready, err := s.wait(patience)
		if err != nil {
			return 0, err
		}
		if !ready && patience == 0 {
			return 0, errStopped
		}
		if ready {
			n, err := s.take(p)
			if n > 0 {
				s.used, s.midLine = true, p[n-1] != '\n'
				if s.sinceStop > 0 {
					s.sinceStop += n - 1
				}
			}
			if !errors.Is(err, unix.EAGAIN) { // another reader was quicker
				return n, err
			}
		}
	}
}

func (s *source) take(p []byte) (int, error) {
	if f, isFile := s.from.(*os.File); isFile && s.spool != nil {
		return s.spool.take(f, p)
	}
	return s.from.Read(p)
}

// wait reports, within some milliseconds, whether a read would return at once.
func (s *source) wait(millis int) (ready bool, err error) {
	f, ok := s.from.(*os.File)
	if !ok {
		return true, nil
	}
	var n int
	err = withDescriptor(f, func(fd int) (err error) {
		n, err = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, millis)
		return err
	})
	// Poll reports no end for a named pipe whose writer had left before it was opened.
	if err == nil && n == 0 && (s.wasReplaced(f) || s.resumed && hasEnded(f)) {
		return false, io.EOF
	}
	return n > 0, err
}

// withDescriptor makes a system call, again if a signal interrupts it. Unlike f.Fd, it leaves the file's mode alone.
func withDescriptor(f *os.File, call func(fd int) error) error {
	raw, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var failure error
	err = raw.Control(func(fd uintptr) {
		for failure = unix.EINTR; errors.Is(failure, unix.EINTR); {
			failure = call(int(fd))
		}
	})
	return cmp.Or(err, failure)
}

// wasReplaced reports whether a new named pipe has taken the place of one that nothing was written to.
func (s *source) wasReplaced(f *os.File) bool {
	if s.fifo == "" || s.used || s.resumed {
		return false
	}
	was, err := f.Stat()
	is, other := os.Stat(s.fifo)
	return err == nil && other == nil && !os.SameFile(was, is)
}
