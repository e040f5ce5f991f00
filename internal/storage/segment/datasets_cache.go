package segment

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// recentDatasetRows has the rows that lists of datasets have in the tables that were searched lately. Finding
// them reads the batch of every row, which takes ten times as long as a count, and every query of one role needs the same.
var recentDatasetRows datasetRowsCache

// maxDatasetRowsBytes holds at least 250 full segments, however many datasets and lists there are.
const maxDatasetRowsBytes, datasetRowsBytes = 32 << 20, 192

type datasetRowsCache struct {
	mu    sync.Mutex
	rows  map[datasetRowsKey]datasetRows
	bytes int
}

type datasetRowsKey struct {
	table table.ID
	list  line.DatasetList
}

// datasetRows are among a table's first lines.
type datasetRows struct {
	rowset.Frozen
	lines int
}

func (k *datasetRowsCache) get(key datasetRowsKey, lines int) (_ rowset.Frozen, known bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	found, known := k.rows[key]
	if !known || found.lines != lines {
		return rowset.Frozen{}, false
	}
	return found.Frozen, true
}

// put makes room by dropping entries at random, so a search of more tables than fit still finds some.
func (k *datasetRowsCache) put(key datasetRowsKey, rows datasetRows) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.rows == nil {
		k.rows = map[datasetRowsKey]datasetRows{}
	}
	k.drop(key)
	k.bytes += datasetRowsBytes + rows.Bytes()
	for other := range k.rows {
		if k.bytes <= maxDatasetRowsBytes {
			break
		}
		k.drop(other)
	}
	k.rows[key] = rows
}

func (k *datasetRowsCache) drop(key datasetRowsKey) {
	if old, known := k.rows[key]; known {
		k.bytes -= datasetRowsBytes + old.Bytes()
		delete(k.rows, key)
	}
}
