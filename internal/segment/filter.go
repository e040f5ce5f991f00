package segment

import (
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

// filter is a Bloom filter of a block's words, and of each two neighbouring
// words that both hold a digit.
type filter []byte

const filterBitsPerKey, filterProbes = 16, 6

func hasDigit(s string) bool { return strings.ContainsAny(s, "0123456789") }

func pairKey(a, b uint64) uint64 { return a*0x9e3779b97f4a7c15 + b }

func newFilter(lines []line.Line) filter {
	keys := map[uint64]struct{}{}
	var folded []byte
	add := func(value string) {
		var previous uint64
		for word := range query.Words(value) {
			folded = query.AppendFold(folded[:0], word)
			h := xxh3.Hash(folded)
			keys[h] = struct{}{}
			if !hasDigit(word) {
				h = 0
			} else if previous != 0 {
				keys[pairKey(previous, h)] = struct{}{}
			}
			previous = h
		}
	}
	for i := range lines {
		add(lines[i].Message)
		for _, f := range lines[i].Fields {
			add(f.Value)
		}
	}
	f := make(filter, len(keys)*filterBitsPerKey/8+1)
	for key := range keys {
		for i := range filterProbes {
			at, bit := f.probe(key, i)
			f[at] |= bit
		}
	}
	return f
}

func (f filter) probe(key uint64, i int) (at uint64, bit byte) {
	n := (key + uint64(i)*(key>>32|1)) % uint64(len(f)*8)
	return n / 8, 1 << (n % 8)
}

func (f filter) has(key uint64) bool {
	for i := range filterProbes {
		if at, bit := f.probe(key, i); f[at]&bit == 0 {
			return false
		}
	}
	return true
}

// admits reports whether the block may hold a line that matches n.
func (f filter) admits(n *query.Node) bool {
	if n.Op == query.And || n.Op == query.Or {
		for _, c := range n.Children {
			if ok := f.admits(c); ok == (n.Op == query.Or) {
				return ok
			}
		}
		return n.Op == query.And
	}
	var previous uint64
	for _, t := range n.Terms {
		h := xxh3.HashString(t.Word)
		if t.Whole() && !f.has(h) {
			return false
		}
		if !t.Whole() || !hasDigit(t.Word) {
			h = 0
		} else if t.Joined && previous != 0 && !f.has(pairKey(previous, h)) {
			return false
		}
		previous = h
	}
	return true
}
