package ship

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	spoolPrefix = "spool-"
	originFile  = "origin"
	originKind  = "pipe 1"
	// partBytes is the size at which a spool starts its next file, so that the last can be deleted.
	partBytes = 1 << 20
	// spareBytes is what a spool leaves free on its disk, so that the next run can save its state.
	spareBytes = 256 << 10
)

// spool is a directory with the bytes that have been taken from a pipe, until
// their lines are in the outbox. The kernel moves them there, so whenever ship
// dies, each byte is in the pipe or in the spool. Each file is named after the
// place of its first byte in the stream.
type spool struct {
	dir    string
	origin origin
	// start is how far an earlier run had come.
	start spooled
	// awaited says that it is its pipe's last, and that this run does not read that pipe.
	awaited bool

	// The rest belongs to the goroutine that reads the pipe. A commit takes mu to drop a packed stream.
	mu             sync.Mutex
	part           *os.File
	landing        *landing
	overflow       *overflow
	partStart, end int64
	made, dropped  bool
	resized        bool      // its named pipe has its changedCapacity
	probeAt        int64     // where isTooLarge next looks for a quota
	written        time.Time // when an earlier run last added to it
}

// origin is what another run must know to read a spool as the run that made it would have.
type origin struct {
	identity          // of the pipe
	Boot     string   `json:"boot"` // a pipe's number means nothing once the machine has restarted
	Name     filename `json:"name"`
	Settings settings `json:"settings"`
	// To is nil if an earlier release made the spool.
	To *destination `json:"destination,omitempty"`
	// Link is what /proc shows for the pipe, and Foreign says that it is another user's, whose processes /proc hides.
	Link    filename `json:"link,omitempty"`
	Foreign bool     `json:"foreign,omitempty"`
	// Capacity is what a named pipe's was before it was resized.
	Capacity int `json:"capacity,omitempty"`
	// Writers are the processes that could write to the pipe as a compressed stream began.
	Writers []string `json:"writers,omitempty"`
}

func newSpool(stateDir string, from origin) *spool {
	return &spool{dir: filepath.Join(stateDir, fmt.Sprint(spoolPrefix, time.Now().UnixNano(), "-", from.Inode)), origin: from}
}

func (s *spool) name() string { return filepath.Base(s.dir) }

func (s *spool) saveOrigin() error {
	return saveSealed(filepath.Join(s.dir, originFile), originKind, s.origin)
}

// redirect gives a spool the destination of the run that goes on with its pipe. Like a file's, its unread text follows the command.
func (s *spool) redirect(to destination) error {
	if s.origin.To != nil && *s.origin.To == to {
		return nil
	}
	s.origin.To = &to
	return s.saveOrigin()
}

// findSpools returns those that earlier runs have left, the oldest first.
func findSpools(dir string, progress map[string]spooled) (found []*spool, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if !entry.IsDir() || !strings.HasPrefix(entry.Name(), spoolPrefix) {
			continue
		}
		s := &spool{dir: filepath.Join(dir, entry.Name()), start: progress[entry.Name()], made: true}
		data, _ := os.ReadFile(filepath.Join(s.dir, originFile)) // a loss of power may have taken it, and the lines still count
		if body, ok := unseal(originKind, data); !ok || json.Unmarshal(body, &s.origin) != nil {
			s.origin = origin{Name: "-", Settings: settings{Join: true}}
		}
		found = append(found, s)
	}
	return found, err
}

// parts returns where each of the spool's files starts, in order.
func (s *spool) parts() (starts []int64, _ error) {
	entries, err := os.ReadDir(s.dir)
	for _, entry := range entries {
		if start, err := strconv.ParseInt(entry.Name(), 10, 64); err == nil {
			starts = append(starts, start)
		}
	}
	return starts, err
}

func (s *spool) partPath(start int64) string {
	return filepath.Join(s.dir, fmt.Sprintf("%020d", start))
}

// replay returns the bytes that an earlier run has left, from a place in the stream.
func (s *spool) replay(from int64) (io.Reader, error) {
	stored, err := s.stored(from)
	if err != nil {
		return nil, err
	}
	last, err := s.rescue()
	return io.MultiReader(stored, last), err
}

