// Package wal is a write-ahead log in one file: a header, then records, each
// made durable before the next is written. Numbers are little-endian.
//
//	header     | "SLOG" | version 4 | 0 4 | CRC of the 12 bytes before 4 | sync point |
//	sync point | synced offset 8 | 0 4 | CRC of the 12 bytes before 4 |
//	record     | length 4 | CRC of body 4 | CRC of (offset 8, the 8 bytes before) 4 | body | zeros to a multiple of 8 |
//
// The CRC is CRC-32C. Zeros may follow the last record.
//
// A crash can tear only the last record, and never the first, since a log gets
// its name once that is durable. After each sync the sync point is moved to the end of
// the records, and it reaches the disk with the next sync at the latest. So a bad
// or missing record is corruption if it is the first, if it lies before the sync point,
// or if a good one follows it. Otherwise it is a torn tail.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/storage/vfs"
)

const (
	recordBytes = 12 // before the body
	alignment   = 8

	// A sync that does not grow the file skips the file system's journal, so
	// small records are written over zeros laid down ahead of them. Large ones
	// are not: writing their bytes twice would cost more than the journal does.
	maxPadBytes     = 256 << 10
	paddedUpToBytes = maxPadBytes / 8
)

// ErrCorrupt reports that records which had been durable are unreadable.
var ErrCorrupt = errors.New("the log is corrupt")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// Body appends a record's body to dst.
type Body func(dst []byte) []byte

// appendRecord appends a record that is to be stored at offset.
func appendRecord(dst []byte, offset int64, body Body) []byte {
	start := len(dst)
	dst = body(append(dst, make([]byte, recordBytes)...))
	record := dst[start:]
	binary.LittleEndian.PutUint32(record, uint32(len(record)-recordBytes))
	binary.LittleEndian.PutUint32(record[4:], checksum(record[recordBytes:]))
	binary.LittleEndian.PutUint32(record[8:], placeChecksum(offset, record))
	return append(dst, make([]byte, -len(record)&(alignment-1))...)
}

// placeChecksum ties a record to its offset, so that a copy of one inside
// another's body is not taken for a record.
func placeChecksum(offset int64, record []byte) uint32 {
	var b [16]byte
	binary.LittleEndian.PutUint64(b[:], uint64(offset))
	copy(b[8:], record)
	return checksum(b[:])
}

// Encode returns the bytes of a log with one record.
func Encode(first Body) []byte {
	return appendRecord(appendHeader(nil), headerBytes, first)
}

// Decode returns the bodies of a log's records, which alias data. With
// ErrCorrupt it returns those before the damage.
func Decode(data []byte) (bodies [][]byte, err error) {
	h, err := decodeHeader(data)
	if err != nil {
		return nil, err
	}
	at := h.size
	for {
		body, ok := recordAt(data, at)
		if !ok {
			break
		}
		bodies = append(bodies, body)
		at += recordSize(body)
	}
	corrupt := at == h.size || uint64(at) < h.synced
	for later := at + alignment; later < len(data) && !corrupt; later += alignment {
		_, corrupt = recordAt(data, later)
	}
	if corrupt {
		return bodies, fmt.Errorf("%w at byte %d", ErrCorrupt, at)
	}
	return bodies, nil
}

func recordSize(body []byte) int { return (recordBytes + len(body) + alignment - 1) &^ (alignment - 1) }

func recordAt(data []byte, at int) (body []byte, ok bool) {
	if len(data)-at < recordBytes {
		return nil, false
	}
	record := data[at:]
	length := int64(binary.LittleEndian.Uint32(record))
	sum, place := binary.LittleEndian.Uint32(record[4:]), binary.LittleEndian.Uint32(record[8:])
	if length > int64(len(record)-recordBytes) || length == 0 && place == 0 || place != placeChecksum(int64(at), record) {
		return nil, false
	}
	body = record[recordBytes : recordBytes+length : recordBytes+length]
	return body, checksum(body) == sum
}

