package ship

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// A packed stream can only be read from its start, so its spool is kept whole. Once that is too large, the text that the
// stream unpacks to is spooled instead, which shrinks with each commit. The packed bytes go when no line needs them any more.

const (
	maxPackedBytes = 256 << 20
	// droppedFile marks a spool whose packed bytes have gone, and textDir holds its text.
	droppedFile, textDir = "dropped", "text"
)

// overflow is the spool of a packed stream's text, from a place in that.
type overflow struct {
	*spool
	from int64
}

func (s *spool) text() *spool { return &spool{dir: filepath.Join(s.dir, textDir), made: true} }

// keepUnpacked takes the text at a place in a packed stream, before it is passed on.
func (p *pipe) keepUnpacked(kept *spool, text []byte, place int64) error {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if kept.overflow == nil {
		if !p.isOverflowing(kept) {
			return nil
		}
		rest := kept.text()
		if err := os.Mkdir(rest.dir, 0o700); err != nil {
			return err
		}
		rest.end, kept.overflow = place, &overflow{rest, place}
	}
	return kept.overflow.append(text)
}

// releasePacked deletes what only the text before a place needs. A failure only leaves it for later.
func (s *spool) releasePacked(before int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.overflow == nil || before < s.overflow.from {
		return
	}
	if !s.dropped {
		_ = s.drop()
	}
	s.overflow.trim(before)
}

func (p *pipe) isOverflowing(kept *spool) bool {
	if kept.isTooLarge() || p.config.short {
		p.config.Notice("the disk has no room to keep a piped stream that is packed, so a kill would lose the part that is being unpacked")
		return true
	}
	return kept.end >= cmp.Or(p.config.packedBytes, maxPackedBytes)
}

func (s *spool) append(data []byte) error {
	if err := s.makeRoom(); err != nil {
		return err
	}
	n, err := s.part.WriteAt(data, s.end-s.partStart)
	s.end += int64(n)
	return err
}

// drop stops keeping the stream, but for the bytes that show it to be packed. They are cut first, so that a crash leaves no more to replay.
func (s *spool) drop() error {
	if err := os.WriteFile(filepath.Join(s.dir, droppedFile), nil, 0o600); err != nil {
		return err
	}
	s.closePart()
	s.dropped = true
	starts, err := s.parts()
	for _, start := range starts {
		if start == 0 {
			err = errors.Join(err, os.Truncate(s.partPath(0), min(s.end, magicBytes)))
		} else if failure := os.Remove(s.partPath(start)); !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
	}
	return err
}

func (s *spool) wasDropped() bool { return !missing(filename(filepath.Join(s.dir, droppedFile))) }
