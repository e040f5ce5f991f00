package text

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// BloomIndex says where a filter is that tells which of some numbered things may have a key.
//
// The things are divided into zones of consecutive ones, and each zone has a Bloom filter of
// bloomRows bits. Those are stored on their side, as rows with a bit for every zone. So one
// short read tests one bit of all the zones. The zero value is no filter.
type BloomIndex struct {
	Rows int64
	// Zones has the first thing of each zone, and then the number of things.
	Zones packed.Array
}

const (
	bloomRows = 4096
	// Fewer zones get no filter.
	minZones = 4
)

// Walk encodes or decodes the filter's description.
func (s *BloomIndex) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &s.Rows)
	pb.Struct(c, 2, &s.Zones)
}

// bloomWriter takes the things in order.
type bloomWriter struct {
	zones []uint32
	// tiles has one byte of each row for every eight zones. The latest zone is the bit place of tile.
	tiles []*[bloomRows]byte
	tile  *[bloomRows]byte
	place uint
	// filled counts the bits of the latest zone.
	filled int
}

// start begins a thing. It begins a zone too, if the latest has set gramZoneBits.
func (w *bloomWriter) start(number int) {
	if len(w.zones) > 0 && w.filled < gramZoneBits {
		return
	}
	w.place = uint(len(w.zones) % 8)
	if w.place == 0 {
		w.tile = new([bloomRows]byte)
		w.tiles = append(w.tiles, w.tile)
	}
	w.zones, w.filled = append(w.zones, uint32(number)), 0
}

// set sets the latest zone's bit in a row.
func (w *bloomWriter) set(row uint32) {
	cell := &w.tile[row%bloomRows]
	w.filled += int(^*cell >> (w.place & 7) & 1)
	*cell |= 1 << (w.place & 7)
}

func (w *bloomWriter) finish(out *page.Writer, things int) BloomIndex {
	if len(w.zones) < minZones {
		return BloomIndex{}
	}
	// The rows are gathered a cache line of each tile at a time.
	const rowsAtOnce = 64
	s, size := BloomIndex{Rows: out.Offset()}, len(w.tiles)
	rows := make([]byte, rowsAtOnce*size)
	for first := 0; first < bloomRows; first += rowsAtOnce {
		for i, tile := range w.tiles {
			for k, cell := range tile[first:][:rowsAtOnce] {
				rows[k*size+i] = cell
			}
		}
		out.Write(rows)
	}
	s.Zones = packed.Write(out, append(w.zones, uint32(things)))
	return s
}

func (s *BloomIndex) exists() bool { return s.Zones.Len > 0 }

func (s *BloomIndex) rowBytes() int { return (s.Zones.Len - 1 + 7) / 8 }

// zonesIn returns a bit for each zone, which is set if the zone is in all of some rows. There must be at least one.
func (s *BloomIndex) zonesIn(file *page.File, rows ...uint32) (passed []byte) {
	size := s.rowBytes()
	if int64(size)*bloomRows > file.Bytes() {
		page.Fail(codec.Unreadable("a filter of the text"))
	}
	window := file.Window()
	defer window.Close()
	for k, number := range rows {
		row := window.At(s.Rows+int64(number)*int64(size), size)
		if k == 0 {
			passed = append(passed, row...)
		}
		for i := range passed {
			passed[i] &= row[i]
		}
	}
	return passed
}

// thingsOf returns the things of some zones, a run for each.
func (s *BloomIndex) thingsOf(file *page.File, zones []byte) (runs []run) {
	firsts := s.Zones.Open(file)
	defer firsts.Close()
	var values packed.Values
	lane := -1
	firstOf := func(zone int) uint32 {
		if zone/packed.LaneValues != lane {
			lane = zone / packed.LaneValues
			firsts.Values(lane, ^uint64(0), &values)
		}
		return uint32(values[zone%packed.LaneValues])
	}
	for i, mask := range zones {
		for ; mask != 0; mask &= mask - 1 {
			zone := 8*i + bits.TrailingZeros8(mask)
			runs = append(runs, run{firstOf(zone), firstOf(zone + 1)})
		}
	}
	return runs
}
