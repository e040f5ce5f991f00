package store

import "github.com/shardlight/shardlight/internal/segment"

// Count adds to c the matches with from <= time < to.
func (n *Snapshot) Count(p *segment.Plan, from, to int64, c *segment.Counts) segment.Counter {
	total := &counter{store: n.store, begin: func(in part) segment.Counter { return in.Count(p, from, to, c) }}
	for i := range n.parts() {
		if part := n.part(i); from < to && part.overlaps(from, to-1) {
			total.left = append(total.left, part)
		}
	}
	return total
}

// counter counts one source after another.
type counter struct {
	store   *Store
	begin   func(part) segment.Counter
	left    []part
	current segment.Counter // of left[0], once begun
}

func (c *counter) Next() (done bool, err error) {
	if len(c.left) == 0 {
		return true, nil
	}
	if c.current == nil {
		c.current = c.begin(c.left[0])
	}
	if done, err = c.current.Next(); err != nil {
		return false, c.store.readFailed(c.left[0].file, err)
	}
	if done {
		c.Close()
		c.left = c.left[1:]
	}
	return len(c.left) == 0, nil
}

func (c *counter) Close() {
	if c.current != nil {
		c.current.Close()
		c.current = nil
	}
}
