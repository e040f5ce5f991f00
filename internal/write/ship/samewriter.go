package ship

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"
)

// A run goes on with another's compressed stream if every process that could write to the pipe as the stream began
// still can, and the next bytes could start no other text. The restart has then changed nothing for the writer.
// A later stream in the same spool may come from a process that was never noted, so only a spool's first goes on.

// beginsCompressed reports whether a pipe's next bytes start a compressed stream. A socket does not show its writers.
func beginsCompressed(pipe *os.File) bool {
	if info, err := pipe.Stat(); err != nil || info.Mode()&fs.ModeNamedPipe == 0 {
		return false
	}
	start, _ := peek(pipe, minCompressedBytes) // After a failure, the stream cannot be resumed.
	return decompressor(start) != nil
}

// writers names the visible processes, apart from this one, that can write to the pipe.
func (o origin) writers() (all []string) {
	own := fmt.Sprint("/proc/", os.Getpid())
	for _, path := range openDescriptors() {
		if dir := filepath.Dir(filepath.Dir(path)); dir != own && o.endAt(path)&writingEnd != 0 {
			if name, ok := processName(dir); ok {
				all = append(all, name)
			}
		}
	}
	return slices.Compact(all)
}

// processName returns a process's ID and its time of start, which tells it from a later one with that ID.
func processName(dir string) (_ string, ok bool) {
	const startField = 19                              // of those after the command's name
	stat, _ := os.ReadFile(filepath.Join(dir, "stat")) // It may have ended since.
	fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
	if len(fields) <= startField {
		return "", false
	}
	return filepath.Base(dir) + "@" + fields[startField], true
}

// restIn returns the source, if that may go on with an earlier run's packed spool, or else nil.
func (s *spool) restIn(from *source) *source {
	// A text that was read when it was too short to show its format may have another now.
	isMisread := s.start.Offset > 0 && s.start.Offset < magicBytes
	if len(s.origin.Writers) == 0 || isMisread || !missing(filename(s.text().dir)) {
		return nil
	}
	present := s.origin.writers()
	if slices.ContainsFunc(s.origin.Writers, func(name string) bool { return !slices.Contains(present, name) }) || s.hasLaterStream() {
		return nil
	}
	from.awaitsRest = true
	return from
}

// hasLaterStream reports whether a second stream of the first one's format may begin in the spool.
func (s *spool) hasLaterStream() bool {
	head := s.head()
	stored, err := s.replay(0)
	if err != nil || len(head) == 0 {
		return true
	}
	first := head[0]
	if hasMagic(head, skippableFrame) {
		first = zstdMagic[0]
	}
	raw := bufio.NewReader(stored)
	for {
		_, _ = raw.Discard(1) // A failure shows again in the next read.
		_, err := raw.ReadSlice(first)
		for errors.Is(err, bufio.ErrBufferFull) {
			_, err = raw.ReadSlice(first)
		}
		if err != nil || raw.UnreadByte() != nil {
			return !errors.Is(err, io.EOF)
		}
		if start, _ := raw.Peek(headerBytes); isSoundHeader(start) {
			return true
		}
	}
}

// headerBytes is the length of gzip's header, and of bzip2's.
const headerBytes = 10

// isSoundHeader looks beyond a short magic, which compressed data often spells by chance.
func isSoundHeader(start []byte) bool {
	switch {
	case len(start) < headerBytes:
		return false
	case start[0] == gzipMagic[0]:
		const deflate, lastSystem, unknownSystem = "\x08", 19, 255
		flags, effort, system := start[3], start[8], start[9]
		return hasMagic(start, gzipMagic+deflate) && flags < 0x20 && effort&^6 == 0 && (system <= lastSystem || system == unknownSystem)
	case start[0] == zstdMagic[0]:
		const unusedBits = 0x18
		return hasMagic(start, zstdMagic) && start[len(zstdMagic)]&unusedBits == 0
	}
	return decompressor(start) != nil
}

// holdsRest waits for a pipe's next bytes, and reports whether they are neither text nor the start of a packed format.
func (s *source) holdsRest() bool {
	start, err := s.preview(func([]byte) bool { return false })
	return err == nil && !isPacked(start) && !utf8.Valid(start) && bytes.ContainsFunc(start, isControl)
}
