// Package idfilter tells, with one small read, that a segment lacks an ID.
//
// It is a Bloom filter of the words that are likely to be rare: long words with
// a digit, and pairs of numbers such as 88-4123. A search for one over many days
// so reads one page of most segments, and nothing else.
package idfilter

import (
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/model/pb"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/lex"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// A key sets probes bits in one bucket. At bitsPerKey, about one absent key in a hundred passes.
const (
	bucketBytes = 64
	bitsPerKey  = 10
	probes      = 7
)

// Filter says where a filter is stored.
type Filter struct {
	Offset  int64
	Buckets int
}

// Walk encodes or decodes the Filter's description.
func (f *Filter) Walk(c *pb.Codec) {
	pb.Uint(c, 1, &f.Offset)
	pb.Uint(c, 2, &f.Buckets)
}

// Range returns where the filter lies.
func (f *Filter) Range() page.Range {
	return page.Range{From: f.Offset, To: f.Offset + int64(f.Buckets)*bucketBytes}
}

// Copy writes the filter to another file.
func (f *Filter) Copy(out *page.Writer, file *page.File) Filter {
	window, copied := file.Window(), Filter{out.Offset(), f.Buckets}
	defer window.Close()
	for offset := f.Offset; offset < f.Range().To; offset += bucketBytes {
		out.Write(window.At(offset, bucketBytes))
	}
	return copied
}

func bucketOf(key uint64, buckets int) int { return int(key >> 32 * uint64(buckets) >> 32) }

// bitsOf returns a word whose every nine bits name one bit of the key's bucket.
func bitsOf(key uint64) uint64 { return bits.RotateLeft64(key, 32) * 0x9e3779b97f4a7c15 >> 1 }

// Builder gathers the keys of a segment's values. The zero value is ready to use.
type Builder struct {
	keys intern.Chunked[uint64]
	// recent keeps most repeats out of keys.
	recent [1 << 12]uint64

	// The rest is memory for reuse.
	spans spans
	fresh []uint64
	pair  lex.Columns
}

// add overwrites the keys. New and repeated ones alternate at random, so it has no branch on that.
func (b *Builder) add(keys ...uint64) {
	count := 0
	for _, key := range keys {
		seen, fresh := &b.recent[key%uint64(len(b.recent))], 0
		if *seen != key|1 { // The place tells the lowest bit, and no key is taken for an empty place.
			fresh = 1
		}
		keys[count], *seen = key, key|1
		count += fresh
	}
	b.keys.AppendAll(keys[:count])
}

// AddPlain notes the keys of a folded text, given its words. For plain values those are all the keys.
func (b *Builder) AddPlain(folded []byte, words *lex.Columns) {
	count := b.spans.find(words, hasVectors)
	b.fresh = slices.Grow(b.fresh[:0], count)[:count]
	for i := range b.fresh {
		b.fresh[i] = xxh3.Hash(folded[b.spans.starts[i]:b.spans.ends[i]])
	}
	b.add(b.fresh...)
}

// HasKey reports whether a number of so many bytes has a key, or else a pair of numbers, with its joiner.
func HasKey(size int, isPair bool) bool {
	if isPair {
		return size > minPairDigits
	}
	return size >= minNumberBytes
}

// AddNumbers notes the keys of some numbers, or of some pairs of numbers, which lie between those bounds in a text.
func (b *Builder) AddNumbers(text []byte, starts, ends []int, arePairs bool) {
	b.fresh = b.fresh[:0]
	for i, end := range ends {
		if HasKey(end-starts[i], arePairs) {
			b.fresh = append(b.fresh, xxh3.Hash(text[starts[i]:end]))
		}
	}
	b.add(b.fresh...)
}

// AddWord notes the key of one of the query.IndexWords of a value.
func (b *Builder) AddWord(word []byte) {
	if isID(len(word), countDigits(intern.String(word))) {
		b.add(xxh3.Hash(word))
	}
}

// AddEscaped notes the pairs whose first number starts after a written-out escape, as in %2088-4123.
// It takes one of the query.IndexTexts of a value that is not plain, and its variable words.
func (b *Builder) AddEscaped(folded []byte, variables []lex.Word) {
	const maxEscapeBytes = len("012")
	for i := 1; i < len(variables); i++ {
		first := variables[i-1]
		if first.Start == 0 || !lex.StartsEscape(folded[first.Start-1]) || !lex.IsJoiner(folded[first.End]) {
			continue
		}
		for start := first.Start + 1; start < first.End && int(start-first.Start) <= maxEscapeBytes; start++ {
			if countDigits(intern.String(folded[start:first.End])) == int(first.End-start) {
				b.pair.Len = 0
				b.pair.Append(lex.Word{Start: start, End: first.End, Class: lex.Digit | lex.Joined}, 0)
				b.pair.Append(variables[i], 0)
				b.AddPlain(folded, &b.pair)
			}
		}
	}
}

// Keys returns those that have been noted, with repeats.
func (b *Builder) Keys() []uint64 { return slices.Concat(b.keys.Chunks()...) }

// Write stores the filter.
func (b *Builder) Write(out *page.Writer, meter *query.Meter) Filter {
	f := Filter{Buckets: 1 + b.distinct(meter)*bitsPerKey/(8*bucketBytes)}
	filter := make([]byte, f.Buckets*bucketBytes)
	for _, keys := range b.keys.Chunks() {
		meter.Spend(4 * len(keys))
		for k, key := range keys {
			const ahead = 16
			intern.Prefetch(&filter[bucketOf(keys[min(k+ahead, len(keys)-1)], f.Buckets)*bucketBytes])
			bucket := (*[bucketBytes]byte)(filter[bucketOf(key, f.Buckets)*bucketBytes:])
			for i, places := 0, bitsOf(key); i < probes; i, places = i+1, places>>9 {
				bucket[places>>3&63] |= 1 << (places & 7)
			}
		}
	}
	f.Offset = out.Write(filter)
	return f
}

// distinct estimates how many different keys there are, from how many bits of a bitmap they leave clear.
func (b *Builder) distinct(meter *query.Meter) int {
	size := 2*b.keys.Len() + 1
	seen := rowset.New(size)
	for _, keys := range b.keys.Chunks() {
		meter.Spend(len(keys))
		for _, key := range keys {
			seen.Add(bucketOf(key, size))
		}
	}
	return int(-float64(size) * math.Log(1-float64(seen.Count())/float64(size)))
}

// Test is what one leaf asks of a filter: all of some keys.
type Test []uint64

// maxKeys bounds the reads for one leaf. Three already let only one segment in a million pass.
const maxKeys = 3

// NewTest returns the keys that a segment has if one of its values matches the leaf.
func NewTest(leaf *query.Node) Test {
	var test Test
	for _, t := range leaf.Terms {
		if t.Whole() && isID(len(t.Word), countDigits(t.Word)) {
			test = append(test, xxh3.HashString(t.Word))
		}
	}
	text := leaf.Folded
	if leaf.Op == query.Exact && query.Plain(leaf.Value) {
		text = leaf.Value
	}
	if leaf.Kind == query.Untyped && (leaf.Op == query.Text || leaf.Op == query.Exact) && slices.ContainsFunc(intern.Bytes(text), lex.IsJoiner) && query.Plain(text) {
		var s lex.Scanner
		var words lex.Columns
		var found spans
		s.Scan(text)
		s.AppendWords(&words, 0, 0)
		for i := range found.find(&words, false) {
			if span := s.Folded[found.starts[i]:found.ends[i]]; slices.ContainsFunc(span, lex.IsJoiner) {
				test = append(test, xxh3.Hash(span))
			}
		}
	}
	return test[:min(len(test), maxKeys)]
}

// Passes reports whether the segment may have a value that matches the test's leaf.
func (f *Filter) Passes(test Test, file *page.File) bool {
	window := file.Window()
	defer window.Close()
	has := func(key uint64) bool {
		bucket := window.At(f.Offset+int64(bucketOf(key, f.Buckets))*bucketBytes, bucketBytes)
		for i, places := 0, bitsOf(key); i < probes; i, places = i+1, places>>9 {
			if bucket[places>>3&63]>>(places&7)&1 == 0 {
				return false
			}
		}
		return true
	}
	return !slices.ContainsFunc(test, func(key uint64) bool { return !has(key) })
}
