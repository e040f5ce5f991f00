package segment

import (
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Nearly every table has receipts, so a search must not leave them out as it does another dataset: finding a dataset's rows reads the
// batch of every row, which costs several times the search. A receipt has a tombstone's one field, and the index finds that.
// See journal/ingest/keeping-receipts.md.

// receiptRows is the key of a table's receipts in recentDatasetRows. No list of datasets equals it.
const receiptRows line.DatasetList = "<receipts>"

func removeReceipts(live rowset.Set, t table.Table, c table.Cursor, sets *rowset.Arena) {
	if t.Info().ReceiptLines() == 0 {
		return
	}
	key, lines := datasetRowsKey{t.ID(), receiptRows}, int(t.Info().Lines)
	rows, known := recentDatasetRows.get(key, lines)
	if !known && !live.Empty() {
		rows = findReceipts(t.Info(), c, sets)
		recentDatasetRows.put(key, datasetRows{rows, lines})
	}
	rows.RemoveFrom(live)
}

func findReceipts(info *Info, c table.Cursor, sets *rowset.Arena) rowset.Frozen {
	defer sets.Release(sets.Mark())
	found := sets.New(int(info.Lines))
	found.AddRange(0, int(info.Lines))
	tombstones.filter(c, sets, found)
	if int64(found.Count()) != info.ReceiptLines() { // Erased lines have that field too.
		clear(found)
		c.InDatasets([]line.Dataset{line.Receipts}, found)
	}
	return rowset.Freeze(found)
}
