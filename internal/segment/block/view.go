package block

import (
	"io"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// View is a block and a file from which to load the rest of it. The two are
// apart because a cached block outlives the segment that it first came from.
// A block that was built in memory needs no file.
type View struct {
	*Block
	File io.ReaderAt
	// Body is the offset in File of the end of the block's head.
	Body int64
}

// Rows loads the block's rows, unless it has them.
func (v View) Rows() (*Rows, error) {
	if rows := v.rows.Load(); rows != nil {
		return rows, nil
	}
	section, err := codec.ReadSection(v.File, v.Body+int64(v.rowsExtent.offset), v.rowsExtent.size)
	if err != nil {
		return nil, err
	}
	if err := v.decodeRows(section); err != nil {
		return nil, err
	}
	return v.rows.Load(), nil
}

// Cells loads a part's planes, unless the block has them.
func (v View) Cells(p *Part) (Cells, error) {
	data := v.pages[p.page].data.Load()
	if data == nil {
		if err := v.loadPage(int(p.page)); err != nil {
			return Cells{}, err
		}
		data = v.pages[p.page].data.Load()
	}
	return v.cellsIn(p, *data), nil
}

func (v View) loadPage(n int) error {
	at := v.pages[n].extent
	section, err := codec.ReadSection(v.File, v.Body+int64(at.offset), at.size)
	if err != nil {
		return err
	}
	return v.decodePage(n, section)
}

// LoadAll loads whatever the block lacks.
func (v View) LoadAll() error {
	for n := range v.pages {
		if v.pages[n].data.Load() == nil {
			if err := v.loadPage(n); err != nil {
				return err
			}
		}
	}
	_, err := v.Rows()
	return err
}

// Reader reads whole lines. The zero value is ready to use.
type Reader struct {
	text  []byte
	cells [pattern.MaxSlots]uint64
}

// Reset lets the Reader overwrite the strings that it has returned.
func (r *Reader) Reset() { r.text = r.text[:0] }

// Value returns the value of line i of a part.
func (r *Reader) Value(b *Block, p *Part, cells *Cells, i int) string {
	pat := b.Pattern(b.choices[p.firstChoice+uint32(cells.Get(0, i))])
	if p.Slots == 0 {
		return pat.Text()
	}
	start := len(r.text)
	r.text = pat.Render(r.text, cells.Line(r.cells[:], i))
	return asString(r.text[start:])
}

// Record reads the line at place into out, reusing out.Fields.
func (r *Reader) Record(v View, rows *Rows, place int, out *line.Record) error {
	g := v.GroupOf(place)
	out.Time, out.Fields = rows.Times[place], out.Fields[:0]
	for i := g.FirstPart; i < g.EndPart; i++ {
		p := &v.Parts[i]
		cells, err := v.Cells(p)
		if err != nil {
			return err
		}
		if value := r.Value(v.Block, p, &cells, place-int(g.Start)); i == g.FirstPart {
			out.Message = value
		} else {
			out.Fields = append(out.Fields, line.Field{Name: v.Names.At(p.Name), Value: value})
		}
	}
	for _, c := range v.CommonsOf(v.BatchOf(int(rows.Row[place]))) {
		out.Fields = append(out.Fields, line.Field{Name: v.Names.At(c.Name), Value: v.Pattern(c.Pattern).Text()})
	}
	return nil
}

// Records returns one batch's records, which are the caller's to keep.
func (v View) Records(batch int) ([]line.Record, error) {
	rows, err := v.Rows()
	if err != nil {
		return nil, err
	}
	places := rows.Place[v.Spans[batch].Row:v.Spans[batch+1].Row]
	commons, total := len(v.CommonsOf(batch)), 0
	for _, place := range places {
		g := v.GroupOf(int(place))
		total += int(g.EndPart-g.FirstPart) - 1 + commons
	}
	if total > maxValues {
		return nil, codec.Corrupt("too many fields in a batch")
	}
	records, fields := make([]line.Record, len(places)), make([]line.Field, total)
	reader := Reader{text: make([]byte, 0, 96*len(places))}
	for i, place := range places {
		r := &records[i]
		r.Fields = fields
		if err := reader.Record(v, rows, int(place), r); err != nil {
			return nil, err
		}
		n := len(r.Fields)
		r.Fields, fields = fields[:n:n], fields[n:]
	}
	return records, nil
}
