package pattern

import (
	"encoding/binary"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
)

// A range of groups is divided into so many zones of equal counts.
const zones = 64

// zoneFilters has a Bloom filter for each zone, of its patterns' words and pairs of
// neighbouring words. The filters lie on their side: bit i of each number belongs to zone i.
type zoneFilters [4096]uint64

// zone returns the groups of the zones with from <= number < to.
func (r Range) zone(from, to int) Range {
	first, end := r.Count*from/zones, r.Count*to/zones
	return Range{r.First + first, end - first}
}

// zonesFor returns a bit for each zone whose patterns may have the needle. Unless the filters are cached, that is all of them.
func (m *Matcher) zonesFor(groups Range, needle query.Term) uint64 {
	const manyGroups = 8 * zones
	passed := ^uint64(0)
	if groups.Count < manyGroups || !needle.Whole() {
		return passed
	}
	const bytes = 8 * len(zoneFilters{})
	name := rangeName(make([]byte, 0, 8), groups)
	filters, ok := page.DerivedByName(m.file, page.PatternWords, intern.String(name), bytes, page.VeryLate, func() (*zoneFilters, int) { return m.filtersOf(groups), bytes })
	if ok {
		filters.eachPlace([]byte(needle.Word), func(place *uint64) { passed &= *place })
	}
	return passed
}

// rangeName appends the start of the name of something that is derived from some groups.
func rangeName(dst []byte, r Range) []byte {
	return binary.LittleEndian.AppendUint64(dst, uint64(r.First)<<32|uint64(r.Count))
}

func (c *Cursor) filtersOf(groups Range) *zoneFilters {
	filters := new(zoneFilters)
	for zone := range zones {
		table := c.groups(groups.zone(zone, zone+1))
		for i := range table.len() {
			g := table.at(i)
			filters.eachPlace(c.textWindow.At(c.store.Text+int64(g.text), g.textSize), func(place *uint64) { *place |= 1 << zone })
			c.file.Meter.Spend(g.textSize / 2)
		}
	}
	return filters
}

// eachPlace calls visit with the places of each word of a pattern, and of each word with the one before it. Slots and letter case play no part.
func (f *zoneFilters) eachPlace(pattern []byte, visit func(place *uint64)) {
	const golden, size = 0x9e3779b97f4a7c15, uint64(len(zoneFilters{}))
	var before uint64
	for at, first := 0, true; at < len(pattern); at++ {
		start, hash := at, uint64(0)
		for ; at < len(pattern) && (pattern[at]|0x20)-'a' < 26; at++ {
			hash = (hash ^ hash>>32 ^ uint64(pattern[at]|0x20)) * golden
		}
		if at == start {
			continue
		}
		visit(&f[hash>>52%size])
		visit(&f[hash>>40%size])
		if !first {
			visit(&f[(hash^before>>1)*golden>>52%size])
		}
		before, first = hash, false
	}
}
