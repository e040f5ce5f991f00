package search

import (
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/merge"
)

// A page that is delivered against the order of its scan, as the newest lines
// are by default, cannot start until the scan has ended. A small one is held in
// memory. A large one is found by its keys alone, and then streamed by a second
// scan that runs the other way.
const (
	maxHeldBytes = 16 << 20
	// MaxReverseLines bounds such a page, at markBytes a line.
	MaxReverseLines = 2_000_000

	markBytes = 16
	// A page starts with room for up to this many lines.
	firstHeldLines = 512
	// Memory is taken from the pool this much at a time.
	takeBytes = 256 << 10
)

var errTooManyToReverse = fmt.Errorf("more than %d lines match, which is too many to deliver in this order: "+
	"lower the limit, use order=desc with newest and order=asc with oldest, or give only a time range", MaxReverseLines)

// mark stands for a line of the page. The second scan can meet lines that
// arrived after the first, and delivers only the marked ones, so that the page
// keeps to its limit.
type mark struct {
	time int64
	id   uint64 // a hash
}

func markOf(key line.Key) mark {
	id := key.ID.Bytes()
	return mark{key.Time, xxh3.Hash(id[:])}
}

// held is a page that waits for its scan to end.
type held struct {
	memory   merge.Memory
	first    line.Key
	marks    []mark
	bodies   [][]byte // each keeps its frame alive
	keysOnly bool

	bodyBytes, taken int
}

func (h *held) add(key line.Key, body []byte) error {
	if len(h.marks) == MaxReverseLines {
		return errTooManyToReverse
	}
	if len(h.marks) == 0 {
		h.first = key
	}
	h.marks = append(h.marks, markOf(key))
	if !h.keysOnly {
		h.bodies, h.bodyBytes = append(h.bodies, body), h.bodyBytes+len(body)
		if h.bodyBytes <= maxHeldBytes && h.reserve() {
			return nil
		}
		h.keysOnly, h.bodies, h.bodyBytes = true, nil, 0
		h.release()
	}
	if !h.reserve() {
		return ErrBusy
	}
	return nil
}

func (h *held) reserve() bool {
	short := h.bodyBytes + len(h.marks)*markBytes - h.taken
	if short <= 0 {
		return true
	}
	n := max(short, takeBytes)
	if !h.memory.Take(n) {
		return false
	}
	h.taken += n
	return true
}

func (h *held) release() {
	h.memory.Give(h.taken)
	h.taken = 0
}

func (c *Call) reversePage(p Page) (Outcome, error) {
	room := min(p.Limit, firstHeldLines)
	h := held{memory: c.ticket, marks: make([]mark, 0, room), bodies: make([][]byte, 0, room)}
	defer h.release()
	o, err := c.findPage(p, &h)
	if err != nil {
		return o, err
	}
	if h.keysOnly {
		return c.streamPage(p, o, &h)
	}
	for _, body := range slices.Backward(h.bodies) {
		if _, err := c.Write(body); err != nil {
			return o, err
		}
	}
	return o, nil
}

func (c *Call) findPage(p Page, h *held) (Outcome, error) {
	s := c.newScanner(p.Query, p.merge(c.Shards))
	defer s.close()
	return s.page(p, func(body []byte) error {
		err := h.add(s.merge.Last(), body)
		s.request.KeysOnly = h.keysOnly
		return err
	})
}

// streamPage delivers the marked lines, last first.
func (c *Call) streamPage(p Page, found Outcome, h *held) (Outcome, error) {
	back := Page{Query: p.Query, Order: !p.Order, End: p.Order.Previous(h.first)}
	back.Start = back.Order.Previous(found.Position)
	s := c.newScanner(p.Query, back.merge(c.Shards))
	defer s.close()
	marks := h.marks
	found.Lines = 0
	streamed, err := s.page(back, func(body []byte) error {
		var marked bool
		if marks, marked = takeMark(marks, markOf(s.merge.Last()), back.Order); !marked {
			return nil
		}
		found.Lines++
		_, err := c.Write(body)
		return err
	})
	if err != nil {
		return found, err
	}
	if found.Lines == 0 && streamed.More { // nothing was passed over: the next page starts here again
		found.More, found.Position = true, p.Start
		for i := range found.Shards {
			found.Shards[i] = Cut
		}
		return found, nil
	}
	for i, standing := range streamed.Shards {
		if standing != Answered {
			found.Shards[i] = Gap
		}
	}
	return found, nil
}

// takeMark looks for m at the end of marks, and drops the marks that a scan in
// that order has passed.
func takeMark(marks []mark, m mark, order merge.Order) (rest []mark, found bool) {
	at := line.FirstKey(m.time)
	for i, candidate := range slices.Backward(marks) {
		if candidate == m {
			return marks[:i], true
		}
		if other := line.FirstKey(candidate.time); order.Before(&at, &other) {
			break
		} else if candidate.time != m.time {
			marks = marks[:i]
		}
	}
	return marks, false
}
