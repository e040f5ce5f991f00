package text

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// A word's place is how many words come before it in its string. Strings are sorted by their patterns, so
// a string mostly has the words of the one before, in the same places. A list so holds runs of strings:
//
//	string 40   user 17 signed in       user    place 0 of strings 40 to 42
//	string 41   user 93 signed in       signed  place 2 of strings 40 to 42
//	string 42   user 93 signed out      93      place 1 of strings 41 to 42
//
// The runs are in the order of their ends. A step is the distance from the end of the run before, or from 0.
//
//	loose    for each run: 8 * step + min(length - 1, 7), its place, and from a length of 8 on, that less 8
//	packed   how many runs, size of the headers, a header for each block of blockRuns, the blocks
//	header   the sum of its steps, 2 * how many strings it spans + (1 if it has them all), its least place, u16 three widths
//	block    for each run, in those widths of bits: its step, its place less the least, its length - 1
type placedRun struct {
	run
	place uint32
}

const (
	// Later words of a string are listed with no place.
	maxPlaces = 1 << 16
	blockRuns = 64
	// A list of minPackedRuns is packed.
	minPackedRuns = 12
	// A step has the low bits of a loose run's length beside it.
	lengthBits, longLength = 3, 1<<3 - 1
)

// appendLoose decodes a loose list of runs that end by a limit.
func appendLoose(runs []placedRun, list []byte, limit int) []placedRun {
	for at, end := 0, 0; at < len(list); {
		var step, place, more int
		step, at = varint(list, at)
		place, at = varint(list, at)
		if step&longLength == longLength {
			more, at = varint(list, at)
		}
		end += step >> lengthBits
		from := end - 1 - step&longLength - more
		if from < 0 || end > limit || place >= maxPlaces {
			page.Fail(codec.Unreadable("a word's places"))
		}
		runs = append(runs, placedRun{run{uint32(from), uint32(end)}, uint32(place)})
	}
	return runs
}

// placePacker writes packed lists.
type placePacker struct{ headers, blocks []byte }

func (p *placePacker) appendList(dst []byte, runs []placedRun) []byte {
	p.headers, p.blocks = p.headers[:0], p.blocks[:0]
	var end uint32
	for from := 0; from < len(runs); from += blockRuns {
		block := runs[from:min(from+blockRuns, len(runs))]
		p.addBlock(block, end)
		end = block[len(block)-1].to
	}
	dst = codec.AppendInt(codec.AppendInt(dst, len(runs)), len(p.headers))
	return append(append(dst, p.headers...), p.blocks...)
}

func (p *placePacker) addBlock(runs []placedRun, end uint32) {
	last := runs[len(runs)-1].to
	first, next, leastPlace := last, last, uint32(math.MaxUint32)
	var steps, lengths, mostPlace, holes uint32
	for i := len(runs) - 1; i >= 0; i-- {
		r := &runs[i]
		holes |= one(r.to < first)
		steps, lengths, next = steps|(next-r.to), lengths|(r.to-r.from-1), r.to
		first, leastPlace, mostPlace = min(first, r.from), min(leastPlace, r.place), max(mostPlace, r.place)
	}
	stepBits, placeBits := uint(bits.Len32(steps|(next-end))), uint(bits.Len32(mostPlace-leastPlace))
	restBits := placeBits + uint(bits.Len32(lengths))
	p.headers = codec.AppendInt(codec.AppendInt(p.headers, last-end), 2*uint64(last-first)+uint64(1-holes))
	p.headers = binary.LittleEndian.AppendUint16(codec.AppendInt(p.headers, leastPlace), uint16(stepBits|placeBits<<5|(restBits-placeBits)<<10))

	start, size := len(p.blocks), (len(runs)*int(stepBits+restBits)+7)/8
	p.blocks = resized(p.blocks, start+size+8)
	out, at := p.blocks[start:], 0
	var pending uint64
	var count uint
	put := func(value uint64, width uint) {
		pending |= value << (count & 63)
		binary.LittleEndian.PutUint64(out[at:], pending)
		count += width
		at, pending, count = at+int(count/8), pending>>(count&56), count%8
	}
	for _, r := range runs {
		put(uint64(r.to-end), stepBits)
		put(uint64(r.place-leastPlace)|uint64(r.to-r.from-1)<<placeBits, restBits)
		end = r.to
	}
	p.blocks = p.blocks[:start+size]
}
