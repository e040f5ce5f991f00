package segment

import (
	"strings"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/template"
)

// TemplateCounts gathers a count by template over any number of Sources. Each template has a row of cells.
type TemplateCounts struct {
	TemplateQuestion
	// Rows leaves out diverted batches, and Diverted has those that have matches, always by template.
	Rows     TemplateRows
	Diverted map[line.BatchID]*DivertedTemplates
	// Bytes is about the memory of Rows, and DivertedBytes that of Diverted.
	Bytes, DivertedBytes int
	// Read counts the messages that had to be read.
	Read int

	// gaveUp is set by GiveUp, and refused counts the new templates since.
	gaveUp  bool
	refused int

	// places has, by the number of each template of one generation that has been met, its place in met plus one.
	generation uint32
	places     []uint32
	met        [][]uint64
}

// TemplateQuestion says how a count by template divides the lines.
type TemplateQuestion struct {
	// A row has Width cells. The count's first step goes in FirstCell, and each later one in the next.
	Width, FirstCell int
	// Patterns, if set, gives the rows to these patterns and not to templates. The lines of none of them are under NoPattern.
	Patterns *template.Set
	// Sampler, if set, takes the place of counting.
	Sampler *Sampler
}

// NoPattern is no template, since it is not UTF-8.
const NoPattern = "\xff"

// TemplateRows has the cells of each template or pattern.
type TemplateRows map[string][]uint64

// DivertedTemplates is the share of a count by template that lies in one diverted batch.
type DivertedTemplates struct {
	line.BatchRef
	Home line.ShardID
	Rows TemplateRows
}

// Sampler takes one line of each of some patterns.
type Sampler struct {
	// Wanted has the patterns that have no line yet.
	Wanted map[string]bool
	// Take gets a record that is valid only during the call.
	Take func(pattern string, dataset line.Dataset, id line.ID, r *line.Record)
}

// keyOf returns the row of a template.
func (q *TemplateQuestion) keyOf(text string) string {
	if q.Patterns == nil {
		return text
	}
	at := q.Patterns.Find(text)
	if at < 0 {
		return NoPattern
	}
	return q.Patterns.Patterns[at]
}

// rowBytes is about the memory of one row.
func (q *TemplateQuestion) rowBytes(key string) int { return 96 + len(key) + 8*q.Width }

// rowOf returns a template's cells in Rows.
func (t *TemplateCounts) rowOf(e *templateEntry) []uint64 {
	if e.generation == 0 {
		return t.row(&t.Rows, &t.Bytes, t.admitted(t.keyOf(e.text)))
	}
	place := t.placeOf(e)
	if *place == 0 {
		t.met = append(t.met, t.row(&t.Rows, &t.Bytes, t.keyOf(e.text)))
		*place = uint32(len(t.met))
	}
	return t.met[*place-1]
}

// admitted returns the key, or else NoPattern. Once rows have been given up, most new templates are
// never seen again, so only one in admitEvery gets a row. A common one soon has its turn.
func (t *TemplateCounts) admitted(key string) string {
	const admitEvery = 32
	if !t.gaveUp || t.Rows[key] != nil {
		return key
	}
	t.refused++
	if t.refused%admitEvery == 0 {
		return key
	}
	return NoPattern
}

// meet reports whether a Sampler is known to have been offered a line of a template, which it now has.
func (t *TemplateCounts) meet(e *templateEntry) (before bool) {
	if e.generation == 0 {
		return false
	}
	place := t.placeOf(e)
	before, *place = *place != 0, 1
	return before
}

func (t *TemplateCounts) placeOf(e *templateEntry) *uint32 {
	if e.generation != t.generation {
		t.generation, t.places, t.met = e.generation, nil, nil
	}
	if lacking := int(e.number) + 1 - len(t.places); lacking > 0 {
		t.places = append(t.places, make([]uint32, lacking)...)
	}
	return &t.places[e.number]
}

// GiveUp moves the lines of a row to that of NoPattern.
func (t *TemplateCounts) GiveUp(key string) {
	addCells(t.row(&t.Rows, &t.Bytes, NoPattern), t.Rows[key])
	delete(t.Rows, key)
	t.Bytes -= t.rowBytes(key)
	t.places, t.met, t.gaveUp = nil, nil, true
}

func addCells(sums, cells []uint64) {
	for i, lines := range cells {
		sums[i] += lines
	}
}

// row returns the cells for a key. If they are new, it adds their memory to bytes.
func (t *TemplateCounts) row(rows *TemplateRows, bytes *int, key string) []uint64 {
	cells, known := (*rows)[key]
	if known {
		return cells
	}
	if *rows == nil {
		*rows = TemplateRows{}
	}
	cells = make([]uint64, t.Width)
	(*rows)[strings.Clone(key)] = cells
	*bytes += t.rowBytes(key)
	return cells
}

// divertedRow returns a diverted batch's cells for a key.
func (t *TemplateCounts) divertedRow(ref line.BatchRef, home line.ShardID, key string) []uint64 {
	if t.Diverted == nil {
		t.Diverted = map[line.BatchID]*DivertedTemplates{}
	}
	if t.Diverted[ref.ID] == nil {
		t.Diverted[ref.ID] = &DivertedTemplates{BatchRef: ref, Home: home}
	}
	return t.row(&t.Diverted[ref.ID].Rows, &t.DivertedBytes, key)
}

// merge adds the count of other sources.
func (t *TemplateCounts) merge(other *TemplateCounts) {
	for key, cells := range other.Rows {
		addCells(t.row(&t.Rows, &t.Bytes, key), cells)
	}
	for _, d := range other.Diverted {
		for key, cells := range d.Rows {
			addCells(t.divertedRow(d.BatchRef, d.Home, key), cells)
		}
	}
}

// countTemplates is Count for Counts that have Templates.
func (u Union) countTemplates(p *Plan, from, to int64, c *Counts) Counter {
	step, folded, omitted, question := c.Step, c.Folded, c.Omitted, c.Templates.TemplateQuestion
	begin := func(s Source) Counter { return s.Count(p, from, to, c) }
	return u.each(nil, begin, func(s Source, w Worker) (func(), bool) {
		if question.Sampler != nil { // It mostly ends within the first source.
			return nil, false
		}
		own := &TemplateCounts{TemplateQuestion: question}
		small := func() bool { return own.Bytes+own.DivertedBytes < maxPrefetchedBytes }
		return func() { c.Templates.merge(own) }, runToEnd(s.Count(p.Pausing(w.Pause), from, to, &Counts{Step: step, Folded: folded, Omitted: omitted, Templates: own}), small)
	})
}
