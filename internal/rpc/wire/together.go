package wire

import (
	"bufio"
	"encoding/binary"
)

// maxTogetherBytes bounds what a deferred function waits for. It holds several searches' requests for a whole sector.
const maxTogetherBytes = 512 << 10

// Defer runs f once the messages that were written together with the present one
// have been handled. It is for Handle alone. If the connection breaks first, f is dropped.
func (c *Conn) Defer(f func()) { c.deferred = append(c.deferred, f) }

// moreCameTogether reports whether the next frame has begun to arrive, and is worth waiting for.
// Reads, packets and TLS records end anywhere, but a write ends with a frame.
func (c *Conn) moreCameTogether(buffer *bufio.Reader) bool {
	if buffer.Buffered() == 0 {
		return false
	}
	size, err := buffer.Peek(4)
	if err != nil {
		return false
	}
	c.deferredBytes += headerSize + int(binary.LittleEndian.Uint32(size))
	return c.deferredBytes <= maxTogetherBytes
}

func (c *Conn) runDeferred() {
	for _, f := range c.deferred {
		f()
	}
	clear(c.deferred)
	c.deferred, c.deferredBytes = c.deferred[:0], 0
}
