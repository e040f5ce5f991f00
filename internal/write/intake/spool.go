package intake

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"time"

	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

// rsyslog heeds no reply while its socket is full, and after 90 s of that it sends its messages again. A low rate would take longer
// to make room. So a RELP connection that waits for its rate is read ahead now and then, into a file, since it must hold no memory.
// Nothing there has been acknowledged, so the file needs no sync and no name.
// Nor has it been masked, so it is encrypted, with a key that is only in memory.

const (
	// A connection is read ahead for spoolFor, in its first wait after spoolEvery. With replyWithin, that is well under 90 s.
	spoolEvery, spoolFor = 20 * time.Second, time.Second
	// spoolBytes bounds one connection's file, and allSpoolBytes those of a gateway. One token gets three quarters.
	spoolBytes, allSpoolBytes = 128 << 20, 1 << 30
	spoolPieceBytes           = 16 << 10
)

// spool is a queue of the bytes that have been read ahead from one connection.
type spool struct {
	dir   string
	space func(dir string) (vfs.Space, error)
	all   *byteBudget
	token string

	file             *os.File // nil while it would be empty
	start, end       int64    // of the unread bytes. All up to end are counted in the budget.
	encrypt, decrypt cipher.Stream
	// unwritten follows those bytes. The disk or the budget had no room for it.
	unwritten []byte
}

func (s *spool) isEmpty() bool { return s.file == nil && len(s.unwritten) == 0 }

// fill adds what read gives, until that fails or there is no more room.
func (s *spool) fill(read func([]byte) (int, error)) error {
	if s.start > s.end-s.start {
		if err := s.compact(); err != nil {
			return err
		}
	}
	piece := make([]byte, spoolPieceBytes)
	for s.flush() {
		n, err := read(piece)
		s.unwritten = piece[:n]
		if err != nil {
			s.flush()
			return err
		}
	}
	return nil
}

// flush reports whether it could move all that is unwritten to the file.
func (s *spool) flush() bool {
	size := len(s.unwritten)
	if size == 0 {
		s.unwritten = nil
		return true
	}
	if s.file != nil && s.encrypt == nil || s.end+int64(size) > spoolBytes || !s.diskCanSpare(size) || !s.all.take(s.token, size, allSpoolBytes/4*3, allSpoolBytes) {
		return false
	}
	if s.write() != nil {
		s.all.give(s.token, size)
		s.encrypt = nil // It has gone past the file's end, so this file takes no more.
		if s.start == s.end {
			s.close()
		}
		return false
	}
	s.end, s.unwritten = s.end+int64(size), nil
	return true
}

// diskCanSpare allows for nodes that share the disk.
func (s *spool) diskCanSpare(size int) bool {
	space, err := s.space(cmp.Or(s.dir, os.TempDir()))
	return err == nil && store.CanSpare(space, int64(size))
}

func (s *spool) write() error {
	if s.file == nil {
		file, err := os.CreateTemp(s.dir, "spool")
		if err != nil {
			return err
		}
		s.file = file
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
		var key, counter [aes.BlockSize]byte
		rand.Read(key[:])
		block, _ := aes.NewCipher(key[:]) // The key has a right size.
		s.encrypt, s.decrypt = cipher.NewCTR(block, counter[:]), cipher.NewCTR(block, counter[:])
	}
	encrypted := make([]byte, len(s.unwritten))
	s.encrypt.XORKeyStream(encrypted, s.unwritten)
	_, err := s.file.WriteAt(encrypted, s.end)
	return err
}

// compact moves the unread bytes to the start of the file.
func (s *spool) compact() error {
	unread := s.end - s.start
	_, err := io.Copy(io.NewOffsetWriter(s.file, 0), io.NewSectionReader(s.file, s.start, unread))
	if err != nil {
		return err
	}
	s.all.give(s.token, int(s.start))
	s.start, s.end = 0, unread
	return s.file.Truncate(unread)
}

func (s *spool) Read(p []byte) (int, error) {
	if s.file == nil {
		n := copy(p, s.unwritten)
		s.unwritten = s.unwritten[n:]
		return n, nil
	}
	n, err := s.file.ReadAt(p[:min(int64(len(p)), s.end-s.start)], s.start)
	s.decrypt.XORKeyStream(p[:n], p[:n])
	s.start += int64(n)
	if s.start == s.end {
		s.close()
	}
	return n, err
}

// close gives up the file.
func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
		s.all.give(s.token, int(s.end))
		s.file, s.start, s.end = nil, 0, 0
	}
}

// makeRoom empties the socket of a RELP sender that is about to wait for its rate, if that is due.
func (c *session) makeRoom() error {
	if !c.linger.awaitsReplies || time.Since(c.spooled) < spoolEvery || c.stopping.Err() != nil || !c.isOverRate() {
		return nil
	}
	c.spooled = time.Now()
	_ = c.conn.SetReadDeadline(c.spooled.Add(spoolFor)) // a broken connection shows in Read
	err := c.spool.fill(c.conn.Read)
	if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, io.EOF) { // The next read meets the end again.
		return nil
	}
	return err
}
