package text

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// A zone is 64 consecutive strings, which have one word of a set.

// placedRuns is some decoded runs. Few span two zones, so a reader takes the last zone of each with no branch, and then the rest.
type placedRuns struct {
	count int
	// long has a bit for each run that starts before the zone of its last string.
	long uint64
	// firsts and lasts are each run's first and last string. strings has those in the last one's zone.
	firsts, lasts, places [blockRuns]uint32
	strings               [blockRuns]uint64
}

var placedRunsPool = sync.Pool{New: func() any { return new(placedRuns) }}

// inZone returns those of the strings from first to last that lie in a zone. There must be some.
func inZone(zone, first, last uint32) uint64 {
	return ^uint64(0) << (max(first, 64*zone) % 64) & (^uint64(0) >> (^min(last, 64*zone+63) % 64))
}

func (r *placedRuns) set(i int, first, last, place uint32) {
	i &= blockRuns - 1
	r.firsts[i], r.lasts[i], r.places[i], r.strings[i] = first, last, place, inZone(last/64, first, last)
	r.long |= uint64(one(first/64 != last/64)) << i
}

// addTo adds the strings of each run's last zone to a set.
func (r *placedRuns) addTo(set rowset.Set) {
	if zone := r.lasts[0] / 64; zone == r.lasts[r.count-1]/64 { // as where strings are long
		var strings uint64
		for _, some := range r.strings[:r.count] {
			strings |= some
		}
		set[zone] |= strings
		return
	}
	for i, last := range r.lasts[:r.count] {
		set[last/64] |= r.strings[i]
	}
}

// eachEarlier calls visit with the strings of each zone of each run, but for the run's last zone.
func (r *placedRuns) eachEarlier(visit func(zone, place uint32, strings uint64)) {
	for long := r.long; long != 0; long &= long - 1 {
		i := bits.TrailingZeros64(long) % blockRuns
		strings := ^uint64(0) << (r.firsts[i] % 64)
		for zone := r.firsts[i] / 64; zone < r.lasts[i]/64; zone, strings = zone+1, ^uint64(0) {
			visit(zone, r.places[i], strings)
		}
	}
}

// eachPlaced calls visit with the runs of a list that has places, a few at a time. Before it reads a block, it shows
// wanted the strings that this spans, and whether it lists them all. It passes over the block if that returns false.
func (c *Cursor) eachPlaced(p Postings, wanted func(span run, full bool) bool, visit func(*placedRuns)) {
	if c.runs == nil {
		c.runs = placedRunsPool.Get().(*placedRuns)
	}
	if p.form == loosePlaces {
		c.eachLoose(p, visit)
		return
	}
	head := tableReader{table: c.listAt(&c.headers, p.offset, firstRead(p))}
	left, size := head.number(), head.number()
	c.file.Meter.Spend(size)
	offset, end := p.offset+int64(head.at+size), 0
	for headers := (tableReader{table: c.listAt(&c.headers, p.offset+int64(head.at), size)}); left > 0; left -= blockRuns {
		before := end
		end += headers.number()
		span, leastPlace, widths := headers.number(), headers.number(), uint(binary.LittleEndian.Uint16(headers.take(2)))
		b := placeBlock{uint32(before), uint32(leastPlace), widths & 31, widths >> 5 & 31, widths >> 10 & 31}
		count := min(left, blockRuns)
		size = (count*int(b.runBits()) + 7) / 8
		mustHavePlaces(end <= c.store.Len && span/2 <= end && span >= 2 && offset+int64(size) <= p.offset+int64(p.size))
		if wanted(run{uint32(end - span/2), uint32(end)}, span&1 != 0) {
			c.file.Meter.Spend(2 * count)
			c.runs.count = count
			last, starts := b.unpack(c.runs, c.listAt(&c.postings, offset, size+8)) // The vocabulary follows all postings, so those eight bytes exist.
			mustHavePlaces(last == int64(end-1) && starts >= 0)
			visit(c.runs)
		}
		offset += int64(size)
	}
}

func (c *Cursor) eachLoose(p Postings, visit func(*placedRuns)) {
	c.file.Meter.Spend(p.size)
	list, runs := tableReader{table: c.listAt(&c.postings, p.offset, p.size)}, c.runs
	for end := 0; list.at < p.size; visit(runs) {
		for runs.count, runs.long = 0, 0; list.at < p.size && runs.count < blockRuns; runs.count++ {
			step, place := list.number(), list.number()
			more := step & longLength
			if more == longLength {
				more += list.number()
			}
			end += step >> lengthBits
			mustHavePlaces(more < end && end <= c.store.Len && place < maxPlaces)
			runs.set(runs.count, uint32(end-1-more), uint32(end-1), uint32(place))
		}
	}
}

func mustHavePlaces(sound bool) {
	if !sound {
		page.Fail(codec.Unreadable("a word's places"))
	}
}

// placeBlock is what it takes to decode a block. before is the end of the run before it.
type placeBlock struct {
	before, leastPlace              uint32
	stepBits, placeBits, lengthBits uint
}

// maxVectorRunBits lets a run be loaded as eight bytes, from any bit.
const maxVectorRunBits = 56

func (b *placeBlock) runBits() uint { return b.stepBits + b.placeBits + b.lengthBits }

// unpack decodes as many runs as their count says. It returns the last string, and a negative number if some run starts below 0.
func (b *placeBlock) unpack(runs *placedRuns, block []byte) (last, starts int64) {
	if hasVectors && b.runBits() <= maxVectorRunBits {
		return unpackByVectors(b, runs, block)
	}
	return b.unpackByBits(runs, block)
}

func (b *placeBlock) unpackByBits(runs *placedRuns, block []byte) (last, starts int64) {
	stepMask, placeMask, lengthMask := uint64(1)<<b.stepBits-1, uint64(1)<<b.placeBits-1, uint64(1)<<b.lengthBits-1
	last, runs.long = int64(b.before)-1, 0
	for i := range runs.count {
		at := uint(i) * b.runBits()
		last += int64(binary.LittleEndian.Uint64(block[at/8:]) >> (at % 8) & stepMask)
		at += b.stepBits
		rest := binary.LittleEndian.Uint64(block[at/8:]) >> (at % 8)
		first := last - int64(rest>>(b.placeBits%64)&lengthMask)
		runs.set(i, uint32(first), uint32(last), b.leastPlace+uint32(rest&placeMask))
		starts |= first
	}
	return last, starts
}
