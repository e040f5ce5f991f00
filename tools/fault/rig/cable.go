package rig

import (
	"os"
	"sync"
	"time"
)

// cablePackets is how many packets may be on their way from one host. Past that,
// they wait in the host's own device queue.
const cablePackets = 1024

// cable carries one host's packets in order, each a fixed time late.
type cable struct {
	delay  time.Duration
	flying chan *packet
}

type packet struct {
	to    *os.File
	due   time.Time
	bytes []byte
}

var packets = sync.Pool{New: func() any { return new(packet) }}

func newCable(delay time.Duration) *cable {
	c := &cable{delay: delay}
	if delay > 0 {
		c.flying = make(chan *packet, cablePackets)
		go c.deliver() // until the process ends
	}
	return c
}

// send does not keep bytes. A write that fails is one more lost packet.
func (c *cable) send(to *os.File, bytes []byte) {
	if c.delay == 0 {
		_, _ = to.Write(bytes)
		return
	}
	p, _ := packets.Get().(*packet)
	*p = packet{to, time.Now().Add(c.delay), append(p.bytes[:0], bytes...)}
	c.flying <- p
}

func (c *cable) deliver() {
	for p := range c.flying {
		time.Sleep(time.Until(p.due))
		_, _ = p.to.Write(p.bytes)
		packets.Put(p)
	}
}
