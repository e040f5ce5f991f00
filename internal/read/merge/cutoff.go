package merge

import "github.com/shardlight/shardlight/internal/model/line"

// cutoff keeps the first few of the keys offered to it. Once it is full, no
// line after the last of them can be among a limited search's results.
type cutoff struct {
	order Order
	size  int
	keys  []line.Key // a heap, with the last key on top
	// kept has the same keys. A line of a diverted batch can come from two shards, and counts once.
	kept map[line.Key]struct{}
}

func (c *cutoff) reset(order Order, size int) {
	c.order, c.size, c.keys = order, size, c.keys[:0]
	if c.kept == nil {
		c.kept = map[line.Key]struct{}{}
	}
	clear(c.kept)
}

// key returns the cut-off, or nil while too few lines are known.
func (c *cutoff) key() *line.Key {
	if c.size == 0 || len(c.keys) < c.size {
		return nil
	}
	return &c.keys[0]
}

// offer reports whether k is kept. It sifts the heap itself, since with
// container/heap BenchmarkCutoff takes a fifth longer.
func (c *cutoff) offer(k *line.Key) bool {
	if last := c.key(); c.size == 0 || last != nil && !c.order.Before(k, last) {
		return false
	}
	if _, repeated := c.kept[*k]; repeated {
		return true
	}
	c.kept[*k] = struct{}{}
	if len(c.keys) < c.size {
		i := len(c.keys)
		c.keys = append(c.keys, *k)
		for ; i > 0 && c.order.Before(&c.keys[(i-1)/2], k); i = (i - 1) / 2 {
			c.keys[i] = c.keys[(i-1)/2]
		}
		c.keys[i] = *k
		return true
	}
	delete(c.kept, c.keys[0])
	i := 0
	for child := 1; child < len(c.keys); i, child = child, 2*child+1 {
		if child+1 < len(c.keys) && c.order.Before(&c.keys[child], &c.keys[child+1]) {
			child++
		}
		if !c.order.Before(k, &c.keys[child]) {
			break
		}
		c.keys[i] = c.keys[child]
	}
	c.keys[i] = *k
	return true
}

// room returns how many more keys would fit beside those up to k.
func (c *cutoff) room(k *line.Key) int {
	room := c.size
	for i := range c.keys {
		if !c.order.Before(k, &c.keys[i]) {
			room--
		}
	}
	return room
}
