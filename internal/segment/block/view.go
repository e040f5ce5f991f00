package block

import (
	"io"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/segment/codec"
	"github.com/shardlight/shardlight/internal/segment/pattern"
)

// View is a block and a file from which to load the rest of it. The two are
// apart because a cached block outlives the segment that it first came from.
// A block that was built in memory needs no file.
type View struct {
	*Block
	file io.ReaderAt
	body int64 // the offset in file of the end of the block's head
	// texts is by text page, as far as they are loaded. Copies of a View share it.
	texts []atomic.Pointer[Strings]
}

// In returns a view of b, which is stored in the file at that offset.
func (b *Block) In(file io.ReaderAt, offset int64, layout Layout) View {
	v := View{Block: b, file: file, body: offset + int64(layout.Headers+layout.Head)}
	if len(b.textPages) > 0 {
		v.texts = make([]atomic.Pointer[Strings], len(b.textPages))
	}
	return v
}

func (v *View) section(at extent) ([]byte, error) {
	return codec.ReadSection(v.file, v.body+int64(at.offset), at.size)
}

// Rows loads the block's rows, unless it has them.
func (v *View) Rows() (*Rows, error) {
	if rows := v.rows.Load(); rows != nil {
		return rows, nil
	}
	section, err := v.section(v.rowsExtent)
	if err != nil {
		return nil, err
	}
	if err := v.decodeRows(section); err != nil {
		return nil, err
	}
	return v.rows.Load(), nil
}

// Cells loads a part's planes, unless the block has them.
func (v *View) Cells(p *Part) (Cells, error) {
	data := v.pages[p.page].data.Load()
	if data == nil {
		if err := v.loadPage(int(p.page)); err != nil {
			return Cells{}, err
		}
		data = v.pages[p.page].data.Load()
	}
	return v.cellsIn(p, *data), nil
}

func (v *View) loadPage(n int) error {
	section, err := v.section(v.pages[n].extent)
	if err != nil {
		return err
	}
	return v.decodePage(n, section)
}

// LoadAll loads whatever the block lacks.
func (v *View) LoadAll() error {
	for n := range v.pages {
		if v.pages[n].data.Load() == nil {
			if err := v.loadPage(n); err != nil {
				return err
			}
		}
	}
	for n := range v.texts {
		if err := v.loadTextPage(n); err != nil {
			return err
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

func (b *Block) choiceOf(p *Part, cells *Cells, i int) uint32 {
	return b.choices[p.firstChoice+uint32(cells.Get(0, i))]
}

// Value returns the value of line i of a part, whose choices are loaded.
func (r *Reader) Value(v *View, p *Part, cells *Cells, i int) string {
	pat := v.Pattern(v.choiceOf(p, cells, i))
	if p.Slots == 0 {
		return pat.Text()
	}
	start := len(r.text)
	r.text = pat.Render(r.text, cells.Line(r.cells[:], i))
	return AsString(r.text[start:])
}

// Record reads the line at place into out, reusing out.Fields.
func (r *Reader) Record(v *View, rows *Rows, place int, out *line.Record) error {
	g := v.GroupOf(place)
	out.Time, out.Fields = rows.Times[place], out.Fields[:0]
	for i := g.FirstPart; i < g.EndPart; i++ {
		p := &v.Parts[i]
		cells, err := v.Cells(p)
		if err == nil && v.texts != nil {
			err = v.loadPattern(v.choiceOf(p, &cells, place-int(g.Start)))
		}
		if err != nil {
			return err
		}
		if value := r.Value(v, p, &cells, place-int(g.Start)); i == g.FirstPart {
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
func (v *View) Records(batch int) ([]line.Record, error) {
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
