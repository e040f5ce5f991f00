package ship

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"time"
	"unicode/utf8"
)

// A supervisor may keep a pipe while ship restarts, and restart its writer too. The wrong bytes would unpack to lines
// that nobody wrote. So unless the writers are the same (samewriter.go), no run continues another's packed stream.
// It sends what the spool unpacks to, and reads on only if a new text begins.

var errCannotResume = errors.New("an earlier run ended inside its compressed or packed stream, which cannot be resumed: start its writer again, on a new pipe")

// minLineBytes is more plain text than compressed data spells by chance.
const minLineBytes = 16

// head returns the first bytes of a spool's stream, if it still has them.
func (s *spool) head() []byte {
	stored, err := s.replay(0)
	if err != nil {
		return nil // It shows again when the spool is read.
	}
	head, _ := io.ReadAll(io.LimitReader(stored, magicBytes))
	return head
}

func (s *spool) isPacked() bool { return s.start.Packed || s.start.Offset == 0 && isPacked(s.head()) }

// leavePacked ends the text of an earlier run's packed spool, which has been read up to a fault, and fails unless the pipe goes on with another.
// The spool then stays, and the pipe keeps its bytes, so that no later run takes them for lines.
func (p *pipe) leavePacked(from *source, st *stream, fault error) error {
	if isStorageError(fault) {
		return fault
	}
	old := st.spool
	isArchive := isTar(old.head())
	p.send(chunk{stream: st, ending: interrupted})
	cutShort := !errors.Is(fault, io.EOF) || old.wasDropped()
	// The rest of a file in an archive is plain text too.
	isNew := func(start []byte) bool {
		return isPacked(start) || beginsText(start, cutShort) && (!isArchive || !cutShort)
	}
	start, err := from.preview(isNew)
	switch {
	case err == nil && !isNew(start):
		return errCannotResume
	case err != nil && !errors.Is(err, io.EOF):
		return err
	}
	p.end(from, st, complete)
	if cutShort && err != nil {
		return errCannotResume
	} else if cutShort {
		p.config.Notice("a piped stream that an earlier run was reading is unfinished: reading the new text that follows it")
	}
	return err
}

// beginsText tells plain text from the middle of a packed stream. If that is likely, it takes a whole line to show.
func beginsText(start []byte, needsLine bool) bool {
	lines := start[:bytes.LastIndexByte(start, '\n')+1]
	return (!needsLine || len(lines) >= minLineBytes || len(start) >= magicBytes) && utf8.Valid(lines) && !bytes.ContainsFunc(start, isControl)
}

func isControl(r rune) bool { return r < ' ' && !strings.ContainsRune("\t\n\r\x1b", r) }

// preview returns the first bytes that a pipe or a socket holds, and leaves them there. It waits a little for them to be enough.
func (s *source) preview(enough func([]byte) bool) ([]byte, error) {
	f := s.from.(*os.File)
	for polls := 0; s.stopped.Load() == nil; {
		if ready, err := s.wait(pollMillis); err != nil {
			return nil, err
		} else if !ready {
			continue
		}
		held := make([]byte, pipeChunkBytes)
		n, err := lookInto(f, held)
		held = held[:n]
		polls++
		switch {
		case err == nil && len(held) == 0:
			return nil, io.EOF
		case err != nil, enough(held), len(held) >= magicBytes, polls*pollMillis > int(quietAfter.Milliseconds()):
			return held, err
		}
		time.Sleep(pollMillis * time.Millisecond)
	}
	return nil, errStopped
}
