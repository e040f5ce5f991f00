package packed

import "github.com/shardlight/shardlight/internal/storage/segment/rowset"

// pass has the arguments of the vector code that goes over an array's blocks.
//
// Plain code takes one block, which makes the windows read what lies around it. The vector code then
// takes the blocks that follow, until it meets one that is not in the windows or has a value of over 16 bits.
type pass struct {
	// These are of the first block to take, and blocks is how many there are at most.
	headers   *byte
	live, out *uint64
	blocks    int
	// data has size bytes of the array's lanes, from the offset start on.
	data        *byte
	start, size int64

	// No wanted value lies outside low and high.
	low, high uint64
	// set has whole pages, whose last number is last.
	set  *uint64
	last uint64
	// listed has count values, and room for one more block if that is at most full.
	listed      *uint16
	count, full int
}

// beginPass tells the windows whether a pass will use most of what it goes over, and returns what undoes that.
func (c *Cursor) beginPass(scanning bool) (end func()) {
	c.headers.Scanning, c.lanes.Scanning = scanning, scanning
	return c.endPass
}

func (c *Cursor) endPass() { c.headers.Scanning, c.lanes.Scanning = false, false }

// prepare points the pass at the blocks from this one on, and reports whether it can take any. out may be nil.
func (c *Cursor) prepare(p *pass, block int, live, out rowset.Set) bool {
	if !hasAVX512 {
		return false
	}
	headersStart, headers := c.headers.Held()
	at := c.array.Headers + int64(block)*headerBytes - headersStart
	lanesStart, lanes := c.lanes.Held()
	p.blocks = min(len(live)/BlockLanes-block, (len(headers)-int(at))/headerBytes)
	if at < 0 || p.blocks <= 0 {
		return false
	}
	p.headers, p.live = &headers[at], &live[block*BlockLanes]
	if out != nil {
		p.out = &out[block*BlockLanes:][:p.blocks*BlockLanes][0]
	}
	p.data, p.start, p.size = p.headers, 0, 0
	if len(lanes) > 0 {
		p.data, p.start, p.size = &lanes[0], lanesStart-c.array.Lanes, int64(len(lanes))
	}
	return true
}
