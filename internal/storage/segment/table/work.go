package table

import (
	"sync"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
)

// room is the memory of one piece of work.
type room struct {
	sets  rowset.Arena
	meter query.Meter
}

var rooms = sync.Pool{New: func() any { return new(room) }}

func (r *room) release() {
	r.sets.Release(0)
	r.meter = query.Meter{}
	rooms.Put(r)
}

// Use does one piece of work on a table, and returns the error that a read failed
// with or that pause, which may be nil, stopped it with. The arena's sets and the cursor's meter last only that long.
func Use(t Table, pause query.Pause, work func(c Cursor, sets *rowset.Arena)) (err error) {
	defer query.Catch(&err)
	defer page.Catch(&err)
	r := rooms.Get().(*room)
	defer r.release()
	r.meter.Pause = pause
	c := t.Open(&r.sets, &r.meter)
	defer c.Close()
	work(c, &r.sets)
	return nil
}
