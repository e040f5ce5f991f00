package pattern

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/packed"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// Grams says where the index is that tells which blocks may have a piece of a hexadecimal ID. The zero value is no index.
//
// A gram is four consecutive digits of an ID. A zone is consecutive blocks that have half of all the possible grams,
// and the index has a bit for each zone and gram. So a piece of six digits, with its three grams, leaves one zone in
// eight to be read, and each further digit halves that. journal/storage/pieces-of-ids.md has the price.
type Grams struct {
	// Zones has the offset at which each zone starts, and then the end of the last. A block is in the zone of its far area, if any.
	Zones packed.Array
	// Tiles has the offset of each tile. A tile is for tileZones zones, or the rest, and has a row for each gram with a bit for each of them.
	Tiles packed.Array
}

const (
	gramDigits = 4
	allGrams   = 1 << (packed.DigitBits * gramDigits)
	tileZones  = 64
	// An ID of under minIndexedDigits is left out, so a shorter piece cannot be looked up. It would be in every other zone.
	minIndexedDigits = gramDigits + 1
)

// Walk encodes or decodes the index's description.
func (g *Grams) Walk(c *pb.Codec) {
	pb.Struct(c, 1, &g.Zones)
	pb.Struct(c, 2, &g.Tiles)
}

// rowBytes returns the size of a tile's rows. The zones are a multiple of eight.
func (g *Grams) rowBytes(tile int) int { return min(tileZones, g.Zones.Len-1-tile*tileZones) / 8 }

// Ranges returns where the tiles lie.
func (g *Grams) Ranges(file *page.File) (tiles []page.Range) {
	if g.Tiles.Len != rowset.Words(max(g.Zones.Len-1, 0)) || int64(g.Zones.Len) > file.Bytes()/(allGrams/8)+1 {
		page.Fail(codec.Unreadable("the index of grams"))
	}
	for i, offset := range readAll(file, g.Tiles) {
		tiles = append(tiles, page.Range{From: int64(offset), To: int64(offset) + int64(allGrams*g.rowBytes(i))})
	}
	return tiles
}

func readAll(file *page.File, a packed.Array) []uint64 {
	c := a.Open(file)
	defer c.Close()
	return packed.ReadRange(&c, 0, 0, make([]uint64, a.Len), file.Meter)
}

// zonesWith returns the zones that may have some digits.
func (g *Grams) zonesWith(file *page.File, digits string, maxGrams int) (zones rowset.Set) {
	window := file.Window()
	defer window.Close()
	for i, tile := range g.Ranges(file) {
		size, passed := g.rowBytes(i), ^uint64(0)
		for at := 0; at+gramDigits <= len(digits) && at < maxGrams && passed != 0; at++ {
			var row [8]byte
			copy(row[:], window.At(tile.From+int64(size)*int64(hexValue(digits[at:at+gramDigits])), size))
			passed &= binary.LittleEndian.Uint64(row[:])
		}
		zones = append(zones, passed)
	}
	return zones
}

// ruledOut has the stretches of the file, in order, whose far blocks belong to no ID with a piece.
type ruledOut struct {
	piece     *piece
	stretches []page.Range
}

// isIndexed reports whether the index of grams can tell where IDs have the piece.
func (m *Matcher) isIndexed(p *piece) bool {
	return m.store.Grams.Zones.Len > 0 && len(p.Word) >= minIndexedDigits
}

func (m *Matcher) stretchesWithout(p *piece) (stretches []page.Range) {
	for _, known := range m.ruledOut {
		if known.piece == p {
			return known.stretches
		}
	}
	// More grams would take longer to look up than the zones that they rule out do to read. A whole word reads far less of each.
	maxGrams := 8
	if p.Whole() {
		maxGrams = wholeWordGrams
	}
	zones := m.store.Grams.zonesWith(m.file, p.Word, maxGrams)
	bounds := readAll(m.file, m.store.Grams.Zones)
	end := len(bounds) - 1
	for from := zones.NextAbsent(0, end); from < end; {
		to := zones.Next(from, end)
		stretches = append(stretches, page.Range{From: int64(bounds[from]), To: int64(bounds[to])})
		from = zones.NextAbsent(to, end)
	}
	m.ruledOut = append(m.ruledOut, ruledOut{p, stretches})
	return stretches
}

