package v1

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/codec"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/memtable"
	"github.com/shardlight/shardlight/internal/storage/segment/page"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// partBytes is the text at which a part ends. A block keeps a repeated line once,
// so all its lines together may be a thousand times its size.
const partBytes = 4 << 20

// Part is some consecutive batches of a block. It is a table.Table, which is
// searched by decoding it into a memory table.
type Part struct {
	block   *Block
	id      table.ID
	info    table.Info
	decoded shared[memtable.Snapshot]
}

// Parts divides the block. The first call reads every line, and calls pause, which may be nil, after each batch.
func (b *Block) Parts(pause query.Pause) ([]*Part, error) {
	if parts := b.parts.Load(); parts != nil {
		return *parts, nil
	}
	var parts []*Part
	var times []int64
	err := b.Read(b.Info().Positions(), func(pos line.Pos, header *line.Batch, records []line.Record) error {
		if len(parts) == 0 || parts[len(parts)-1].info.TextBytes >= partBytes {
			parts = append(parts, &Part{block: b, id: table.NewID(), info: table.Info{First: pos, Last: pos - 1}})
		}
		info := &parts[len(parts)-1].info
		batch := table.Info{Last: pos, Lines: int64(len(records)), MaxArrival: header.Arrival}
		if header.Diverted {
			batch.Diverted = 1
		}
		info.Append(&batch)
		times = times[:0]
		for i := range records {
			times = append(times, records[i].Time)
			info.TextBytes += int64(records[i].Size())
		}
		cover(info, header, times)
		if pause == nil {
			return nil
		}
		return pause()
	})
	if err != nil {
		return nil, err
	}
	b.parts.CompareAndSwap(nil, &parts)
	return *b.parts.Load(), nil
}

// Info sums up the part.
func (p *Part) Info() *table.Info { return &p.info }

// ID names the part within this process. It always decodes to the same rows.
func (p *Part) ID() table.ID { return p.id }

// Find returns the number of a batch, if it is among so many of the first.
func (p *Part) Find(id line.BatchID, among int) (number int, found bool, err error) {
	headers, err := p.block.Headers()
	if err != nil {
		return 0, false, err
	}
	own := headers[p.info.First-p.block.Info().First:][:max(0, min(among, p.info.Batches()))]
	number = slices.IndexFunc(own, func(h line.Batch) bool { return h.ID == id })
	return number, number >= 0, nil
}

// Open decodes the part, which takes some tens of milliseconds. It does not pause
// meanwhile, since other searches may be waiting for the same part.
func (p *Part) Open(sets *rowset.Arena, meter *query.Meter) table.Cursor {
	meter.Spend(partBytes)
	decoded, err := p.decoded.get(p.decode)
	if err != nil {
		page.Fail(err)
	}
	return &partCursor{decoded.Open(sets, meter), decoded}
}

func (p *Part) decode() (*memtable.Snapshot, error) {
	t := memtable.New(p.info.First)
	err := p.block.Read(p.info.Positions(), func(pos line.Pos, header *line.Batch, records []line.Record) error {
		if err := t.AddRecords(pos, header, records); err != nil {
			return codec.Unreadable(err.Error())
		}
		return nil
	})
	return t.Snapshot(), err
}

// partCursor keeps its memory table alive only while it is open.
type partCursor struct {
	table.Cursor
	decoded *memtable.Snapshot
}

// Values copies the strings. Otherwise a scan that merges many parts would hold all their memory tables.
func (c *partCursor) Values(column int, codes []uint32, out []string, text *[]byte) {
	c.Cursor.Values(column, codes, out, text)
	for i, code := range codes {
		if code != 0 {
			start := len(*text)
			*text = append(*text, out[i]...)
			out[i] = intern.String((*text)[start:])
		}
	}
}
