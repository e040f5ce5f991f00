package segment

import (
	"strings"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// valueSums adds up lines by value, for values whose hashes are known. Each segment has mostly the same
// few thousand hosts, and this takes a fifth of the time that adding each to Counts.Buckets does.
type valueSums struct {
	// places is a hash table, with open addressing, of indexes in sums plus one.
	places []uint32
	sums   []valueSum
}

type valueSum struct {
	value       string
	hash, lines uint64
}

// maxSums, at about sumBytes each, bounds the memory of the sums, which no limit of a count sees.
const maxSums, sumBytes = 16 << 10, 128

// add adds the lines of cells, whose codes are not 0, and whose values the sums may keep.
func (s *valueSums) add(values *table.Dictionary, cells []cell) {
	s.reserve(len(s.sums) + len(cells))
	for _, c := range cells {
		s.sumOf(values.At(int(c.code-1)), values.Hashes[c.code-1]).lines += uint64(c.lines)
	}
}

// addLine adds one line. It copies the value, if that is new.
func (s *valueSums) addLine(value string) {
	s.reserve(len(s.sums) + 1)
	sum := s.sumOf(value, table.DictionaryHash(value))
	if sum.lines == 0 {
		sum.value = strings.Clone(value)
	}
	sum.lines++
}

// absorb adds other sums, and takes over their memory.
func (s *valueSums) absorb(other *valueSums) {
	if len(s.sums) < len(other.sums) {
		*s, *other = *other, *s
	}
	s.reserve(len(s.sums) + len(other.sums))
	for _, sum := range other.sums {
		s.sumOf(sum.value, sum.hash).lines += sum.lines
	}
}

// sumOf returns that of a value, for which room has been reserved.
func (s *valueSums) sumOf(value string, hash uint64) *valueSum {
	mask := uint64(len(s.places) - 1)
	at := hash & mask
	for s.places[at] != 0 && (s.sums[s.places[at]-1].hash != hash || s.sums[s.places[at]-1].value != value) {
		at = (at + 1) & mask
	}
	if s.places[at] == 0 {
		s.sums = append(s.sums, valueSum{value: value, hash: hash})
		s.places[at] = uint32(len(s.sums))
	}
	return &s.sums[s.places[at]-1]
}

// reserve keeps the hash table at most half full with so many values.
func (s *valueSums) reserve(values int) {
	if 2*values <= len(s.places) {
		return
	}
	size := 16
	for size < 3*values {
		size *= 2
	}
	s.places, s.sums = make([]uint32, size), append(make([]valueSum, 0, size/2), s.sums...)
	mask := uint64(size - 1)
	for i, sum := range s.sums {
		at := sum.hash & mask
		for s.places[at] != 0 {
			at = (at + 1) & mask
		}
		s.places[at] = uint32(i + 1)
	}
}

func (c *Counts) settleIfDue() {
	if !c.settlesLater || len(c.sums.sums) > maxSums {
		c.settle()
	}
}

// settle moves the sums to the buckets.
func (c *Counts) settle() {
	c.expect(len(c.sums.sums))
	for _, sum := range c.sums.sums {
		if len(sum.value) > shortValue {
			sum.value = c.own(sum.value)
		}
		add(&c.Buckets, Bucket{Value: sum.value}, sum.lines)
	}
	c.sums = valueSums{}
}

// settlingCounter is a count of many sources, whose sums are settled only at its end.
type settlingCounter struct {
	Counter
	counts *Counts
}

func (c *Counts) settleAfter(counter Counter) Counter {
	c.settlesLater = true
	return settlingCounter{counter, c}
}

func (s settlingCounter) Next() (done bool, err error) {
	done, err = s.Counter.Next()
	if done {
		s.counts.settle()
		s.counts.settleGrid()
		s.counts.closed = nil
		s.counts.settlesLater = false
	}
	return done, err
}