// A whole word is looked up by wholeWordGrams. In each tile, that takes about as long as comparing blocksPerTile.
const wholeWordGrams, blocksPerTile = 4, 128

// indexedID returns the leaf's ID, if the current group's alternatives all seek it among IDs, and enough blocks have been compared to pay for the index.
func (m *Matcher) indexedID() *piece {
	id := m.leaf.id
	if id == nil || m.idElsewhere || !m.isIndexed(id) {
		return nil
	}
	price, before := blocksPerTile*m.store.Grams.Tiles.Len, m.idBlocks
	m.idBlocks += m.group.blocks()
	if m.idBlocks < price {
		return nil
	}
	if before < price {
		m.onlyInIDs = !id.isNumber && id.hasDigit && len(m.wordNumbers(id)) == 0
	}
	return id
}

// lacksID reports whether a group is known not to have the leaf's ID.
func (m *Matcher) lacksID(g *group) bool {
	return m.onlyInIDs && m.leaf.Kind == query.Untyped && !m.idsMayHave(g, m.leaf.id)
}

// idsMayHave is false if no ID of a group has an indexed piece.
func (m *Matcher) idsMayHave(g *group, p *piece) (may bool) {
	m.eachStretchWith(g, p, 0, g.blocks(), func(_, _ int) { may = true })
	return may
}

// eachStretchWith calls visit with those stretches of a group's blocks, from <= number < to, in which IDs may have an indexed piece.
func (m *Matcher) eachStretchWith(g *group, p *piece, from, to int, visit func(from, to int)) {
	start, size := g.blockOffset(far, 0), int64(8*g.width[far])
	if size == 0 {
		return
	}
	blockAt := func(offset int64) int { return int(min(max(offset-start, 0)/size, int64(to))) }
	stretches := m.stretchesWithout(p)
	next, _ := slices.BinarySearchFunc(stretches, start+int64(from)*size+1, func(r page.Range, offset int64) int { return cmp.Compare(r.To, offset) })
	for ; from < to; next++ {
		end, resume := to, to
		if next < len(stretches) {
			end, resume = blockAt(stretches[next].From), blockAt(stretches[next].To)
		}
		if from < end {
			visit(from, end)
		}
		from = max(from, resume)
	}
}

// eachRunWith is eachRun for the blocks in which IDs may have an indexed piece. If that is nil, it takes them all.
func (m *Matcher) eachRunWith(p *piece, read [areas]bool, test func(first int, masks []uint64)) {
	if p == nil {
		m.eachRun(read, test)
		return
	}
	m.eachStretchWith(&m.group, p, 0, m.group.blocks(), func(from, to int) { m.eachRunBetween(from, to, read, test) })
}

// eachPartWith calls visit with each part of a run of blocks in which IDs may have an indexed piece, and clears the other masks.
func (m *Matcher) eachPartWith(p *piece, first int, masks rowset.Set, visit func(first int, masks rowset.Set)) {
	// A part is read at once, since a window would take several reads to guess its size.
	const bytesAtOnce = 60 << 10
	done := 0
	m.eachStretchWith(&m.group, p, first, first+len(masks), func(from, to int) {
		clear(masks[done : from-first])
		done = to - first
		part := masks[from-first : done]
		if part.Empty() {
			return
		}
		if !slices.Contains(part, 0) {
			for area, width := range m.group.width {
				m.areas[area].Expect(m.group.blockOffset(area, from), min(8*width*len(part), bytesAtOnce))
			}
		}
		visit(from, part)
	})
	clear(masks[done:])
}
