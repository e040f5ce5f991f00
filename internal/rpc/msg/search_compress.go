package msg

import (
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// Neighbouring lines repeat their fields' names, and those of one stream most values too. One short line gains little.
const leastCompressedBytes, mostCompressedBytes = 1 << 10, 2 << 20

// Compress makes Data smaller, in its own memory, if it can.
func (m *Lines) Compress() {
	if len(m.Data) < leastCompressedBytes || len(m.Data) > mostCompressedBytes {
		return
	}
	buffer := scratch.Bytes(s2.MaxEncodedLen(len(m.Data)))
	defer scratch.Free(buffer)
	if block := s2.Encode(buffer, m.Data); len(block) < len(m.Data) {
		m.Data, m.Compressed = append(m.Data[:0], block...), true
	}
}

// CompressedBytes returns the size that Compress would give some lines.
func CompressedBytes(data []byte) int {
	lines := Lines{Data: append(scratch.Bytes(len(data))[:0], data...)}
	defer scratch.Free(lines.Data)
	lines.Compress()
	return len(lines.Data)
}

// Expand undoes Compress, in a message that was received.
func (m *Lines) Expand() error {
	if !m.Compressed {
		return nil
	}
	size, err := s2.DecodedLen(m.Data)
	if err != nil || size > mostCompressedBytes {
		return pb.ErrMalformed
	}
	buffer := scratch.Bytes(size)
	data, err := s2.Decode(slices.Clip(buffer), m.Data)
	if err != nil {
		return pb.ErrMalformed
	}
	scratch.Free(m.Buffer)
	m.ExpandedFrom = len(m.Data)
	m.Data, m.Buffer, m.Compressed = data, buffer, false
	return nil
}