// stored returns what the spool's files have from a place in the stream up to any gap, which becomes its end.
func (s *spool) stored(from int64) (io.Reader, error) {
	starts, err := s.parts()
	var rest []io.Reader
	s.end = from
	for _, start := range starts {
		info, err := os.Stat(s.partPath(start))
		if err != nil {
			return nil, err
		}
		s.written = info.ModTime()
		if end := start + info.Size(); start <= s.end && end > s.end {
			rest, s.end = append(rest, &partReader{path: s.partPath(start), at: max(from-start, 0)}), end
		}
	}
	return io.MultiReader(rest...), err
}

// partReader reads a file, and keeps it open for no longer than a read.
type partReader struct {
	path string
	at   int64
}

func (r *partReader) Read(p []byte) (int, error) {
	f, err := os.Open(r.path)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	n, err := f.ReadAt(p, r.at)
	r.at += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

// take reads a pipe that is ready, by way of the spool.
func (s *spool) take(from *os.File, p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dropped {
		return from.Read(p)
	}
	s.resize(from)
	if !s.made && beginsCompressed(from) {
		s.origin.Writers = s.origin.writers()
	}
	if err := s.makeRoom(); err != nil {
		return 0, err
	}
	at := s.end - s.partStart
	n, err := splice(from, s.part, at, len(p))
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		n, err = s.land(from, p)
	case n > 0:
		n, err = s.part.ReadAt(p[:n], at)
	}
	s.end += int64(n)
	return n, err
}

// isTooLarge reports whether a spool that is kept whole takes room that requests need.
func (s *spool) isTooLarge() bool {
	if freeBytes(s.dir) < s.end+2*requestBytes {
		return true
	}
	if s.end < s.probeAt {
		return false
	}
	s.probeAt = s.end + partBytes
	return !canTake(s.dir, 2*requestBytes+partBytes)
}

// canTake tries to take some room, and gives it back. Nothing else shows a quota.
func canTake(dir string, size int64) bool {
	f, err := os.CreateTemp(dir, "probe")
	if err == nil {
		defer f.Close()
		err = errors.Join(os.Remove(f.Name()), allocate(f, size))
	}
	return !isDiskFull(err)
}

func (s *spool) makeRoom() (err error) {
	if s.made && freeBytes(s.dir) < min(s.end, spareBytes) {
		return &fs.PathError{Op: "write", Path: s.dir, Err: syscall.ENOSPC}
	}
	if !s.made {
		err := os.Mkdir(s.dir, 0o700)
		if err == nil {
			err = s.saveOrigin()
		}
		if err != nil {
			return err
		}
		s.made = true
	}
	if s.part == nil || s.end-s.partStart >= partBytes {
		s.closePart()
		s.partStart = s.end
		s.part, err = os.OpenFile(s.partPath(s.end), os.O_RDWR|os.O_CREATE, 0o600)
	}
	return err
}

func (s *spool) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closePart()
	if s.overflow != nil {
		s.overflow.close()
	}
}

func (s *spool) closePart() {
	if s.part != nil {
		s.part.Close()
		s.part = nil
	}
	if s.landing != nil {
		s.landing.close()
		s.landing = nil
	}
}

// trim deletes the files that end before a place. A failure only leaves them for later.
func (s *spool) trim(before int64) {
	starts, _ := s.parts()
	for ; len(starts) > 1 && starts[1] <= before; starts = starts[1:] {
		_ = os.Remove(s.partPath(starts[0]))
	}
}

// freeBytes returns the room on a directory's disk, and assumes plenty if that is not known.
func freeBytes(dir string) int64 {
	var stat syscall.Statfs_t
	if syscall.Statfs(dir, &stat) != nil || stat.Blocks == 0 {
		return math.MaxInt64
	}
	size := int64(stat.Bsize) //nolint:unconvert // the types differ between systems
	return usableBytes(int64(stat.Bavail)*size, int64(stat.Bfree)*size, os.Geteuid() == 0)
}

// usableBytes takes the room that anybody may use, and all that is free. Root may use that too, but for what ext4 keeps for itself.
func usableBytes(available, free int64, root bool) int64 {
	const keptByExt4 = 16 << 20
	if root {
		return max(available, free-keptByExt4)
	}
	return available
}
