package ship

import (
	"bytes"
	"math/bits"
	"slices"
	"time"
)

const (
	// shredPatience is how long after its last pass a shredded file is expected to be deleted.
	shredPatience = time.Minute
	// minNoiseControls is how many of the 32 control characters make a head noise. Random bytes have about 28.
	minNoiseControls = 18
)

// beingShredded puts off a generation that is being overwritten, as by logrotate's "shred" before it deletes it.
// Nothing is skipped for its looks alone: a file that is still there once it has rested is read like any other.
func (t *tracker) beingShredded(a *openedFile) verdict {
	wasRotated := func(c *cursor) bool { return c.Replaced && c.Rotated && a.hasInodeOf(c) }
	if a.original() || a.file.packed || unitOf(t.encoding) > 1 || time.Since(a.info.ModTime()).Abs() > shredPatience ||
		!isShredded(a.head) || a.owner == "" && !slices.ContainsFunc(t.idle, wasRotated) {
		return pass
	}
	if i := slices.IndexFunc(t.idle, wasRotated); i >= 0 && t.scanned && t.idle[i].Offset == t.idle[i].End && t.idle[i].Lost.IsZero() {
		t.idle[i].Lost = time.Now() // It was followed to its end, so there is no loss to report.
	}
	if !t.follow && a.wanted() {
		t.report.notice("%s looks as if it is being shredded, and waits for the next run", a.path)
	}
	return revisit
}

// isShredded reports whether a file's head is random, or repeats three bytes as the passes with a pattern do.
func isShredded(head []byte) bool {
	var controls uint32
	for _, c := range head {
		if c < ' ' {
			controls |= 1 << c
		}
	}
	// Some passes flip the first bit. Zeros may be a gap before text, and a newline makes lines.
	return len(head) == headBytes &&
		(bits.OnesCount32(controls) >= minNoiseControls || controls&(1|1<<'\n') == 0 && bytes.Equal(head[4:], head[1:headBytes-3]))
}
