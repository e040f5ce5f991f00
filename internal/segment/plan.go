package segment

import (
	"github.com/shardlight/shardlight/internal/query"
)

// Plan is a query prepared for any number of Sources. It is safe for
// concurrent use.
type Plan struct {
	query *query.Query
}

// NewPlan prepares q.
func NewPlan(q *query.Query) *Plan { return &Plan{query: q} }

// Cache is the memory that a process's segments share.
type Cache struct{}

// NewCache returns a cache of about the given size.
func NewCache(int64) *Cache { return &Cache{} }
