package serve

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A node has room for at least leastDictionariesBytes of gateways' dictionaries. One of 4,000 hosts counts for about 150 KB.
const leastDictionariesBytes, dictionaryOverhead, valueOverhead = 32 << 20, 16 << 10, 20

// dictionaries has those that were used last. It only saves bytes: values that it lacks are spelled out.
type dictionaries struct {
	room int

	mu           sync.Mutex
	byID         map[uint64]*dictionary
	bytes, clock int
}

// dictionary is the first values of a gateway's msg.Dictionary.
type dictionary struct {
	values []string
	// places has the place of each number of the numbering with that ID, as of when it had so many, for the first placed values.
	// It is replaced and never changed.
	places                []uint16
	placed                int
	numbering, numberedAt int
	// used is the cache's clock at its last use.
	bytes, used int
}

// noPlace is beyond every dictionary.
const noPlace = math.MaxUint16

// placesOf takes in the values that a request brings. It returns how many the node has, and the place among them of each number, or noPlace.
func (c *dictionaries) placesOf(m *msg.Dictionary, numbering *table.Numbering) (length int, places []uint16) {
	numbered := numbering.Values()
	c.mu.Lock()
	defer c.mu.Unlock()
	d := c.learn(m)
	if d.placed != len(d.values) || d.numbering != numbering.ID() || d.numberedAt < numbered.Len() {
		numbers := make([]table.Number, len(d.values))
		numbering.Find(d.values, numbers)
		d.placed, d.numbering, d.numberedAt = len(d.values), numbering.ID(), numbered.Len()
		d.places = slices.Repeat([]uint16{noPlace}, 1+numbered.Len())
		for place, number := range slices.Backward(numbers) {
			if number != 0 && int(number) < len(d.places) {
				d.places[number] = uint16(place)
			}
		}
	}
	return len(d.values), d.places
}

// valuesOf is placesOf, but returns the values themselves.
func (c *dictionaries) valuesOf(m *msg.Dictionary) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.learn(m).values
}

// learn adds a request's values to its dictionary. The caller holds mu.
func (c *dictionaries) learn(m *msg.Dictionary) *dictionary {
	d := c.use(m.ID)
	if known := len(d.values) - m.From; m.From >= 0 && 0 <= known && known < len(m.More) && m.From+len(m.More) <= msg.MaxDictionaryValues {
		for _, value := range m.More[known:] {
			d.values = append(d.values, value)
			d.bytes, c.bytes = d.bytes+valueOverhead+len(value), c.bytes+valueOverhead+len(value)
		}
	}
	for c.bytes > max(c.room, leastDictionariesBytes) {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(c.byID)), func(a, b uint64) int { return c.byID[a].used - c.byID[b].used })
		c.bytes -= c.byID[oldest].bytes
		delete(c.byID, oldest)
	}
	return d
}

func (c *dictionaries) use(id uint64) *dictionary {
	if c.byID == nil {
		c.byID = map[uint64]*dictionary{}
	}
	if c.byID[id] == nil {
		c.byID[id] = &dictionary{bytes: dictionaryOverhead}
		c.bytes += dictionaryOverhead
	}
	c.clock++
	c.byID[id].used = c.clock
	return c.byID[id]
}

// packing is the memory that it takes to pack a tally.
type packing struct {
	counts []uint32
	packed msg.PackedCounts
	rest   segment.ValueTally
}

var packings = sync.Pool{New: func() any { return new(packing) }}

// listValues is the function of that name, but packs the counts of the values that are in the request's dictionary.
func (c *dictionaries) listValues(reply *msg.Counts, tally *segment.ValueTally, m *msg.Count) {
	if m.Dictionary.ID == 0 || len(m.Only) > 0 {
		listValues(reply, tally, m)
		return
	}
	length, places := c.placesOf(&m.Dictionary, tally.Numbering)
	reply.UsesDictionary, reply.DictionaryLength = true, length
	p := packings.Get().(*packing)
	defer packings.Put(p)
	lines := p.split(tally, places, min(length, max(m.Dictionary.Length, 0)))
	p.packed = msg.PackCounts(p.packed[:0], p.counts)
	if len(p.packed) > m.Dictionary.Bytes {
		listValues(reply, tally, m)
		return
	}
	p.rest.Numbering = tally.Numbering
	listValues(reply, &p.rest, m)
	p.rest.Numbering = nil
	reply.Packed = slices.Clone(p.packed)
	reply.Total += lines
}

// packRows is for a count by buckets. It packs the rows whose values are in the dictionary, adds their lines to the reply's total, and returns the others.
func (c *dictionaries) packRows(reply *msg.Counts, rows []row, m *msg.Dictionary) (_ msg.PackedCounts, rest []row) {
	values := c.valuesOf(m)
	reply.UsesDictionary, reply.DictionaryLength = true, len(values)
	values = values[:min(len(values), max(m.Length, 0))]
	places := make(map[string]int, len(values))
	for place, value := range values {
		places[value] = place
	}
	var lines uint64
	counts := make([]uint32, msg.PackedPlaces(len(values)))
	for _, r := range rows {
		if place, known := places[r.value]; known && r.present && r.total <= msg.MaxPackedCount {
			counts[place], lines = uint32(r.total), lines+r.total
		} else {
			rest = append(rest, r)
		}
	}
	packed := msg.PackCounts(nil, counts)
	if len(packed) > m.Bytes {
		return nil, rows
	}
	reply.Total += lines
	return packed, rest
}

// split puts the lines of the numbers with the first so many places in counts, and the others in rest. It returns the sum of the former.
// places must reach as far as the tally. Most tallies have few of a field's values, or none.
func (p *packing) split(tally *segment.ValueTally, places []uint16, length int) (sum uint64) {
	all, rest := rowset.Set(tally.Lines), append(p.rest.Lines[:0], tally.Lines[0])
	counts := p.counts[:0]
	const group = 16
	for from := all.NextWord(1); from < len(all); from = all.NextWord(from + group) {
		if len(counts) == 0 {
			counts = append(counts, make([]uint32, msg.PackedPlaces(length))...)
		}
		some := all[from:min(from+group, len(all))]
		for i, place := range places[from:][:len(some)] {
			switch lines := some[i]; {
			case int(place) < length && lines <= msg.MaxPackedCount:
				counts[place], sum = uint32(lines), sum+lines
			case lines > 0:
				rest = append(append(rest, make([]uint64, from+i-len(rest))...), lines)
			}
		}
	}
	p.counts, p.rest.Lines = counts, rest
	return sum
}