// Writer appends to a log. After any error it must be closed and replaced with
// Create, because a failed sync may have dropped earlier writes unnoticed.
type Writer struct {
	file        vfs.File
	end, size   int64 // of the records, and of the file with its padding
	reserved    int64 // where the room that was last asked for ends
	records     int
	noSyncPoint bool // the log is of version 1, and has no room for a sync point
}

// Create durably replaces the log at path with a new one. A crash leaves
// either the old log or the new.
func Create(fs vfs.FS, path string, first Body) (*Writer, error) {
	temp := path + vfs.TempSuffix
	file, err := fs.Create(temp)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	if err = w.write(Encode(first), true); err == nil {
		err = fs.Rename(temp, path)
	}
	if err == nil {
		err = fs.SyncDir(filepath.Dir(path))
	}
	if err != nil {
		_ = file.Close()
		_ = fs.Remove(temp) // only to free its space: the next Create replaces it
		return nil, err
	}
	return w, nil
}

// Resume reopens a log in place, for a disk with no room for Create. It writes
// every byte again, since what it reads may be in the page cache alone.
func Resume(fs vfs.FS, path string) (*Writer, error) {
	data, err := vfs.ReadFile(fs, path)
	if err != nil {
		return nil, err
	}
	bodies, err := Decode(data)
	if err != nil {
		return nil, err
	}
	h, _ := decodeHeader(data) // Decode has checked it
	w := &Writer{end: int64(h.size), size: int64(len(data)), records: len(bodies), noSyncPoint: h.size < headerBytes}
	for _, body := range bodies {
		w.end += int64(recordSize(body))
	}
	clear(data[min(w.end, w.size):]) // a torn tail
	w.file, err = fs.Edit(path)
	if err != nil {
		return nil, err
	}
	_, err = w.file.WriteAt(data, 0)
	if err == nil {
		err = errors.Join(w.file.Sync(), fs.SyncDir(filepath.Dir(path)))
	}
	if err != nil {
		_ = w.file.Close()
		return nil, err
	}
	return w, nil
}

// Append writes one record and makes it durable.
func (w *Writer) Append(body Body) error {
	buf := buffers.Get()
	defer buffers.Put(buf)
	*buf = appendRecord((*buf)[:0], w.end, body)
	return w.write(*buf, len(*buf) <= paddedUpToBytes)
}

// buffers are shared, so that an idle log holds none.
var buffers scratch.Pool[[]byte]

var zeros [maxPadBytes]byte

func (w *Writer) write(b []byte, pad bool) error {
	if _, err := w.file.WriteAt(b, w.end); err != nil {
		return err
	}
	w.end += int64(len(b))
	if w.end > w.size {
		w.size = w.end
		if pad {
			// The padding is optional, so a disk with no room for it is no error.
			const pageBytes = 4 << 10
			n, _ := w.file.WriteAt(zeros[:min(max(w.end, pageBytes), maxPadBytes)], w.end)
			w.size += int64(n)
		}
	}
	w.records++
	if err := w.file.Sync(); err != nil {
		return err
	}
	if !w.noSyncPoint {
		// The record is durable, whatever becomes of the sync point. A disk that cannot take it fails the next record too.
		_, _ = w.file.WriteAt(encodeSyncPoint(w.end), fixedBytes)
	}
	return nil
}

// Reserve keeps most of so many bytes of the disk allocated beyond the last record, as far as the file system can.
func (w *Writer) Reserve(bytes int64) {
	if w.reserved-w.end < bytes/4*3 {
		w.reserved = w.end + bytes
		_ = w.file.Reserve(w.end, bytes) // The log works without.
	}
}

// Bytes is the length of the log, without its padding.
func (w *Writer) Bytes() int64 { return w.end }

// Records is the number of records in the log.
func (w *Writer) Records() int { return w.records }

// Close closes the file, and writes nothing.
func (w *Writer) Close() error { return w.file.Close() }
