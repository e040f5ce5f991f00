// Package filter is the Bloom filter that is stored with each block of a
// segment. One small read tells a search that a word or an ID is not in the
// block, which it then need not open.
//
// The filter is a row of 64-byte buckets, and a key's bits all lie in one:
//
//	| 480 bits | checksum |
package filter

import (
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/shardlight/shardlight/internal/query"
	"github.com/shardlight/shardlight/internal/segment/codec"
)

// BucketSize divides the size of every filter.
const BucketSize = 64

const (
	bucketBits = 8 * (BucketSize - codec.ChecksumSize)
	// About 1 block in 600 is opened for nothing, which takes a millisecond or two.
	// A shard's day has 2,800 blocks.
	bitsPerKey = 16
	probes     = 6
)

func bucketOf(key uint64, buckets int) int { return int(key >> 32 * uint64(buckets) >> 32) }

// nextBit draws one of a key's bits.
func nextBit(state uint64) (next, bit uint64) {
	next = state*0x9e3779b97f4a7c15 + 1
	return next, next >> 32 * bucketBits >> 32
}

// appendFilter appends the filter of keys, which may repeat.
func appendFilter(dst []byte, keys []uint64) []byte {
	buckets := distinct(keys)*bitsPerKey/bucketBits + 1
	start := len(dst)
	dst = append(dst, make([]byte, buckets*BucketSize)...)
	for _, key := range keys {
		bucket := (*[BucketSize]byte)(dst[start+bucketOf(key, buckets)*BucketSize:])
		for range probes {
			var bit uint64
			key, bit = nextBit(key)
			bucket[bit>>3&63] |= 1 << (bit & 7)
		}
	}
	for at := start; at < len(dst); at += BucketSize {
		codec.Seal(dst[:at+bucketBits/8], at)
	}
	return dst
}

// distinct estimates how many keys differ, from how much of a bitmap they fill.
func distinct(keys []uint64) int {
	seen := make([]uint64, 1<<bits.Len(uint(len(keys)/64)))
	for _, key := range keys {
		seen[key>>6&uint64(len(seen)-1)] |= 1 << (key & 63)
	}
	size, set := float64(64*len(seen)), 0
	for _, word := range seen {
		set += bits.OnesCount64(word)
	}
	// Rounding to a multiple of 16 all but hides differences between processors.
	return int(math.Round(-size*math.Log(1-float64(set)/size)/16)) * 16
}

// Verify checks every bucket of a filter.
func Verify(filter []byte) error {
	for ; len(filter) > 0; filter = filter[BucketSize:] {
		if _, err := codec.Unseal(filter[:BucketSize]); err != nil {
			return err
		}
	}
	return nil
}

// Test is what a query demands of a filter. A nil Test demands nothing.
type Test struct {
	keys []uint64 // all of these
	all  []*Test  // and all of these
	any  []*Test  // and one of these, if there are any
}

// NewTest returns the test for a query.
func NewTest(n *query.Node) *Test {
	t := &Test{keys: termKeys(n.Terms)}
	if n.Op == query.And || n.Op == query.Or {
		for _, child := range n.Children {
			switch sub := NewTest(child); {
			case sub == nil && n.Op == query.Or:
				return nil
			case n.Op == query.Or:
				t.any = append(t.any, sub)
			case sub != nil:
				t.all = append(t.all, sub)
			}
		}
	}
	if len(t.keys)+len(t.all)+len(t.any) == 0 {
		return nil
	}
	return t
}

// Reads returns the most buckets that Passes can read.
func (t *Test) Reads() int {
	if t == nil {
		return 0
	}
	n := len(t.keys)
	for _, sub := range slices.Concat(t.all, t.any) {
		n += sub.Reads()
	}
	return n
}

// Stored is a filter in a file.
type Stored struct {
	File   io.ReaderAt
	Offset int64
	Size   int
	// Loaded, if set, is the whole filter, already verified.
	Loaded []byte
	// Bucket is scratch space, so that a probe allocates nothing.
	Bucket *[BucketSize]byte
}

// Passes reports whether the filter's block may have a match.
func (t *Test) Passes(f Stored) (bool, error) {
	if t == nil {
		return true, nil
	}
	for _, key := range t.keys {
		if ok, err := f.has(key); !ok {
			return false, err
		}
	}
	for _, sub := range t.all {
		if ok, err := sub.Passes(f); !ok {
			return false, err
		}
	}
	for _, sub := range t.any {
		if ok, err := sub.Passes(f); ok || err != nil {
			return ok, err
		}
	}
	return len(t.any) == 0, nil
}

func (f Stored) has(key uint64) (bool, error) {
	bucket, err := f.bucket(bucketOf(key, f.Size/BucketSize) * BucketSize)
	if err != nil {
		return false, err
	}
	for range probes {
		var bit uint64
		if key, bit = nextBit(key); bucket[bit>>3]&(1<<(bit&7)) == 0 {
			return false, nil
		}
	}
	return true, nil
}

func (f Stored) bucket(at int) ([]byte, error) {
	if f.Loaded != nil {
		return f.Loaded[at:], nil
	}
	if err := codec.ReadFull(f.File, f.Bucket[:], f.Offset+int64(at)); err != nil {
		return nil, err
	}
	return f.Bucket[:], Verify(f.Bucket[:])
}
