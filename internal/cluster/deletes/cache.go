package deletes

import (
	"context"
	"sync"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Cache holds records in a gateway's memory, from the first restore that needs them. Of a volume it keeps the summary.
// It is safe for concurrent use.
type Cache struct {
	Sources Sources
	Keys    KeySource

	records sync.Map // deletion.ID → *deletion.Record, unlocked
}

// InForce returns a map's deletes. It fails if it cannot get or unlock one.
func (c *Cache) InForce(ctx context.Context, m *shardmap.Map) (set deletion.Set, err error) {
	for _, d := range m.Deletions {
		if !d.NeedsRecord() {
			continue
		}
		r, err := c.Get(ctx, m, d.ID)
		if err != nil {
			return nil, err
		}
		set = append(set, r)
	}
	return set, nil
}

// Folded reports whether one of a map's volumes has taken a record in. One that cannot be had or unlocked counts as not having it.
func (c *Cache) Folded(ctx context.Context, m *shardmap.Map, id deletion.ID) bool {
	for _, d := range m.Deletions {
		if d.Folded == 0 || d.Lost {
			continue
		}
		if volume, err := c.Get(ctx, m, d.ID); err == nil {
			if found, _ := (deletion.Set{volume}).Find(id); found != nil {
				return true
			}
		}
	}
	return false
}

// Get returns a record that the members hold, unlocked.
func (c *Cache) Get(ctx context.Context, m *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
	if r, ok := c.records.Load(id); ok {
		return r.(*deletion.Record), nil
	}
	r, err := c.Sources.Fetch(ctx, m, id)
	if err != nil {
		return nil, err
	}
	r, err = r.Unlock(c.Keys.DeleteKeys())
	if err != nil {
		return nil, err
	}
	r = r.Shelved(func() (*deletion.Record, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		whole, err := c.Sources.Fetch(ctx, m, id)
		if err != nil { // The next try goes by a newer map.
			c.records.Delete(id)
		}
		return whole, err
	})
	for _, part := range r.Parts() {
		c.records.Delete(part)
	}
	c.records.Store(id, r)
	return r, nil
}
