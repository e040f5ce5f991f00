package ship

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"unicode/utf8"
)

// A supervisor keeps a pipe while its writer and ship both restart. What the next run takes for the
// rest of a packed stream is then another text, and shows as such when it cannot be unpacked.

// successorDir is where a spool's successor is built, so that no run finds half of it.
const successorDir = "next-spool"

// isFaultInText reports whether an error that ended a stream is neither its end, a stop, nor a failure of the system.
func isFaultInText(err error) bool {
	return !errors.Is(err, io.EOF) && !errors.Is(err, errStopped) && !isStorageError(err)
}

// successor returns a new spool with the bytes that this run has added, if they are few and begin a text of their own. Otherwise it is nil.
func (s *spool) successor() (*spool, error) {
	if s.dropped || s.end-s.resumedAt > partBytes {
		return nil, nil
	}
	added, err := s.stored(s.resumedAt)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(added)
	if err != nil || !beginsText(data[:min(len(data), magicBytes)]) {
		return nil, err
	}
	stateDir := filepath.Dir(s.dir)
	draft, next := &spool{dir: filepath.Join(stateDir, successorDir), origin: s.origin}, newSpool(stateDir, s.origin)
	err = os.RemoveAll(draft.dir)
	if err == nil {
		err = draft.makeRoom()
	}
	if err == nil {
		_, err = draft.part.Write(data)
		draft.close()
	}
	if err == nil {
		err = os.Rename(draft.dir, next.dir)
	}
	if err != nil {
		return nil, err
	}
	next.made, next.marked = true, s.marked
	return next, nil
}

// beginsText tells the start of a text, packed or not, from the middle of a compressed one.
func beginsText(start []byte) bool {
	for cut := 0; cut < utf8.UTFMax && cut < len(start); cut++ { // It may end inside a character.
		if utf8.Valid(start[:len(start)-cut]) {
			return true
		}
	}
	return isPacked(start)
}
