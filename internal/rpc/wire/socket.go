package wire

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"

	"github.com/shardlight/shardlight/internal/base/scratch"
)

// socket is a TCP connection whose writes can be told not to wait. It sits
// below TLS, which cannot resume a write that stopped halfway.
type socket struct {
	net.Conn
	raw syscall.RawConn

	in, out transfer

	mu      sync.Mutex
	hurried bool   // keep what the kernel will not take, rather than wait
	backlog []byte // what a hurried write kept
	// gathered, unless nil, takes the TLS records of one send.
	gathered []byte
}

// transfer holds one direction's arguments and results, so that the callback
// for syscall.RawConn is allocated once.
type transfer struct {
	buf  []byte
	n    int
	err  error
	step func(fd uintptr) (done bool)
}

func newSocket(tcp *net.TCPConn) (*socket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: tcp, raw: raw}
	s.in.step = func(fd uintptr) bool {
		s.in.n, s.in.err = readNow(fd, s.in.buf)
		return !errors.Is(s.in.err, syscall.EAGAIN)
	}
	s.out.step = func(fd uintptr) bool {
		delayAcks(fd)
		for len(s.out.buf) > 0 {
			n, err := writeNow(fd, s.out.buf)
			if errors.Is(err, syscall.EAGAIN) {
				return s.hurried
			}
			s.out.err = err
			if err != nil {
				break
			}
			s.out.buf = s.out.buf[n:]
		}
		return true
	}
	return s, nil
}

func (s *socket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.in.buf = p
	err := s.raw.Read(s.in.step)
	s.in.buf = nil
	switch {
	case err != nil:
		return 0, err
	case s.in.err != nil:
		return 0, s.in.err
	case s.in.n == 0:
		return 0, io.EOF
	}
	return s.in.n, nil
}

func (s *socket) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.gathered != nil {
		s.gathered = append(s.gathered, p...)
		return len(p), nil
	}
	return s.write(p)
}

// write is Write for a caller that holds mu, and is not gathering.
func (s *socket) write(p []byte) (int, error) {
	if len(s.backlog) > 0 {
		s.backlog = append(s.backlog, p...)
		return len(p), nil
	}
	rest, err := s.push(p)
	if err != nil {
		return 0, err
	}
	s.backlog = append(s.backlog, rest...)
	return len(p), nil
}

// tlsRecordBytes is the most that TLS passes down in one write.
const tlsRecordBytes = 16 << 10

// send writes p to stream, which is s or TLS over it, in as few packets as it can.
func (s *socket) send(stream io.Writer, p []byte) error {
	const maxGatheredBytes = 128 << 10
	switch {
	case len(p) <= tlsRecordBytes || stream == s:
	case len(p) <= maxGatheredBytes:
		return s.sendGathered(stream, p)
	default:
		Cork(s.raw, true)
		defer Cork(s.raw, false)
	}
	_, err := stream.Write(p)
	return err
}

// sendGathered makes one system call for a few records, which are quicker to copy than to write one by one.
func (s *socket) sendGathered(stream io.Writer, p []byte) error {
	buffer := scratch.Bytes(len(p) + len(p)/64)
	defer scratch.Free(buffer)
	s.mu.Lock()
	s.gathered = buffer[:0]
	s.mu.Unlock()
	_, err := stream.Write(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	records := s.gathered
	s.gathered = nil
	if err == nil {
		_, err = s.write(records)
	}
	return err
}

// push writes p, and returns what a hurried write had no room for.
func (s *socket) push(p []byte) (rest []byte, err error) {
	s.out.buf = p
	err = s.raw.Write(s.out.step)
	rest, s.out.buf = s.out.buf, nil
	return rest, errors.Join(err, s.out.err)
}

// hurry sets whether writes may wait, and reports whether a backlog is left.
func (s *socket) hurry(on bool) (behind bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = on
	return len(s.backlog) > 0
}

// drain waits until the backlog is written.
func (s *socket) drain() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.backlog) == 0 {
		return nil
	}
	_, err := s.push(s.backlog)
	s.backlog = nil
	return err
}
