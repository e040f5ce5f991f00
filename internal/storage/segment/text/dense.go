package text

import (
	"encoding/binary"

	"github.com/minio/minlz"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// A dense block is several ordinary ones, end to end, as one zstd frame. It takes no more once it has denseStrings or denseBytes.
const (
	denseStrings = 1024
	denseBytes   = 48 << 10
)

// place returns where a block lies.
func (c *Cursor) place(block int) page.Range {
	place := c.places.At(c.store.Places+int64(block)*placeBytes, placeBytes)
	offset := int64(binary.LittleEndian.Uint64(place))
	return page.Range{From: offset, To: offset + int64(binary.LittleEndian.Uint32(place[8:]))}
}

func appendPlace(places []byte, offset int64, size int) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(places, uint64(offset)), uint32(size))
}

// decompress returns a block's text, in room if that is large enough.
func (c *Cursor) decompress(room []byte, block int) (text []byte) {
	compressed := c.compressedAt(c.place(block))
	var err error
	if c.store.Dense {
		text, err = codec.Decompress(room[:0], compressed)
	} else {
		text, err = minlz.Decode(room[:cap(room)], compressed)
	}
	mustDecode(err == nil)
	c.file.Meter.Spend(len(text) / decodedBytesPerWork)
	return text
}

// BlockRanges returns the ranges of the file that WriteDense replaces.
func (c *Cursor) BlockRanges() (ranges []page.Range) {
	for block := range c.firsts.Len() {
		place := c.place(block)
		if last := len(ranges) - 1; last >= 0 && ranges[last].To == place.From {
			ranges[last].To = place.To
		} else {
			ranges = append(ranges, place)
		}
	}
	return append(ranges, page.Range{From: c.store.Places, To: c.store.Places + int64(c.firsts.Len())*placeBytes})
}

// WriteDense writes the strings again in dense blocks, and returns a Store of those that has the same index.
func (c *Cursor) WriteDense(out *page.Writer) Store {
	var firsts []uint64
	var places, joined, text, compressed []byte
	for block := 0; block < c.firsts.Len(); {
		first := c.firsts.Get(block)
		firsts, joined = append(firsts, first), joined[:0]
		for ; block < c.firsts.Len() && c.firsts.Get(block)-first < denseStrings && len(joined) < denseBytes; block++ {
			text = c.decompress(text, block)
			joined = append(joined, text...)
		}
		c.file.Meter.Spend(len(joined))
		compressed = codec.CompressText(compressed[:0], joined)
		places = appendPlace(places, out.Write(compressed), len(compressed))
	}
	dense := *c.store
	dense.Dense, dense.Firsts = true, packed.Write(out, firsts)
	dense.Places = out.Write(places)
	return dense
}
