package explore

import (
	"math/rand/v2"
	"slices"
	"sync"
)

// A client ends each connection of a tail after a while, and resumes at the same gateway. So a gateway keeps what its last
// connections remembered. That only ever clears a batch of doubt, so it holds for any of a connection's cursors, and need not be there.

// maxEndedConnections take 128 KiB each, and their spans.
const maxEndedConnections = 64

// endedConnections are a gateway's, oldest first. The zero value is ready, and safe for concurrent use.
type endedConnections struct {
	mu   sync.Mutex
	list []endedConnection
}

type endedConnection struct {
	id   uint64
	seen *seen
}

// begin names a new connection, and gives it the memory of the one that made its cursor.
func (e *endedConnections) begin(p *progress) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.IndexFunc(e.list, func(c endedConnection) bool { return c.id == p.connection }); i >= 0 {
		p.seen.earlier = e.list[i].seen
	}
	p.connection = 1 + rand.Uint64N(connectionTag-1)
}

// end keeps a connection's memory, if its cursor needs that. The connection must take no more replies.
func (e *endedConnections) end(p *progress) {
	if !p.hasForgotten() {
		return
	}
	kept := &seen{oldest: p.seen.oldest, unknown: p.seen.unknown}
	kept.file(p.seen.older)
	kept.file(p.seen.newer)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.list = append(slices.Delete(e.list, 0, max(0, len(e.list)+1-maxEndedConnections)), endedConnection{p.connection, kept})
}

// hasForgotten reports whether the tail has shown batches that its cursor does not list.
func (p *progress) hasForgotten() bool {
	return slices.ContainsFunc(p.shards, func(s shardProgress) bool { return slices.ContainsFunc(s.forgotten, wasShown) })
}
