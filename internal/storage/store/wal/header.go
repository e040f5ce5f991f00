package wal

import (
	"encoding/binary"
	"fmt"
)

const (
	magic   = "SLOG"
	version = 3
	// The fixed part of the header is all that version 1 has.
	fixedBytes     = 16
	syncPointBytes = 16
	headerBytes    = fixedBytes + syncPointBytes
)

// header is what a log's first bytes say.
type header struct {
	// size is the offset of the first record.
	size int
	// synced is an offset up to which the records have been durable. It is 0 if the log does not say.
	synced uint64
}

func appendHeader(dst []byte) []byte {
	fixed := binary.LittleEndian.AppendUint64([]byte(magic), version)
	fixed = binary.LittleEndian.AppendUint32(fixed, checksum(fixed))
	return append(append(dst, fixed...), encodeSyncPoint(0)...)
}

// encodeSyncPoint returns the part of the header that is rewritten after each sync.
func encodeSyncPoint(synced int64) []byte {
	syncPoint := make([]byte, syncPointBytes)
	binary.LittleEndian.PutUint64(syncPoint, uint64(synced))
	binary.LittleEndian.PutUint32(syncPoint[12:], checksum(syncPoint[:12]))
	return syncPoint
}

func decodeHeader(data []byte) (header, error) {
	if len(data) < fixedBytes || string(data[:4]) != magic || !endsInChecksum(data[:fixedBytes]) {
		return header{}, fmt.Errorf("%w: bad header", ErrCorrupt)
	}
	found := binary.LittleEndian.Uint32(data[4:])
	switch found {
	case 1:
		return header{size: fixedBytes}, nil
	case 2, version: // They differ only in what a record may say.
		h := header{size: headerBytes}
		// A crash may tear the sync point, which then says nothing.
		if len(data) >= headerBytes && endsInChecksum(data[fixedBytes:headerBytes]) {
			h.synced = binary.LittleEndian.Uint64(data[fixedBytes:])
		}
		return h, nil
	}
	return header{}, fmt.Errorf("the log has format version %d, and this release reads up to version %d: use a newer release", found, version)
}

// endsInChecksum reports whether the last 4 bytes are the CRC of the others.
func endsInChecksum(b []byte) bool {
	end := len(b) - 4
	return binary.LittleEndian.Uint32(b[end:]) == checksum(b[:end])
}
