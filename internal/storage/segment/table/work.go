package table

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

var arenas = sync.Pool{New: func() any { return new(rowset.Arena) }}

// Use does one piece of work on a table, and returns the error that a read failed
// with or that pause, which may be nil, stopped it with. The arena's sets last only that long.
func Use(t Table, pause query.Pause, work func(c Cursor, sets *rowset.Arena)) (err error) {
	defer query.Catch(&err)
	defer page.Catch(&err)
	sets := arenas.Get().(*rowset.Arena)
	defer arenas.Put(sets)
	defer sets.Release(0)
	c := t.Open(sets, &query.Meter{Pause: pause})
	defer c.Close()
	work(c, sets)
	return nil
}
