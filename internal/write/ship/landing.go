package ship

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A landing takes the place of splice for a socket. It is a file of the spool, mapped into
// memory, and a read goes straight into it. So the call that consumes the bytes also stores them.
//
//	0       8       16       16+length
//	| place | length | filler | filler, or what was read over it
//
// The filler differs from the bytes that are about to be read, so whoever finds the file can see how many were.
// The length is 0 except from just before the read until its bytes are in one of the spool's parts.
const (
	landingFile        = "landing"
	landingHeaderBytes = 16
	landingBytes       = landingHeaderBytes + 2*maxDatagramBytes
)

type landing struct {
	file   *os.File
	mapped []byte // nil if the file system cannot map
}

func openLanding(dir string) (*landing, error) {
	f, err := os.OpenFile(filepath.Join(dir, landingFile), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	mapped, _ := unix.Mmap(int(f.Fd()), 0, landingBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return &landing{f, mapped}, nil
}

func (l *landing) close() {
	_ = unix.Munmap(l.mapped) // it fails only if there is no mapping
	l.file.Close()
}

// read takes the bytes that belong at a place in the stream. It leaves to the kernel
// all writes to the mapping, since one that a full disk refused would end the process.
func (l *landing) read(from *os.File, p []byte, place int64) (int, error) {
	if l.mapped == nil {
		return l.readUnmapped(from, p, place)
	}
	filler, err := fillerFor(from, p[:min(len(p), maxDatagramBytes)])
	if err != nil {
		return 0, err
	}
	_, err = l.file.WriteAt(bytes.Repeat(filler, 2), landingHeaderBytes)
	if err == nil {
		err = l.expect(place, len(filler))
	}
	if err != nil {
		return 0, err
	}
	area := l.mapped[landingHeaderBytes+len(filler):][:len(filler)]
	n, err := from.Read(area)
	if n == 0 {
		if failure := l.expect(place, 0); failure != nil {
			return 0, failure
		}
	}
	return copy(p, area[:n]), err
}

// readUnmapped stores the bytes before it consumes them, so that a kill in between repeats them.
func (l *landing) readUnmapped(from *os.File, p []byte, place int64) (int, error) {
	n, err := lookInto(from, p)
	if n == 0 || err != nil {
		return from.Read(p)
	}
	_, err = l.file.WriteAt(append(complement(bytes.Clone(p[:n])), p[:n]...), landingHeaderBytes)
	if err == nil {
		err = l.expect(place, n)
	}
	if err != nil {
		return 0, err
	}
	return from.Read(p[:n])
}

func (l *landing) expect(place int64, length int) error {
	_, err := l.file.WriteAt(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(place)), uint64(length)), 0)
	return err
}

// errOpaque means that a pipe's bytes cannot be seen without taking them.
var errOpaque = errors.New("the pipe cannot be looked into")

// lookInto copies the first bytes that a socket or a pipe holds, and leaves them there.
func lookInto(from *os.File, p []byte) (n int, _ error) {
	err := withDescriptor(from, func(fd int) (err error) {
		n, _, err = unix.Recvfrom(fd, p, unix.MSG_PEEK|unix.MSG_DONTWAIT)
		return err
	})
	if !errors.Is(err, unix.ENOTSOCK) {
		return max(n, 0), err
	}
	held, err := peek(from, len(p))
	if err != nil {
		return 0, fmt.Errorf("%w: %w", errOpaque, err)
	}
	return copy(p, held), nil
}

// fillerFor returns, in p, the complement of what an input holds. If that cannot be seen, it returns a byte that UTF-8 never has.
func fillerFor(from *os.File, p []byte) ([]byte, error) {
	n, err := lookInto(from, p)
	switch {
	case errors.Is(err, errOpaque):
		n = len(p)
		clear(p)
	case err != nil:
		return nil, &fs.PathError{Op: "read", Path: from.Name(), Err: err}
	case n == 0:
		return nil, io.EOF
	}
	return complement(p[:n]), nil
}

func complement(p []byte) []byte {
	for i := range p {
		p[i] = ^p[i]
	}
	return p
}

// landed returns the bytes of a read that was interrupted, and their place in the stream.
func landed(dir string) (taken []byte, place int64, _ error) {
	data, err := os.ReadFile(filepath.Join(dir, landingFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, 0, err
	}
	if len(data) < landingHeaderBytes {
		return nil, 0, nil
	}
	place, length, body := int64(binary.BigEndian.Uint64(data)), binary.BigEndian.Uint64(data[8:]), data[landingHeaderBytes:]
	if length > uint64(len(body)/2) {
		return nil, 0, nil
	}
	filler, taken := body[:length], body[length:2*length]
	for len(taken) > 0 && taken[len(taken)-1] == filler[len(taken)-1] {
		taken = taken[:len(taken)-1]
	}
	return taken, place, nil
}

// land reads what cannot be spliced into the spool's last part.
func (s *spool) land(from *os.File, p []byte) (n int, err error) {
	if s.landing == nil {
		s.landing, err = openLanding(s.dir)
		if err != nil {
			return 0, err
		}
	}
	n, err = s.landing.read(from, p, s.end)
	if n == 0 {
		return 0, err
	}
	if _, err := s.part.WriteAt(p[:n], s.end-s.partStart); err != nil {
		return 0, err
	}
	return n, s.landing.expect(s.end, 0)
}

// rescue adds to the parts, which end at s.end, what only the landing has. After a loss of power, that may be torn.
func (s *spool) rescue() (io.Reader, error) {
	taken, place, err := landed(s.dir)
	if err != nil || s.origin.Boot != bootID() || place < 0 || place > s.end || place+int64(len(taken)) <= s.end {
		return bytes.NewReader(nil), err
	}
	taken = taken[s.end-place:]
	if err := os.WriteFile(s.partPath(s.end), taken, 0o600); err != nil {
		return nil, err
	}
	s.end += int64(len(taken))
	return bytes.NewReader(taken), nil
}
