// Package wire carries messages between members, over long-lived TCP or TLS
// connections that many requests share.
//
// On one connection, messages arrive in the order sent and with no gaps, until
// it closes. Nothing is resent on the next one. Sending never blocks.
//
// docs/formats/wire.md gives the bytes.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// MaxFrameBytes bounds one encoded message.
const MaxFrameBytes = 32 << 20

// A frame's numbers are little-endian. The checksum covers all that follows it.
//
//	0      4        8      9    17
//	| size | crc32c | kind | id | protobuf body, of that size |
const headerSize = 17

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("frame checksum mismatch")
)

func appendFrame(dst []byte, id uint64, m msg.Message) []byte {
	start := len(dst)
	dst = append(dst, 0, 0, 0, 0, 0, 0, 0, 0, byte(m.Kind()))
	dst = binary.LittleEndian.AppendUint64(dst, id)
	dst = pb.Append(dst, m)
	frame := dst[start:]
	binary.LittleEndian.PutUint32(frame, uint32(len(frame)-headerSize))
	binary.LittleEndian.PutUint32(frame[4:], crc32.Checksum(frame[8:], castagnoli))
	return dst
}

// frameReader gives each message a buffer of its own, which it may keep.
type frameReader struct {
	r      io.Reader
	opaque bool // as in PoolConfig
	header [headerSize]byte
}

func (f *frameReader) next() (id uint64, m msg.Message, err error) {
	header := f.header[:]
	if _, err := io.ReadFull(f.r, header); err != nil {
		return 0, nil, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > MaxFrameBytes {
		return 0, nil, fmt.Errorf("frame of %d bytes is over the limit of %d", size, MaxFrameBytes)
	}
	kind := msg.Kind(header[8])
	body := newBody(kind, int(size))
	if _, err := io.ReadFull(f.r, body); err != nil {
		return 0, nil, err
	}
	if crc32.Update(crc32.Checksum(header[8:], castagnoli), castagnoli, body) != binary.LittleEndian.Uint32(header[4:]) {
		return 0, nil, errChecksum
	}
	if f.opaque && kind != (*msg.Ping)(nil).Kind() && kind != (*msg.Pong)(nil).Kind() {
		m = &msg.Opaque{Of: kind, Body: body}
	} else {
		m, err = msg.Decode(kind, body)
	}
	msg.GiveBuffer(m, body)
	return binary.LittleEndian.Uint64(header[9:]), m, err
}

// newBody reuses the buffers of lines, which would be most of a gateway's garbage.
func newBody(kind msg.Kind, size int) []byte {
	isPage := kind == (*msg.SeveralReplies)(nil).Kind() && size >= msg.LargeRepliesBytes
	if isPage || kind == (*msg.Lines)(nil).Kind() || kind == (*msg.Relayed)(nil).Kind() {
		return scratch.Bytes(size)
	}
	return make([]byte, size)
}
