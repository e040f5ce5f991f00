package ship

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"time"
)

// A writer that flushes full buffers leaves its log in the middle of a line, so copying and truncating
// the log tears that line. But a buffer that is flushed between the two steps is lost, and a writer may
// die: the emptied log then starts with another line's text. So the parts are joined only on evidence.

const (
	// sequelBytes is how much of the next generation is searched for that evidence.
	sequelBytes = 64 << 10
	// zoneStep divides the error of a time that is read in the wrong zone.
	zoneStep = 15 * time.Minute
)

// mayBeTorn reports whether a file was made from its log by copying, so that the log may have kept its writer.
func (t *tracker) mayBeTorn(f *file) bool {
	live := t.liveFileOf(f)
	if live == nil || f.Piece > 0 || f.marked || unitOf(encodingOf(f.encoding, f.Head, f.marked)) > 1 {
		return false
	}
	if live.Born == 0 {
		w := t.watches.byPath[live.Path]
		return w != nil && w.Truncated
	}
	return min(f.Born, f.info.ModTime().UnixNano()) > live.Born
}

// goesOnIn reports whether the next generation starts with the very byte that followed a file's last.
func (t *tracker) goesOnIn(f, next *file) bool {
	if !t.mayBeTorn(f) {
		return false
	}
	if next.Head[0] == 0 { // A writer that does not append has kept its place, and the zeros show where that was.
		seam, _, err := next.span(f.position()+1, tailBytes)
		return err == nil && len(seam) > 1 && len(bytes.TrimLeft(seam, "\x00")) == 1
	}
	sequel, _, err := next.span(sequelBytes, sequelBytes)
	if err != nil {
		return false
	}
	rest, after, _ := bytes.Cut(sequel[:bytes.LastIndexByte(sequel, '\n')+1], []byte("\n"))
	later, _ := t.timesIn(after, 0, next.info.ModTime())
	return len(later) > 0 && t.wasBuffered(max(later[0].time, f.Time), f) && t.mayBeOneLine(f, rest)
}

// wasBuffered reports whether a line that came after a truncation, with some time, was made before the copy was.
// It was then in its writer's buffer all along, so that writer has neither died nor flushed in between.
func (t *tracker) wasBuffered(lineTime int64, copied *file) bool {
	grain := time.Millisecond
	if lineTime%int64(time.Second) == 0 {
		grain = time.Second
	}
	latest := time.Unix(0, lineTime).Add(grain)
	age := copied.copiedAfter().Sub(latest)
	misread := latest.UnixNano() < t.liveFileOf(copied).Born || age%zoneStep > zoneStep-time.Minute
	return age > 0 && !misread && (!copied.isRestamped() || copied.Born == 0)
}

// copiedAfter returns a time at which the copy that a file holds had not been finished, or only just.
// Logrotate gives an archive the time of the log's last write, but gzip's header has the second of the copy's.
func (f *file) copiedAfter() time.Time {
	var header [8]byte
	_, _ = f.handle.ReadAt(header[:], 0) // a failure leaves no magic
	if stamp := time.Unix(int64(binary.LittleEndian.Uint32(header[4:])), 0); hasMagic(header[:], "\x1f\x8b") && stamp.After(f.info.ModTime()) {
		return stamp
	}
	return f.info.ModTime()
}

// mayBeOneLine reports whether nothing in a file's unfinished line, or in a rest for it, shows that they are two.
func (t *tracker) mayBeOneLine(f *file, rest []byte) bool {
	held := tail(f.window, f.held)
	start := held[bytes.LastIndexByte(held, '\n')+1:]
	if bytes.HasPrefix(start, []byte(`{"`)) {
		return json.Valid(append(bytes.Clone(start), rest...))
	}
	first, _ := t.timesIn(start, 0, f.info.ModTime())
	second, _ := t.timesIn(rest, 0, f.info.ModTime())
	return len(first) == 0 || len(second) == 0
}
