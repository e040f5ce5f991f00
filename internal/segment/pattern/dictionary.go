package pattern

import (
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

// dictionarySize patterns take 3 MB. A generated shard's half hour has 14,000.
const dictionarySize = 1 << 15

// Unnumbered stands for any pattern that is too long to recur, or is not at hand.
const Unnumbered = 0

// Numbered is some patterns as a dictionary knows them. Most patterns recur in
// block after block, and by its number a search judges each of them only once.
type Numbered struct {
	// Edition tells dictionaries apart. Numbers agree only within one.
	Edition uint64
	// Numbers has one for each of the patterns.
	Numbers []uint32
	// Sketches is by number, and may cover other patterns too.
	Sketches []Sketch
}

// Dictionary numbers patterns by a 128-bit hash, and keeps none of their text.
// When it is full it starts a new edition. The zero value is ready to use.
type Dictionary struct {
	mu       sync.Mutex
	edition  uint64
	seed     uint64
	numbers  map[xxh3.Uint128]uint32
	sketches []Sketch
}

// Number numbers the n patterns that at returns.
func (d *Dictionary) Number(n int, at func(uint32) Pattern) Numbered {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.numbers == nil || len(d.sketches) >= dictionarySize {
		d.edition, d.seed, d.numbers = d.edition+1, rand.Uint64(), map[xxh3.Uint128]uint32{}
		d.sketches = []Sketch{Unnumbered: anySketch}
	}
	numbers := make([]uint32, n)
	for i := range numbers {
		p := at(uint32(i))
		if len(p) > maxSketched || p == "" || p.Slots() > MaxSlots {
			continue
		}
		hash := xxh3.HashString128Seed(string(p), d.seed)
		number, known := d.numbers[hash]
		if !known {
			number = uint32(len(d.sketches))
			d.numbers[hash], d.sketches = number, append(d.sketches, p.Sketch())
		}
		numbers[i] = number
	}
	return Numbered{d.edition, numbers, d.sketches}
}
