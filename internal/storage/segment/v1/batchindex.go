package v1

import (
	"encoding/binary"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
)

// batchIndex finds a batch by its ID with one small read. It is a sorted list
// of 8-byte entries in checksummed pages. An entry is the high half of the
// ID's hash, above the batch's number within the segment.
type batchIndex struct {
	offset  int64
	entries int
	firsts  []uint32 // the first hash of each page
}

const (
	indexPageEntries = 256
	indexPageSize    = 8*indexPageEntries + codec.ChecksumSize
)

func indexEntry(id *line.BatchID, number int) uint64 {
	return xxh3.Hash(id[:])>>32<<32 | uint64(number)
}

func readBatchIndex(directory *codec.Reader, offset int64, entries int) batchIndex {
	index := batchIndex{offset: offset, entries: entries}
	for n := 0; n < entries && !directory.Failed(); n += indexPageEntries {
		index.firsts = append(index.firsts, uint32(directory.Uint()))
	}
	return index
}

func (x *batchIndex) size() int64 {
	return 8*int64(x.entries) + codec.ChecksumSize*int64(len(x.firsts))
}

func (x *batchIndex) readPage(file io.ReaderAt, page int) ([]byte, error) {
	entries := min(indexPageEntries, x.entries-page*indexPageEntries)
	return codec.ReadSection(file, x.offset+int64(page)*indexPageSize, 8*entries+codec.ChecksumSize)
}

// Find returns a batch's position, or 0 if it is not here.
func (s *File) Find(ref line.BatchRef) (line.Pos, error) {
	hash := uint32(indexEntry(&ref.ID, 0) >> 32)
	page, _ := slices.BinarySearch(s.index.firsts, hash)
	for page = max(page-1, 0); page < len(s.index.firsts) && s.index.firsts[page] <= hash; page++ {
		entries, err := s.index.readPage(s.reader, page)
		if err != nil {
			return 0, err
		}
		for ; len(entries) > 0; entries = entries[8:] {
			entry := binary.LittleEndian.Uint64(entries)
			if uint32(entry>>32) != hash {
				continue
			}
			pos := s.Info().First + line.Pos(uint32(entry))
			if pos > s.Info().Last {
				return 0, codec.Unreadable("batch index")
			}
			b := s.BlockAt(pos)
			headers, err := b.Headers()
			if err != nil {
				return 0, err
			}
			if headers[pos-b.Info().First].ID == ref.ID {
				return pos, nil
			}
		}
	}
	return 0, nil
}
