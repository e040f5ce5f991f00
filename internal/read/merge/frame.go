package merge

import (
	"encoding/binary"
	"errors"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A frame's data is a run of lines. The merge reads the keys, and hands the
// bodies on untouched.
//
//	0     36                       40
//	| key | body size, big-endian | body |
const headerBytes = line.KeySize + 4

// ErrMalformed reports a frame that is cut short or out of order.
var ErrMalformed = errors.New("malformed frame of lines")

// Frame is a shard's reply to a Grant.
type Frame struct {
	Data []byte
	// Done means that no other line lies before the grant's End.
	Done bool
	// Watermark, unless Done, is a key up to which, itself included, the shard
	// has now given every line.
	Watermark line.Key
	// NextBytes is the size of a line that did not fit the credit, or 0.
	NextBytes int
	// HeldBack says that the shard left credit unused, since it expects its next line not to be needed.
	HeldBack bool
	// Buffer, if set, is the memory that Data lies in. The merge gives it to
	// scratch.Free once it has done with the lines.
	Buffer []byte
}

// BeginLine starts a line at the end of data. The caller appends the body,
// and then calls EndLine.
func BeginLine(data []byte, key line.Key) []byte {
	return append(key.AppendBytes(data), 0, 0, 0, 0)
}

// EndLine completes the line that begins at data[start] and ends with data.
func EndLine(data []byte, start int) {
	binary.BigEndian.PutUint32(data[start+line.KeySize:], uint32(len(data)-start-headerBytes))
}

// warm brings data into the processor's cache. Each line's size says where the next one starts,
// so a walk over cold lines waits for memory once a line. These loads all wait together.
//
//go:noinline
func warm(data []byte) (sum byte) {
	const cacheLineBytes = 64
	for i := 0; i < len(data); i += cacheLineBytes {
		sum += data[i]
	}
	return sum
}

// lineBytes returns the size of the first line of data, header included.
func lineBytes(data []byte) int {
	return headerBytes + int(binary.BigEndian.Uint32(data[line.KeySize:]))
}
