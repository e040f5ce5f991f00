package deletes

import (
	"context"
	"sync"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// Cache holds records in a gateway's memory, from the first restore that needs them. It is safe for concurrent use.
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
		r, err := c.get(ctx, m, d.ID)
		if err != nil {
			return nil, err
		}
		set = append(set, r)
	}
	return set, nil
}

func (c *Cache) get(ctx context.Context, m *shardmap.Map, id deletion.ID) (*deletion.Record, error) {
	if r, ok := c.records.Load(id); ok {
		return r.(*deletion.Record), nil
	}
	r, err := c.Sources.Fetch(ctx, m, id)
	if err != nil {
		return nil, err
	}
	r, err = r.Unlock(c.Keys.DeleteKeys())
	if err == nil {
		c.records.Store(id, r)
	}
	return r, err
}
