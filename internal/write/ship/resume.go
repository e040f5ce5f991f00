package ship

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A run that has the pipe of an earlier one goes on where that stopped, as if it had only paused. packedpipe.go has the exceptions.
// An unnamed pipe is known by its inode. A named pipe's inode outlives it: once nobody has it open, the kernel
// drops the pipe, and makes a new one for the next writer. So a run changes a named pipe's capacity, which goes with it.

// foreignPatience is how long the end of a spool waits for a pipe whose holders cannot be seen.
const foreignPatience = 24 * time.Hour

// originOf describes a pipe or a socket.
func originOf(f *os.File) (_ origin, ok bool) {
	info, err := f.Stat()
	id, ok := pipeIdentity(info, err)
	if !ok {
		return origin{}, false
	}
	user := os.Geteuid()
	return origin{identity: id, Boot: bootID(), Link: filename(linkOf(f)), Foreign: user != 0 && int(info.Sys().(*syscall.Stat_t).Uid) != user}, true
}

// linkOf returns a named pipe's path, or a text such as pipe:[123]. It is empty on a system that does not say.
func linkOf(f *os.File) (link string) {
	_ = withDescriptor(f, func(fd int) (err error) {
		link, err = os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
		return err
	})
	return link
}

func isNamedLink(link string) bool { return filepath.IsAbs(link) }

// changedCapacity returns what a run makes of a pipe's capacity. Only root may go beyond 1 MiB.
func changedCapacity(capacity int) int {
	if capacity < 1<<20 {
		return 2 * capacity
	}
	return capacity / 2
}

// resize changes a named pipe's capacity. That fails while it holds more than would fit, so each read tries again.
func (s *spool) resize(pipe *os.File) {
	if s.resized || !isNamedLink(string(s.origin.Link)) {
		return
	}
	if !s.made {
		s.origin.Capacity = capacityOf(pipe)
	}
	s.resized = s.origin.Capacity > 0 && setCapacity(pipe, changedCapacity(s.origin.Capacity)) == nil
}

// restoreSize says that the text has ended, before any commit can.
func (s *spool) restoreSize(pipe *os.File) {
	if s.origin.Capacity > 0 {
		_ = setCapacity(pipe, s.origin.Capacity) // if it is too full, its writer has not ended
	}
}

// goesOnIn reports whether a pipe with the spool's inode may be the very one, and has more to give.
// A large pipe cannot be resized while it is over half full, but a new pipe is seldom as large.
func (s *spool) goesOnIn(pipe *os.File) bool {
	was, is := s.origin.Capacity, capacityOf(pipe)
	return !isNamedLink(linkOf(pipe)) || was > 0 && (is == changedCapacity(was) || is == was && was > changedCapacity(was)) && !hasEnded(pipe)
}

func (s *spool) isFrom(pipes map[identity]bool) bool {
	return pipes[s.origin.identity] && s.isOfThisBoot()
}

func (s *spool) isOfThisBoot() bool { return s.origin.Boot != "" && s.origin.Boot == bootID() }

// mayGoOn reports whether a later run could be given the spool's pipe.
func (s *spool) mayGoOn() bool {
	if !s.isOfThisBoot() || s.origin.Link == "" {
		return false
	}
	if starts, _ := s.parts(); s.origin.Foreign && len(starts) > 0 { // a failure shows again when it is read
		if info, err := os.Stat(s.partPath(slices.Max(starts))); err == nil && time.Since(info.ModTime()) < foreignPatience {
			return true
		}
	}
	return s.origin.isHeld()
}

// openDescriptors returns a link for each file that a visible process has open.
func openDescriptors() []string {
	paths, _ := filepath.Glob("/proc/[0-9]*/fd/*") // the pattern is sound
	return paths
}

// The modes of a descriptor's link.
const (
	readingEnd fs.FileMode = 0o400
	writingEnd fs.FileMode = 0o200
)

// endAt returns which ends of the pipe a descriptor has, or 0.
func (o origin) endAt(descriptor string) fs.FileMode {
	link, _ := os.Readlink(descriptor) // it may have been closed since
	if strings.TrimSuffix(link, " (deleted)") != string(o.Link) {
		return 0
	}
	end, err := os.Lstat(descriptor)
	if id, _ := pipeIdentity(os.Stat(descriptor)); err != nil || id != o.identity {
		return 0
	}
	return end.Mode() & (readingEnd | writingEnd)
}

// isHeld looks for a process that has the pipe open. Either end keeps a named pipe for a later reader, but no other.
func (o origin) isHeld() bool {
	return slices.ContainsFunc(openDescriptors(), func(path string) bool {
		end := o.endAt(path)
		return end&readingEnd != 0 || end != 0 && isNamedLink(string(o.Link))
	})
}

// settlePipes decides, for each of this run's pipes, whether a spool in its directory goes on in it.
func (s *shipper) settlePipes(dir string, resumes map[identity]bool) {
	spools, _ := findSpools(dir, nil) // a failure shows again when they are read
	for _, p := range s.pipes {
		id, ok := p.identity()
		if !ok {
			continue
		}
		var last *spool
		for _, found := range spools {
			if found.origin.identity == id && found.isOfThisBoot() {
				last = found
			}
		}
		resumes[id] = false
		if last != nil {
			f, err := p.file()
			resumes[id] = err == nil && last.goesOnIn(f)
		}
	}
}

// pipeIdentity returns what an input is, if it is one whose bytes can be read only once.
func pipeIdentity(info fs.FileInfo, err error) (_ identity, ok bool) {
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return identity{}, false
	}
	return identityOf(info), true
}

// bootID names this start of the machine. It is empty on a system that does not say.
func bootID() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
