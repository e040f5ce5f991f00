package store

import "github.com/shardlight/shardlight/internal/segment"

// Count adds to c the matches with from <= time < to.
func (n *Snapshot) Count(p *segment.Plan, from, to int64, c *segment.Counts) segment.Counter {
	return n.each(from, to, func(in part) segment.Counter { return in.Count(p, from, to, c) })
}

// Fields calls fn with the name of each field of the lines with from <= time < to,
// a source in each step. It may repeat a name, or give one of a line just outside.
func (n *Snapshot) Fields(from, to int64, fn func(name string)) segment.Counter {
	return n.each(from, to, func(in part) segment.Counter {
		return oneStep(func() error {
			return in.Fields(from, to, func(name string, _ int) bool {
				fn(name)
				return true
			})
		})
	})
}

type oneStep func() error

func (step oneStep) Next() (done bool, err error) { return true, step() }
func (oneStep) Close()                            {}

func (n *Snapshot) each(from, to int64, begin func(part) segment.Counter) *counter {
	n.store.host.searched.note()
	c := &counter{store: n.store, begin: begin}
	for i := range n.parts() {
		if part := n.part(i); from < to && part.overlaps(from, to-1) {
			c.left = append(c.left, part)
		}
	}
	return c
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
