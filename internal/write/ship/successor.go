package ship

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"
)

// A supervisor keeps a pipe while its writer and ship both restart. What the next run takes for the
// rest of a packed stream is then another text, and shows as such when it cannot be unpacked.

// successorDir is where a spool's successor is built, so that no run finds half of it.
const successorDir = "next-spool"

const (
	// givenBytes is how much of a resumed stream's text is kept, to tell whether a successor would repeat it.
	givenBytes = 2 * partBytes
	// sampleBytes is how much of a successor's text is looked for in that, if it is packed.
	sampleBytes = 4 << 10
	// minPlainBytes in all, and minLineBytes for each line, tell plain text from UTF-16 with no ASCII in it.
	minPlainBytes, minLineBytes = 16, 4
)

var errNewText = errors.New("it goes on as another text than the one that an earlier run was reading")

// isFaultInText reports whether an error that ended a stream is neither its end, a stop, nor a failure of the system.
func isFaultInText(err error) bool {
	return !errors.Is(err, io.EOF) && !errors.Is(err, errStopped) && !isStorageError(err)
}

// successor returns a new spool with the bytes that this run has added, if they are few and begin a text of their own
// that the old stream has not given. Otherwise it is nil.
func (s *spool) successor(fault error, given []byte, isArchive bool) (*spool, error) {
	if s.dropped || s.end-s.resumedAt > partBytes {
		return nil, nil
	}
	added, err := s.stored(s.resumedAt)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(added)
	// If the old stream has refused the bytes, it has not given them, although its own text may be the same.
	cutShort := errors.Is(fault, io.ErrUnexpectedEOF)
	if errors.Is(fault, errNewText) || !isPacked(data) && !cutShort {
		given = nil
	}
	if err != nil || !beginsText(data[:min(len(data), magicBytes)]) || wasUnpacked(data, given, isArchive || cutShort) {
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

// wasUnpacked reports whether added bytes did go on with the old stream, so that its fault came later.
func wasUnpacked(added, given []byte, zerosAreOld bool) bool {
	if isPacked(added) {
		sample := sampleOf(added)
		return len(sample) > 0 && bytes.Contains(given, sample)
	}
	// An archive's files, and blocks that are stored uncompressed, are passed on as they are, and have zeros between them.
	return bytes.Contains(given, added) || zerosAreOld && bytes.IndexByte(added, 0) >= 0
}

// sampleOf returns the first text in packed bytes.
func sampleOf(packed []byte) []byte {
	text, err := unpack(bytes.NewReader(packed), false, 0)
	if err != nil {
		return nil
	}
	sample, _ := io.ReadAll(io.LimitReader(text, sampleBytes)) // they may be cut short
	return sample
}

// unlessNewText fails a resumed stream of UTF-16 or UTF-32 if this run's first bytes are something else. Its decoder would take anything.
// In any other stream it notes the doubt.
func unlessNewText(from *source, passed *restarts) io.Reader {
	sticky := &stickyReader{from: from}
	return readerFunc(func(p []byte) (int, error) {
		first := from.resumed && !from.used
		n, err := sticky.Read(p)
		if first && looksNew(p[:n]) {
			passed.doubted = from.spool
		}
		if !first || !passed.isWide {
			return n, err
		}
		// A wide newline has a zero byte, so to wait for one holds back no line.
		for err == nil && n < min(len(p), magicBytes) && !looksNew(p[:n]) && bytes.IndexByte(p[:n], 0) < 0 {
			var more int
			more, err = sticky.Read(p[n:])
			n += more
		}
		if looksNew(p[:n]) {
			return 0, errNewText
		} else if n > 0 {
			return n, nil // an error shows again at the next read
		}
		return 0, err
	})
}

// readOld reads a stream of gzip, and fails where a run's first bytes look new and cannot be its own.
// They would pass for coded data at first, and unpack to pieces of old lines.
func (z *gzipText) readOld(raw io.Reader, p []byte) (int, error) {
	if kept := z.restarts.doubted; kept != nil && kept.resumedAt > z.at.Raw {
		p = p[:min(int64(len(p)), kept.resumedAt-z.at.Raw)]
	}
	n, err := raw.Read(p)
	// A block that gzip has stored uncompressed may hold anything. Its header's second and third bits are 0.
	if kept := z.restarts.doubted; kept != nil && kept.resumedAt == z.at.Raw && z.member != nil && !z.ended && (kept.hasBit(z.block+1) || kept.hasBit(z.block+2)) {
		return 0, errNewText
	}
	return n, err
}

// hasBit reports whether a bit of the stream is known to be set. Each byte's lowest comes first.
func (s *spool) hasBit(place int64) bool {
	starts, _ := s.parts() // a failure leaves it unknown
	for _, start := range slices.Backward(starts) {
		if start <= place/8 {
			var b [1]byte
			_, _ = (&partReader{path: s.partPath(start), at: place/8 - start}).Read(b[:])
			return b[0]>>(place%8)&1 == 1
		}
	}
	return false
}

// looksNew reports whether bytes start as a writer's text does, and as the middle of a wide or coded one does not.
func looksNew(start []byte) bool {
	if hasMagic(start, "\x1f") { // Two bytes of magic could be a character, so gzip's method and flags must follow.
		return hasMagic(start, "\x1f\x8b\x08") && len(start) > 3 && start[3] < 0x20
	}
	return decompressor(start) != nil || isTar(start) || isPlainLines(start)
}

// isPlainLines reports whether bytes are UTF-8 with a newline, and lack the control bytes that most characters have in UTF-16.
func isPlainLines(start []byte) bool {
	lines := start[:bytes.LastIndexByte(start, '\n')+1]
	return len(lines) >= max(minPlainBytes, minLineBytes*bytes.Count(lines, []byte("\n"))) && utf8.Valid(lines) &&
		!bytes.ContainsFunc(start, func(r rune) bool { return r < ' ' && !strings.ContainsRune("\t\n\r\x1b", r) })
}
