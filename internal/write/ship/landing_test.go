package ship

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// A run is killed after each step of a read from a socket. The text ends in a zero, as UTF-16 does.
func TestEachByteOfASocketIsInItOrInTheSpool(t *testing.T) {
	t.Parallel()
	text := wide([]byte("first\nsecond\n"))[2:]
	for name, steps := range map[string]func(s *spool, from *os.File, p []byte) error{
		"before the read": func(s *spool, from *os.File, p []byte) error {
			filler, _ := fillerFor(from, p)
			_, _ = s.landing.file.WriteAt(append(filler, filler...), landingHeaderBytes) // a failure shows in the next write
			return s.landing.expect(s.end, len(filler))
		},
		"after it": func(s *spool, from *os.File, p []byte) error {
			_, err := s.landing.read(from, p, s.end)
			return err
		},
		"inside the write": func(s *spool, from *os.File, p []byte) error {
			_, _ = s.landing.read(from, p, s.end) // a failure shows as a missing line
			_, err := s.part.WriteAt(p[:3], s.end)
			return err
		},
		"after the write": func(s *spool, from *os.File, p []byte) error {
			n, _ := s.landing.read(from, p, s.end) // likewise
			_, err := s.part.WriteAt(p[:n], s.end)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			r.must(err)
			reader, writer := os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
			defer reader.Close()
			_, err = writer.Write(text)
			r.must(err)
			r.must(writer.Close())
			from, _ := originOf(reader)
			left := newSpool(r.config.StateDir, from)
			_, err = left.take(reader, make([]byte, 7))
			r.must(err)
			r.must(steps(left, reader, make([]byte, 100)))
			left.close()
			r.config.Inputs, r.config.Stdin, r.config.Join = []string{"-"}, reader, false
			r.must(r.config.Spell(Spelling{Encoding: "utf-16le"}))
			r.written = []string{"first", "second"}
			r.ship()
			r.checkInAnyOrder()
		})
	}
}

// The run is killed just after a read, on a file system that cannot splice.
func TestAReadThatCannotBeSplicedOutlivesAKill(t *testing.T) {
	t.Parallel()
	if bootID() == "" {
		t.Skip("this system's pipes cannot be looked into")
	}
	const text = "ends in \xff\xff"
	for _, mapped := range []bool{true, false} {
		r := newRig(t)
		l, err := openLanding(r.dir)
		r.must(err)
		used := *l
		if !mapped {
			used.mapped = nil
		}
		_, err = used.read(r.pipeIn(text), make([]byte, 100), 0)
		r.must(err)
		l.close()
		if taken, _, err := landed(r.dir); string(taken) != text {
			t.Errorf("mapped: %v: the next run finds %q, %v", mapped, taken, err)
		}
	}
}
