package ship

import (
	"bufio"
	"bytes"
	"io"

	"github.com/klauspost/compress/flate"
)

// restart is a place from which packed text can be read without the bytes before it. Earlier releases noted these, and trimmed their spools to them.
type restart struct {
	Raw  int64 `json:"raw"`  // in the stream
	Text int64 `json:"text"` // in what it unpacks to
	// Mark is the byte-order mark of UTF-16 or UTF-32. A restart without one is at the end of a block of gzip.
	Mark []byte `json:"mark,omitempty"`
	// Bits counts those of the byte at Raw that have been used, and Final says that the block was its member's last.
	Bits  uint8 `json:"bits,omitempty"`
	Final bool  `json:"final,omitempty"`
	// Window is the last text, to which the next blocks may refer.
	Window []byte `json:"window,omitempty"`
}

const gzipTrailerBytes = 8

// unpack returns the text from the restart on, given the stream from there.
func (r *restart) unpack(raw io.Reader) (unpacked, error) {
	if len(r.Mark) > 0 {
		return unpack(io.MultiReader(bytes.NewReader(r.Mark), raw), false, 0)
	}
	from := bufio.NewReader(raw)
	member := flate.NewReaderOpts(from, flate.WithResumeFrom(flate.InflateCheckpoint{BitOffset: r.Bits, Final: r.Final, Window: r.Window}))
	return unpacked{Reader: io.MultiReader(member, &gzipMembers{from: from, skip: gzipTrailerBytes})}, nil
}
