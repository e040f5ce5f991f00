package sum

import (
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/diverted"
)

// Config describes a Gateway.
type Config struct {
	// Map returns the shard map in use.
	Map func() *shardmap.Map
	// MemoryBytes is the size of the pool from which the Hosts draw.
	MemoryBytes int
	// PagerBytes, if set, takes the place of maxPagerBytes. A test can so reach later ranges with few groups.
	PagerBytes int
}

// Gateway is what all the sums of one gateway share. It is safe for concurrent use.
type Gateway struct {
	// Diversions has the diverted batches that sums have met.
	Diversions diverted.Memory

	config       Config
	dictionaries dictionaries
	// largeTallies and largeSums are semaphores, with an element for each turn that is held.
	largeTallies, largeSums chan struct{}
	// pagers counts those that share the pool.
	pagers atomic.Int32
}

// NewGateway returns a Gateway that has learnt nothing yet.
func NewGateway(config Config) *Gateway {
	return &Gateway{config: config, largeTallies: make(chan struct{}, maxLargeTallies), largeSums: make(chan struct{}, maxLargeSums)}
}

// Pagers returns how many sums are sharing the pool for their later pages.
func (g *Gateway) Pagers() int { return int(g.pagers.Load()) }
