package text

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// placedRun is a run as the writer holds it: | its end (28 bits) | its place (16) | its length - 1 (20) |.
// A segment has up to 2^20 lines of 130 columns, which is fewer strings than that.
type placedRun uint64

const (
	runLengthBits = 20
	runEndShift   = runLengthBits + 16
)

func newPlacedRun(from, to, place uint32) placedRun {
	return placedRun(to)<<runEndShift | placedRun(place)<<runLengthBits | placedRun(to-from-1)
}

func (r placedRun) to() uint32    { return uint32(r >> runEndShift) }
func (r placedRun) place() uint32 { return uint32(uint16(r >> runLengthBits)) }
func (r placedRun) more() uint32  { return uint32(r % (1 << runLengthBits)) }
func (r placedRun) from() uint32  { return r.to() - 1 - r.more() }

// placeLists gathers the list of each setting. A list's latest runs wait in a buffer, which doubles
// until it holds a block. Each block is packed as it fills, so no run is ever sorted or decoded.
type placeLists struct {
	// pages has the buffers, of which the first used runs have been handed out. free has spare ones, by the logarithm of their size.
	pages []*[pageRuns]placedRun
	used  uint32
	free  [8][]uint32
	// blocks are numbered from 1. room is where the next ones go.
	blocks      []packedBlock
	room        []byte
	packedBytes int

	// The rest is memory for reuse.
	last  []byte
	chain []*packedBlock
}

// placeList is what a wordEntry has in place of its runs, if it is a setting.
type placeList struct{ buffer, runs, lastBlock uint32 }

// packedBlock is a header and then its block. previous is the number of the one before it in its list, or 0.
type packedBlock struct {
	bytes                      []byte
	headerBytes, end, previous uint32
}

const pageRuns = 1 << 12

func (p *placeLists) bytes() int {
	const runBytes, blockBytes = 8, 48
	return int(p.used)*runBytes + len(p.blocks)*blockBytes + p.packedBytes
}

func (p *placeLists) at(buffer uint32) []placedRun {
	return unsafe.Slice(itemAt[placedRun](unsafe.Pointer(p.pages[buffer/pageRuns]), buffer%pageRuns), pageRuns-buffer%pageRuns)
}

// waiting returns the runs of a list that are in no block yet. There is always one.
func (p *placeLists) waiting(l *placeList) []placedRun {
	return p.at(l.buffer)[:(l.runs-1)%blockRuns+1]
}

// next returns where a list's next run goes, unless it needs room.
func (p *placeLists) next(l *placeList) *placedRun {
	return itemAt[placedRun](unsafe.Pointer(p.pages[l.buffer/pageRuns]), (l.buffer+l.runs%blockRuns)%pageRuns)
}

// add appends a run to a list.
func (p *placeLists) add(l *placeList, r placedRun) {
	const full uint64 = 1<<0 | 1<<2 | 1<<4 | 1<<8 | 1<<16 | 1<<32
	if full>>(l.runs%blockRuns)&uint64(one(l.runs < blockRuns)|one(l.runs%blockRuns == 0)) != 0 {
		p.makeRoom(l)
	}
	*p.next(l) = r
	l.runs++
}

func (p *placeLists) makeRoom(l *placeList) {
	if l.runs >= blockRuns {
		const roomBytes, mostBlockBytes = 32 << 10, 16 * blockRuns
		if cap(p.room)-len(p.room) < mostBlockBytes {
			p.room, p.packedBytes = make([]byte, 0, roomBytes), p.packedBytes+roomBytes
		}
		block := p.pack(p.room[len(p.room):], l)
		p.room, p.blocks = p.room[:len(p.room)+len(block.bytes)], append(intern.Grow(p.blocks, 1), block)
		l.lastBlock = uint32(len(p.blocks))
		return
	}
	larger := p.newBuffer(max(2, 2*l.runs))
	if l.runs > 0 {
		copy(p.at(larger), p.waiting(l))
		spare := &p.free[bits.TrailingZeros32(l.runs)]
		*spare = append(*spare, l.buffer)
	}
	l.buffer = larger
}

