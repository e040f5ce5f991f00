package text

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// posting is one of the varints of an entry's postings.
type posting struct{ entry, value uint32 }

// postingSorter gathers the postings of each entry. They are the largest part of a merge of free text,
// so it sorts and encodes them a million at a time, which leaves them a quarter of their size.
type postingSorter struct {
	count    int
	unsorted intern.Chunked[posting]
	sorted   []sortedPostings
	// places is memory for sort.
	places []uint32
}

// sortedPostings has some postings of each entry in turn. sizes has a varint for each entry.
type sortedPostings struct{ sizes, postings []byte }

func (s *postingSorter) add(postings []posting) {
	s.unsorted.AppendAll(postings)
	s.count += len(postings)
}

// sortIfFull waits for a posting for each entry too, since a sort goes through all of those.
func (s *postingSorter) sortIfFull(entries int, meter *query.Meter) {
	const leastPostings = 1_000_000
	if s.unsorted.Len() >= max(leastPostings, entries) {
		s.setAside(entries, meter)
	}
}

func (s *postingSorter) setAside(entries int, meter *query.Meter) {
	const entriesAtOnce = 8 << 10
	lists := s.sort(entries, meter)
	sizes, start := make([]byte, 0, entries+len(lists.Text)/128), uint32(0)
	for ends := range slices.Chunk(lists.Ends, entriesAtOnce) {
		meter.Spend(len(ends))
		for _, end := range ends {
			sizes, start = binary.AppendUvarint(sizes, uint64(end-start)), end
		}
	}
	s.sorted = append(s.sorted, sortedPostings{sizes, lists.Text})
}

// sort takes the unsorted postings, and returns those of each entry. The next call overwrites the Ends.
func (s *postingSorter) sort(entries int, meter *query.Meter) intern.List {
	// Each entry's place starts as its size, becomes its start, and is filled up to its end.
	places := s.clearPlaces(entries)
	for _, some := range s.unsorted.Chunks() {
		meter.Spend(len(some))
		for _, p := range some {
			places[p.entry] += uint32(bits.Len32(p.value|1)+6) / 7
		}
	}
	postings := make([]byte, sizesToStarts(places))
	for _, some := range s.unsorted.Chunks() {
		meter.Spend(2 * len(some))
		for _, p := range some {
			at := places[p.entry]
			if p.value >= 1<<14 {
				places[p.entry] += uint32(binary.PutUvarint(postings[at:], uint64(p.value)))
				continue
			}
			// Sizes of one byte and of two come in no order, so there is no branch between them.
			long := (0x7f - p.value) >> 31
			postings[at+long] = byte(p.value >> 7)
			postings[at], places[p.entry] = byte(p.value|long<<7), at+1+long
		}
	}
	s.unsorted = intern.Chunked[posting]{}
	return intern.List{Text: postings, Ends: places}
}

func (s *postingSorter) clearPlaces(entries int) []uint32 {
	s.places = intern.Grow(s.places, entries-len(s.places))[:entries]
	clear(s.places)
	return s.places
}

func sizesToStarts(places []uint32) (total uint32) {
	for entry, size := range places {
		places[entry] = total
		total += size
	}
	return total
}

// finish returns all the postings of each entry, and empties the sorter.
func (s *postingSorter) finish(entries int, meter *query.Meter) intern.List {
	defer func() { *s = postingSorter{} }()
	if len(s.sorted) == 0 {
		return s.sort(entries, meter)
	}
	s.setAside(entries, meter)
	places := s.clearPlaces(entries)
	for _, part := range s.sorted {
		part.each(meter, func(entry int, list []byte) { places[entry] += uint32(len(list)) })
	}
	postings := make([]byte, sizesToStarts(places))
	for _, part := range s.sorted {
		part.each(meter, func(entry int, list []byte) { places[entry] += uint32(copy(postings[places[entry]:], list)) })
	}
	return intern.List{Text: postings, Ends: places}
}

// each visits the entries that have postings.
func (s sortedPostings) each(meter *query.Meter, visit func(entry int, list []byte)) {
	for entry, at, start := 0, 0, 0; at < len(s.sizes); entry++ {
		if s.sizes[at] == 0 {
			at++
			continue
		}
		var size int
		size, at = varint(s.sizes, at)
		visit(entry, s.postings[start:][:size])
		start += size
		meter.Spend(4)
	}
}
