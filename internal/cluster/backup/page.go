// Package backup copies a running cluster's lines to files, and back.
//
// A backup holds one copy of each shard, as the batches that the cluster stores.
// It is read from a replica that has passed the read barrier, so it has every
// line saved before it began. A restore writes those batches to an empty cluster
// or dataset, with any number of shards, through the ordinary quorum write. A
// batch's shard follows from its ID, so restoring twice stores nothing twice.
//
// The command talks to a gateway, and the gateway to the nodes.
package backup

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/pb"
)

// A shard's file is a run of pages, the same bytes that the gateway sent:
//
//	0      4         8
//	| size | CRC-32C | protobuf: the shard, and its batches ... |
//
// The manifest has the version, and each file's length.
const (
	pageHeaderSize = 8
	// pageBytes is where a node ends a page. The last batch may overshoot.
	pageBytes    = 2 << 20
	maxPageBytes = 16 << 20
)

var (
	errDamaged = errors.New("a page is damaged or cut short")
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

type page struct {
	shard   line.ShardID
	batches []*line.Batch
	// blanks is how many of the batches' lines were deleted, or are receipts.
	blanks int64
}

func (p *page) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &p.shard)
	pb.Batches(c, 2, &p.batches)
	pb.Uint(c, 3, &p.blanks)
}

func (p *page) lines() (total int64) {
	for _, b := range p.batches {
		total += int64(b.Lines)
	}
	return total - p.blanks
}

func (p *page) encode() []byte {
	data := pb.Append(make([]byte, pageHeaderSize), p)
	binary.LittleEndian.PutUint32(data, uint32(len(data)-pageHeaderSize))
	binary.LittleEndian.PutUint32(data[4:], crc32.Checksum(data[pageHeaderSize:], castagnoli))
	return data
}

// decodePage is the inverse of encode. The page aliases data.
func decodePage(data []byte) (*page, error) {
	p := new(page)
	if len(data) < pageHeaderSize || int(binary.LittleEndian.Uint32(data)) != len(data)-pageHeaderSize ||
		binary.LittleEndian.Uint32(data[4:]) != crc32.Checksum(data[pageHeaderSize:], castagnoli) ||
		pb.Decode(data[pageHeaderSize:], p) != nil {
		return nil, errDamaged
	}
	return p, nil
}

// readPage returns the next page's bytes, unchecked, or io.EOF between pages.
func readPage(r io.Reader) ([]byte, error) {
	var header [pageHeaderSize]byte
	if _, err := io.ReadFull(r, header[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	} else if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxPageBytes {
		return nil, errDamaged
	}
	data := make([]byte, pageHeaderSize+size)
	copy(data, header[:])
	_, err := io.ReadFull(r, data[pageHeaderSize:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errDamaged
	}
	return data, err
}