func (p *placeLists) newBuffer(runs uint32) (buffer uint32) {
	if spare := &p.free[bits.TrailingZeros32(runs)]; len(*spare) > 0 {
		buffer, *spare = (*spare)[len(*spare)-1], (*spare)[:len(*spare)-1]
		return buffer
	}
	if end := uint32(len(p.pages)) * pageRuns; p.used+runs > end {
		p.pages, p.used = append(p.pages, new([pageRuns]placedRun)), end
	}
	p.used += runs
	return p.used - runs
}

// pack packs the waiting runs of a list, in room.
func (p *placeLists) pack(room []byte, l *placeList) packedBlock {
	runs, end := p.waiting(l), uint32(0)
	if l.lastBlock > 0 {
		end = p.blocks[l.lastBlock-1].end
	}
	last := runs[len(runs)-1].to()
	first, next, leastPlace := last, last, uint32(math.MaxUint32)
	var steps, lengths, mostPlace, holes uint32
	for i := len(runs) - 1; i >= 0; i-- {
		r := runs[i]
		holes |= r.to() - first
		steps, lengths, next = steps|(next-r.to()), lengths|uint32(r), r.to()
		first, leastPlace, mostPlace = min(first, r.from()), min(leastPlace, r.place()), max(mostPlace, r.place())
	}
	b := placeBlock{end, leastPlace, uint(bits.Len32(steps | (next - end))), uint(bits.Len32(mostPlace - leastPlace)), uint(bits.Len32(placedRun(lengths).more()))}
	room = codec.AppendInt(codec.AppendInt(room, last-end), 2*(last-first)+1-holes>>31)
	room = binary.LittleEndian.AppendUint16(codec.AppendInt(room, leastPlace), uint16(b.stepBits|b.placeBits<<5|b.lengthBits<<10))
	return packedBlock{b.appendRuns(room, runs), uint32(len(room)), last, l.lastBlock}
}

func (b *placeBlock) appendRuns(dst []byte, runs []placedRun) []byte {
	width, at, end := b.runBits(), len(dst), b.before
	size := at + (len(runs)*int(width)+7)/8
	dst = resized(dst, size+8)
	var pending uint64
	var held uint
	for _, r := range runs {
		value := uint64(r.to()-end) | (uint64(r.place()-b.leastPlace)|uint64(r.more())<<(b.placeBits%64))<<(b.stepBits%64)
		pending |= value << (held % 64)
		binary.LittleEndian.PutUint64(dst[at:], pending)
		full := (held + width) / 64 // 0 or 1
		pending = pending&(uint64(full)-1) | value>>1>>((63-held)%64)
		at, held, end = at+8*int(full), (held+width)%64, r.to()
	}
	binary.LittleEndian.PutUint64(dst[at:], pending)
	return dst[:size]
}

// appendList appends a list as it is stored.
func (p *placeLists) appendList(dst []byte, l *placeList) ([]byte, listForm) {
	if l.runs < minPackedRuns {
		return appendLoose(dst, p.waiting(l)), loosePlaces
	}
	last := p.pack(p.last[:0], l)
	p.last, p.chain = last.bytes, p.chain[:0]
	headerBytes := last.headerBytes
	for number := l.lastBlock; number > 0; number = p.blocks[number-1].previous {
		p.chain, headerBytes = append(p.chain, &p.blocks[number-1]), headerBytes+p.blocks[number-1].headerBytes
	}
	dst = codec.AppendInt(codec.AppendInt(dst, l.runs), headerBytes)
	for i := len(p.chain) - 1; i >= 0; i-- {
		dst = append(dst, p.chain[i].bytes[:p.chain[i].headerBytes]...)
	}
	dst = append(dst, last.bytes[:last.headerBytes]...)
	for i := len(p.chain) - 1; i >= 0; i-- {
		dst = append(dst, p.chain[i].bytes[p.chain[i].headerBytes:]...)
	}
	return append(dst, last.bytes[last.headerBytes:]...), packedPlaces
}

func appendLoose(dst []byte, runs []placedRun) []byte {
	var end uint32
	for _, r := range runs {
		dst, end = codec.AppendInt(codec.AppendInt(dst, (r.to()-end)<<lengthBits|min(r.more(), longLength)), r.place()), r.to()
		if r.more() >= longLength {
			dst = codec.AppendInt(dst, r.more()-longLength)
		}
	}
	return dst
}
