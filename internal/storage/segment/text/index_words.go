package text

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// wordIndex gathers the postings of keys that are likely to repeat.
//
// It is a hash table whose slots hold both a key and the key's latest run, so a
// word costs one look at memory. Strings of one pattern are written together, so
// most words only extend that run.
type wordIndex struct {
	slots []wordSlot
	seed  shortKey
	// keys has each key under its number.
	keys intern.List
	// closed has the postings of the runs that have ended, in the order that they did.
	closed intern.Chunked[posting]
	meter  *query.Meter
}

// shortKey is a word or a marked key of up to maxShortBytes, with its length in the last byte.
type shortKey struct{ low, high uint64 }

const maxShortBytes = 15

// loadShortKey returns the key in the first bytes of text.
func loadShortKey(text *[16]byte, size uint32) shortKey {
	mask := &shortKeyMasks[size&maxShortBytes]
	return shortKey{binary.LittleEndian.Uint64(text[:]) & mask.low, binary.LittleEndian.Uint64(text[8:])&mask.high | uint64(size)<<56}
}

var shortKeyMasks = func() (masks [maxShortBytes + 1]shortKey) {
	for size := range masks {
		masks[size] = shortKey{1<<(8*size) - 1, 1<<(8*max(0, size-8)) - 1}
	}
	return masks
}()

type wordSlot struct {
	key  shortKey // zero if the slot is free
	open run
	// closedTo is the end of the run before the open one.
	closedTo uint32
	number   uint32
}

// posting is one of the varints of a key's postings.
type posting struct{ key, value uint32 }

// run is the strings with from <= number < to.
type run struct{ from, to uint32 }

// values returns the one or two varints that stand for a run, after a run that ended at end.
func (r run) values(end uint32) (step, length uint32, long bool) {
	if r.to-r.from == 1 {
		return 2 * (r.from - end), 0, false
	}
	return 2*(r.from-end) + 1, r.to - r.from - 2, true
}

func newWordIndex(meter *query.Meter) wordIndex {
	return wordIndex{meter: meter, slots: make([]wordSlot, 1<<8), seed: shortKey{rand.Uint64(), rand.Uint64()}}
}

// add lists a string under a word or a marked key, of up to maxShortBytes.
func (x *wordIndex) add(word []byte, number uint32) {
	var text [16]byte
	copy(text[:], word)
	x.addShort(loadShortKey(&text, uint32(len(word))), number)
}

// addAll lists a string under several keys. It waits for the memory of all their slots at once.
func (x *wordIndex) addAll(keys []shortKey, number uint32) {
	const atOnce = 64
	var homes [atOnce]*wordSlot
	for some := range slices.Chunk(keys, atOnce) {
		var touched uint32
		for i, key := range some {
			homes[i%atOnce] = &x.slots[x.home(key)]
			touched += homes[i%atOnce].number
		}
		intern.Keep(uint64(touched))
		size := len(x.slots)
		for i, key := range some {
			slot := homes[i%atOnce]
			// Most words are in their first slot, and were in the string before.
			if slot.key.low == key.low && slot.key.high == key.high && slot.open.to >= number && len(x.slots) == size {
				slot.open.to = number + 1
			} else {
				x.addShort(key, number)
			}
		}
	}
}

// home returns the first slot that a key may be in.
func (x *wordIndex) home(key shortKey) int {
	high, low := bits.Mul64(key.low^x.seed.low, key.high^x.seed.high)
	return int((high^low)*0x9e3779b97f4a7c15>>32) & (len(x.slots) - 1)
}

// find returns the slot that has a key, or else the free one that it belongs in.
func (x *wordIndex) find(key shortKey) *wordSlot {
	for at := x.home(key); ; at = (at + 1) & (len(x.slots) - 1) {
		slot := &x.slots[at]
		if slot.key.low == key.low && slot.key.high == key.high || slot.key.high == 0 {
			return slot
		}
	}
}

// spell adds a new key to keys, and returns its number.
func (x *wordIndex) spell(key shortKey) uint32 {
	var text [16]byte
	binary.LittleEndian.PutUint64(text[:], key.low)
	binary.LittleEndian.PutUint64(text[8:], key.high)
	word := text[:text[maxShortBytes]]
	x.keys.Text = intern.Grow(x.keys.Text, len(text))
	if isHex(string(word)) {
		x.keys.Text = append(x.keys.Text, hexMark...)
	}
	x.keys.Text = append(x.keys.Text, word...)
	return uint32(x.keys.End())
}

func (x *wordIndex) addShort(key shortKey, number uint32) {
	slot := x.find(key)
	switch {
	case slot.key.high == 0:
		*slot = wordSlot{key: key, open: run{number, number + 1}, number: x.spell(key)}
		if 8*x.keys.Len() > 5*len(x.slots) {
			x.grow()
		}
		return
	case slot.open.to < number:
		x.closeRun(slot)
		slot.open.from = number
	}
	slot.open.to = number + 1
}

func (x *wordIndex) closeRun(slot *wordSlot) {
	step, length, long := slot.open.values(slot.closedTo)
	x.closed.Append(posting{slot.number, step})
	if long {
		x.closed.Append(posting{slot.number, length})
	}
	slot.closedTo = slot.open.to
}

// grownSlots grows a small table by more, which spares most of the moving.
func grownSlots(slots int) int {
	const large = 1 << 20
	if slots >= large {
		return 2 * slots
	}
	return 4 * slots
}

// bytes is the index's memory, and that of sorting its keys at the end.
func (x *wordIndex) bytes() int {
	const slotBytes, postingBytes, sortBytes = 32, 10, 32
	return len(x.slots)*slotBytes + x.closed.Len()*postingBytes + x.keys.Bytes() + x.keys.Len()*sortBytes
}

func (x *wordIndex) grow() {
	old := x.slots
	x.slots = make([]wordSlot, grownSlots(len(old)))
	for i := range old {
		if old[i].key.high != 0 {
			*x.find(old[i].key) = old[i]
			x.meter.Spend(16)
		}
	}
}

// finish returns the postings of each key, under the key's number.
func (x *wordIndex) finish(meter *query.Meter) intern.List {
	for i := range x.slots {
		if x.slots[i].key.high != 0 {
			x.closeRun(&x.slots[i])
		}
		meter.Spend(1)
	}
	x.slots = nil
	// Each key's place starts as its size, becomes its start, and is filled up to its end.
	places := make([]uint32, x.keys.Len())
	for _, chunk := range x.closed.Chunks() {
		meter.Spend(len(chunk))
		for _, p := range chunk {
			places[p.key] += uint32(bits.Len32(p.value|1)+6) / 7
		}
	}
	var total uint32
	for key, size := range places {
		places[key] = total
		total += size
	}
	postings := make([]byte, total)
	for _, chunk := range x.closed.Chunks() {
		meter.Spend(2 * len(chunk))
		for _, p := range chunk {
			places[p.key] += uint32(binary.PutUvarint(postings[places[p.key]:], uint64(p.value)))
		}
	}
	x.closed = intern.Chunked[posting]{}
	return intern.List{Text: postings, Ends: places}
}
