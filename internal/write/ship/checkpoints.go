package ship

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"time"
)

const (
	// recentLines is how many of the last lines each keep a checkpoint. A log is synced
	// once that many have been read, so a loss of power cuts it among them.
	recentLines = 512
	// A file that has not been written for restsAfter is on disk, and keeps fewer.
	restsAfter   = 10 * time.Minute
	restingLines = 8
)

// checkpoint is a place in a text, with a checksum of every byte before it.
type checkpoint struct {
	offset int64
	sum    uint64 // CRC-32C and CRC-32, which unlike most hashes can go on from their result
}

// after returns the checkpoint that follows more of the text.
func (m checkpoint) after(data []byte) checkpoint {
	high, low := crc32.Update(uint32(m.sum>>32), castagnoli, data), crc32.Update(uint32(m.sum), crc32.IEEETable, data)
	return checkpoint{m.offset + int64(len(data)), uint64(high)<<32 | uint64(low)}
}

// checkpoints are places at which reading could go on, in order. The last is the
// cursor's own. The others show how much of a shorter or changed text was sent.
type checkpoints []checkpoint

func (m checkpoints) last() checkpoint {
	if len(m) == 0 {
		return checkpoint{}
	}
	return m[len(m)-1]
}

// add marks the end of some more text and, if byLine is set, of each line in it.
// It returns how many checkpoints it made.
func (m *checkpoints) add(data []byte, byLine bool) (made int) {
	for at := m.last(); len(data) > 0; made++ {
		n := len(data)
		if i := bytes.IndexByte(data, '\n'); i >= 0 && byLine {
			n = i + 1
		}
		at, data = at.after(data[:n]), data[n:]
		*m = append(*m, at)
		if len(*m) >= 3*recentLines {
			m.thin(recentLines)
		}
	}
	return made
}

// thin keeps the checkpoints around the last lines. Of the others it keeps fewer the
// farther they are from both ends: under a hundred for a gigabyte.
func (m *checkpoints) thin(lines int) {
	all, end := *m, m.last().offset
	kept := all[:0]
	for i, at := range all {
		if i >= len(all)-1-lines || 2*(at.offset-kept.last().offset) >= min(at.offset, end-at.offset) {
			kept = append(kept, at)
		}
	}
	*m = kept
}

func (m checkpoints) MarshalText() ([]byte, error) {
	var data []byte
	previous := int64(0)
	for _, at := range m {
		data = binary.BigEndian.AppendUint64(binary.AppendUvarint(data, uint64(at.offset-previous)), at.sum)
		previous = at.offset
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

func (m *checkpoints) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	for *m = nil; err == nil && len(data) > 0; {
		step, n := binary.Uvarint(data)
		if n <= 0 || len(data) < n+8 || step == 0 || step > uint64(math.MaxInt64-m.last().offset) {
			return errors.New("a mark is impossible")
		}
		*m, data = append(*m, checkpoint{m.last().offset + int64(step), binary.BigEndian.Uint64(data[n:])}), data[n+8:]
	}
	return err
}
