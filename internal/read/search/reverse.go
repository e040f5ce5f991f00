package search

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/read/merge"
)

// A page that is delivered against the order of its scan, as the newest lines
// are by default, cannot start until the scan has ended. A small one is held in
// memory. What does not fit is found by its keys alone, and then streamed by a second
// scan that runs the other way.
const (
	maxHeldBytes = 16 << 20
	// maxKeepingPages is how many pages keep their held lines during a second scan, which lasts as long as the reader takes.
	// Further ones read those lines again, so that slow readers leave memory for other searches.
	maxKeepingPages = 2
	// MaxReverseLines bounds such a page, at metLineBytes a line.
	MaxReverseLines = 2_000_000

	// The scan of a held page ends early enough to write it at 100 MB/s, which is about a gigabit link.
	writeTimePerByte = 10 * time.Nanosecond

	sizeBytes = 4
	// A page starts with room for up to this many lines, of the usual size.
	firstHeldLines, firstHeldBytes = 512, 224 << 10
	// Memory is taken from the pool this much at a time.
	takeBytes = 256 << 10
)

var errTooManyToReverse = fmt.Errorf("more than %d lines match, which is too many to deliver in this order: "+
	"lower the limit, use order=desc with newest and order=asc with oldest, or give only a time range", MaxReverseLines)

// held is a page that waits for its scan to end.
type held struct {
	memory merge.Memory
	met    metLines
	bodies []byte // from package scratch: each body, and then its size
	// lines counts the bodies, and last is the place of the last.
	lines    int64
	last     merge.Place
	keysOnly bool // no more bodies fit
	taken    int
}

func (h *held) add(at merge.Place, body []byte) error {
	if len(h.met.hashes) == MaxReverseLines {
		return errTooManyToReverse
	}
	h.met.add(at.Key)
	if !h.keysOnly {
		if h.keep(body) {
			h.lines, h.last = h.lines+1, at
			return nil
		}
		h.keysOnly = true
	}
	if h.reserve(min(cap(h.bodies), maxHeldBytes)) {
		return nil
	}
	h.release() // The second scan can read the bodies again.
	if !h.reserve(0) {
		return ErrBusy
	}
	return nil
}

// keep copies a body, and reports whether there was room.
func (h *held) keep(body []byte) bool {
	need, room := len(h.bodies)+len(body)+sizeBytes, cap(h.bodies)
	if need > room {
		room = min(max(need, 2*room, firstHeldBytes), maxHeldBytes)
	}
	if need > room || !h.reserve(room) {
		return false
	}
	if room > cap(h.bodies) {
		larger := append(scratch.Bytes(room)[:0], h.bodies...)
		scratch.Free(h.bodies)
		h.bodies = larger
	}
	h.bodies = binary.LittleEndian.AppendUint32(append(h.bodies, body...), uint32(len(body)))
	return true
}

// pop removes the last body, which is good until release.
func (h *held) pop() []byte {
	end := len(h.bodies) - sizeBytes
	start := end - int(binary.LittleEndian.Uint32(h.bodies[end:]))
	body := h.bodies[start:end]
	h.bodies = h.bodies[:start]
	return body
}

func (h *held) reserve(bodyBytes int) bool {
	short := bodyBytes + len(h.met.hashes)*metLineBytes - h.taken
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
	scratch.Free(h.bodies)
	h.bodies, h.lines, h.taken = nil, 0, 0
}

func (s *scanner) reversePage(p Page) (Outcome, error) {
	c := s.call
	h := held{memory: c.permit, met: metLines{hashes: make([]uint64, 0, min(p.Limit, firstHeldLines))}}
	defer h.release()
	o, err := s.findPage(p, &h)
	if err != nil {
		return o, err
	}
	if h.keysOnly {
		s.close()
		select {
		case c.service.keepingPages <- struct{}{}:
			defer func() { <-c.service.keepingPages }()
		default:
			h.release()
		}
		return c.streamPage(p, o, &h)
	}
	return o, h.writeTo(c)
}

func (h *held) writeTo(c *Call) error {
	for len(h.bodies) > 0 {
		if _, err := c.Write(h.pop()); err != nil {
			return err
		}
	}
	return nil
}

// writeTime is how long writeTo will take.
func (h *held) writeTime() time.Duration {
	return time.Duration(max(len(h.bodies)-outputBytes, 0)) * writeTimePerByte
}

func (s *scanner) findPage(p Page, h *held) (Outcome, error) {
	return s.page(p, func(body []byte) error {
		err := h.add(s.merge.LastPlace(), body)
		s.keysOnly = h.keysOnly
		s.writeTime = h.writeTime()
		return err
	})
}

// streamPage delivers the marked lines, last first. It leaves out those that
// have arrived since, so that the page keeps to its limit.
func (c *Call) streamPage(p Page, found Outcome, h *held) (Outcome, error) {
	back := Page{Plan: p.Plan, Order: !p.Order, End: p.Order.Previous(h.met.firsts[0])}
	back.Start = back.Order.Previous(found.Position)
	// At either end, a key may have lines in several clusters, of which only some are to be streamed.
	after, upTo := merge.Place{Key: p.Start, Pending: p.Pending}, merge.Place{Key: found.Position, Pending: found.Pending}
	if h.lines > 0 {
		back.End, after = h.last.Key, h.last
		if after.Pending > 0 {
			back.End = p.Order.Previous(back.End)
		}
	}
	s := c.newScanner(p.Plan, c.mergeOf(back))
	defer s.close()
	s.writeTime = h.writeTime()
	marked := found.Lines
	found.Lines = 0
	streamed, err := s.page(back, func(body []byte) error {
		at := merge.Place{Key: s.merge.Last(), Pending: c.Remotes() - s.merge.LastPlace().Pending}
		if !p.Order.Precedes(after, at) || p.Order.Precedes(upTo, at) || !h.met.has(at.Key, back.Order) {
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
		found.More, found.Position, found.Pending = true, p.Start, p.Pending
		for i := range found.Shards {
			found.Shards[i] = Cut
		}
		return found, nil
	}
	// There is no time for the held lines after a scan that was cut short, and any shard may have some of them.
	dropped := streamed.More && h.lines > 0
	if !dropped {
		found.Lines += h.lines
		if err := h.writeTo(c); err != nil {
			return found, err
		}
	}
	// A shard can go missing, and a line that was never acknowledged can be on one replica and not the
	// next. Any shard may have the lines that should take their place, and it is too late to send those.
	short := found.More && found.Lines < marked
	for i, standing := range streamed.Shards {
		if standing != Answered || dropped {
			found.Shards[i] = Gap
		} else if short && found.Shards[i] == Answered {
			found.Shards[i] = Short
		}
	}
	return found, nil
}
