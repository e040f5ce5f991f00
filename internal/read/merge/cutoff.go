package merge

import (
	"slices"
	"sort"

	"github.com/shardlight/shardlight/internal/model/line"
)

// cutoff keeps the first few of the keys offered to it. Once it is full, no
// line after the last of them can be among a limited search's results.
type cutoff struct {
	order Order
	size  int
	keys  []line.Key // in order
	// newcomers is memory for offer.
	newcomers []newcomer
}

// newcomer is a key, and how many of those that were already kept come before it.
type newcomer struct {
	key   line.Key
	after int
}

func (c *cutoff) reset(order Order, size int) { c.order, c.size, c.keys = order, size, c.keys[:0] }

// key returns the cut-off, or nil while too few lines are known.
func (c *cutoff) key() *line.Key {
	if c.size == 0 || len(c.keys) < c.size {
		return nil
	}
	return &c.keys[c.size-1]
}

// offer takes the keys of a frame's lines, which must have been checked.
func (c *cutoff) offer(lines []byte) {
	c.newcomers = c.newcomers[:0]
	for at := 0; len(lines) > 0; lines = lines[lineBytes(lines):] {
		key := line.KeyFromBytes(lines)
		at = c.countUpTo(&key, at)
		if at+len(c.newcomers) >= c.size {
			break
		}
		// A line of a diverted batch can come from two shards, and counts once.
		if repeated := at > 0 && c.keys[at-1] == key; repeated {
			continue
		}
		c.newcomers = append(c.newcomers, newcomer{key, at})
	}
	end := len(c.keys)
	keys := slices.Grow(c.keys, len(c.newcomers))[:end+len(c.newcomers)]
	for i, n := range slices.Backward(c.newcomers) {
		copy(keys[n.after+i+1:], keys[n.after:end])
		keys[n.after+i], end = n.key, n.after
	}
	c.keys = keys[:min(len(keys), c.size)]
}

// countUpTo returns how many of the keys do not come after k, which is known to be so many at least.
func (c *cutoff) countUpTo(k *line.Key, least int) int {
	rest := c.keys[least:]
	return least + sort.Search(len(rest), func(i int) bool { return c.order.Before(k, &rest[i]) })
}

// room returns how many more keys would fit beside those up to k.
func (c *cutoff) room(k *line.Key) int { return c.size - c.countUpTo(k, 0) }
