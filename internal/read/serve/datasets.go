package serve

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// maxDatasetLists is far more than the roles that search at once. At that many, all are forgotten.
const maxDatasetLists = 256

// datasetCache spares each request the preparing of its list of datasets.
type datasetCache struct {
	mu    sync.Mutex
	lists map[line.DatasetList]*segment.Datasets
}

func (c *datasetCache) get(list line.DatasetList) *segment.Datasets {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil || len(c.lists) >= maxDatasetLists {
		c.lists = map[line.DatasetList]*segment.Datasets{}
	}
	if c.lists[list] == nil {
		c.lists[list] = segment.Only(list)
	}
	return c.lists[list]
}
