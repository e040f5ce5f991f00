package pattern

import (
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// gramSet has a bit for each gram.
type gramSet [allGrams / 64]uint64

func (s *gramSet) add(gram uint64) { s[gram%allGrams/64] |= 1 << (gram % 64) }

// gramWriter writes a Grams. It takes the blocks that have IDs, in the order of the file.
type gramWriter struct {
	out *page.Writer
	// bounds and tiles are for Grams.Zones and Grams.Tiles.
	bounds, tiles []uint64
	// ended has the grams of the zones that are in no tile yet, and open those of the blocks since.
	ended []gramSet
	open  gramSet
	// room is how many more grams may be added to open before it is counted again.
	room int
	// last has the last three digits of each of a block's IDs, as far as those have been taken. The first is lowest.
	last packed.Values
}

// addDigits takes so many further digits of each of a block's IDs, which have had some already.
func (w *gramWriter) addDigits(cells []uint64, had, digits int) {
	const kept, bits = gramDigits - 1, packed.DigitBits
	open, firstJoint, joints, inner := &w.open, max(0, kept-had), min(digits, kept), digits-kept
	for i, x := range cells {
		joined := w.last[i%packed.LaneValues] | x<<(bits*kept)
		for k := firstJoint; k < joints; k++ {
			open.add(joined >> (bits * k & 63))
		}
		left := inner
		for ; left >= 4; left, x = left-4, x>>(4*bits) {
			open.add(x)
			open.add(x >> bits)
			open.add(x >> (2 * bits))
			open.add(x >> (3 * bits))
		}
		for ; left > 0; left, x = left-1, x>>bits {
			open.add(x)
		}
		if digits < kept {
			x = joined >> (bits * digits & 63)
		}
		w.last[i%packed.LaneValues] = x
	}
	w.room -= len(cells) * max(0, digits-firstJoint)
	w.out.Meter.Spend(len(cells) * digits / 4)
}

// endBlock says where the far block lies whose digits were just added.
func (w *gramWriter) endBlock(from, to int64) {
	if w.bounds == nil {
		w.bounds = []uint64{uint64(from)}
	}
	if w.room > 0 {
		return
	}
	w.room = allGrams/2 - rowset.Set(w.open[:]).Count()
	if w.room <= 0 {
		w.ended = append(slices.Grow(w.ended, max(0, tileZones+tileZones/2-len(w.ended))), w.open)
		w.bounds, w.open, w.room = append(w.bounds, uint64(to)), gramSet{}, allGrams/2
	}
}

// writeTiles writes those that are full. It is called between two groups.
func (w *gramWriter) writeTiles() {
	rest := w.ended
	for ; len(rest) >= tileZones; rest = rest[tileZones:] {
		w.writeTile(rest[:tileZones])
	}
	w.ended = slices.Delete(w.ended, 0, len(w.ended)-len(rest))
}

// writeTile turns the zones' sets on their side: one word of each makes a lane, whose values are 64 rows.
func (w *gramWriter) writeTile(zones []gramSet) {
	w.tiles = append(w.tiles, uint64(w.out.Offset()))
	var lane, stored [8 * packed.LaneValues]byte
	var rows packed.Values
	size := len(zones) / 8
	for word := range len(gramSet{}) {
		for i := range zones {
			binary.LittleEndian.PutUint64(lane[8*i:], zones[i][word])
		}
		packed.Lane(lane[:8*len(zones)]).Unpack(0, &rows)
		for i, row := range &rows {
			binary.LittleEndian.PutUint64(stored[i*size:], row)
		}
		w.out.Write(stored[:len(rows)*size])
	}
}

// finish leaves out the last zones, if they would not fill a byte of each row.
func (w *gramWriter) finish() Grams {
	spare := len(w.ended) % 8
	if len(w.ended) > spare {
		w.writeTile(w.ended[:len(w.ended)-spare])
	}
	if w.tiles == nil {
		return Grams{}
	}
	return Grams{Zones: packed.Write(w.out, w.bounds[:len(w.bounds)-spare]), Tiles: packed.Write(w.out, w.tiles)}
}
