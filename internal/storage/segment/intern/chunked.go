package intern

// Chunked is a list that grows without being copied, so it never takes twice its
// size, and no append takes long. The zero value is an empty list.
type Chunked[T any] struct {
	full [][]T
	last []T
	size int // of the full chunks
}

// Len returns the number of items.
func (c *Chunked[T]) Len() int { return c.size + len(c.last) }

// Append adds an item.
func (c *Chunked[T]) Append(item T) {
	if len(c.last) == cap(c.last) {
		c.addChunk()
	}
	c.last = append(c.last, item)
}

// AppendAll adds several items.
func (c *Chunked[T]) AppendAll(items []T) {
	for len(items) > 0 {
		if len(c.last) == cap(c.last) {
			c.addChunk()
		}
		fitting := min(len(items), cap(c.last)-len(c.last))
		c.last, items = append(c.last, items[:fitting]...), items[fitting:]
	}
}

func (c *Chunked[T]) addChunk() {
	const leastItems, mostItems = 1 << 6, 1 << 13
	c.full, c.size = append(c.full, c.last), c.Len()
	c.last = make([]T, 0, min(max(2*cap(c.last), leastItems), mostItems))
}

// Chunks returns all the items, in order.
func (c *Chunked[T]) Chunks() [][]T { return append(c.full, c.last) }
