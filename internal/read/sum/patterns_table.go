package sum

import (
	"cmp"
	"encoding/binary"
	"strings"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/scan"
	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// patternTable is the strategy that turns a count's replies into patterns.
type patternTable struct {
	call    *Call
	request msg.Count
	// credit is shared by the shards' first replies, and limit is the most patterns to list.
	credit, limit int
	// set has the folded patterns. If a recount has only some, those are all that are counted.
	set  *template.Set
	only []string
	rows map[string]*patternRow
	// byPlace has the rows of the patterns in only that a second reply has named.
	byPlace []*patternRow
	// listed are the rows of the reply.
	listed []*patternRow
	// total counts the lines of the range, in rows or not.
	total uint64
	cells []msg.Cell // scratch space
}

func (t *patternTable) first() (*pass, error) {
	return &pass{request: t.request, limits: Limits{FirstBytes: t.credit, leaders: t.leaders}, take: t.fill, keepsReplies: true}, nil
}

// patternRow is one pattern's counts.
type patternRow struct {
	text string
	// folded says that the pattern is in the set, and not just a template that no pattern of that stands for.
	folded        bool
	lines, before uint64
	trend         []uint64
	holder        holder
	sample        *api.Line
	sampleCut     bool
}

// parts returns the latest replies' parts. Their rows are templates, or places in only if they are narrowed.
func (n *counter) parts() (parts []countPart, err error) {
	err = n.eachPart(func(part countPart) error {
		parts = append(parts, part)
		return nil
	})
	return parts, err
}

// eachRow calls visit with the rows of the tables, until it fails or the time is up. The key lies in the table.
func (t *patternTable) eachRow(tables []countPart, visit func(from *countPart, key string, present bool, cells []msg.Cell) error) error {
	var failure error
	for i := 0; i < len(tables) && failure == nil; i++ {
		err := tables[i].table.Rows(&t.cells, func(key []byte, present bool, cells []msg.Cell) {
			if failure == nil && t.call.Overdue(ValueWork+len(key)/4+len(cells)) {
				failure = ErrOverdue
			}
			if failure == nil {
				failure = visit(&tables[i], scan.String(key), present, cells)
			}
		})
		failure = cmp.Or(failure, err)
	}
	return failure
}

// fold chooses the patterns from tables of templates.
func (t *patternTable) fold(n *counter, tables []countPart) error {
	sums := agg.NewCounts()
	err := t.eachRow(tables, func(_ *countPart, key string, present bool, cells []msg.Cell) error {
		if present {
			sums.AddLines(key, 0, linesOf(cells))
		}
		if sums.Len() > largeTally && !n.large.held {
			return n.grow()
		}
		return nil
	})
	if err != nil {
		return err
	}
	counts := make([]template.Count, sums.Len())
	for i := range counts {
		counts[i] = template.Count{Template: sums.Key(i), Lines: sums.Lines(i)}
	}
	t.set = template.Fold(counts, t.call.Overdue)
	return nil
}

// sum makes the rows. Trends are left for later, since most rows are never listed.
func (t *patternTable) sum(tables []countPart) (rowOf map[string]*patternRow, err error) {
	t.rows, t.byPlace, t.total = map[string]*patternRow{}, make([]*patternRow, len(t.only)), 0
	rowOf = map[string]*patternRow{}
	return rowOf, t.eachRow(tables, func(from *countPart, key string, present bool, cells []msg.Cell) error {
		var lines, before uint64
		for _, c := range cells {
			if c.Step == msg.BeforeCell {
				before += c.Count
			} else {
				lines += c.Count
			}
		}
		t.total += lines
		if p := t.rowFor(rowOf, from, key, present); p != nil {
			p.lines, p.before = p.lines+lines, p.before+before
			p.offerHolder(from, t.call.isRemote(from.shard), key, lines)
		}
		return nil
	})
}

// rowFor returns the row for a table's key, or nil if its lines are in no counted pattern. rowOf remembers those of templates.
func (t *patternTable) rowFor(rowOf map[string]*patternRow, from *countPart, key string, present bool) *patternRow {
	if !present {
		return nil
	}
	if from.narrowed {
		place, _ := binary.Uvarint([]byte(key))
		if place >= uint64(len(t.only)) {
			return nil
		}
		if t.byPlace[place] == nil {
			t.byPlace[place] = t.row(t.only[place], true)
		}
		return t.byPlace[place]
	}
	p, known := rowOf[key]
	if known {
		return p
	}
	if place := t.set.Find(key); place >= 0 {
		p = t.row(t.set.Patterns[place], true)
	} else if t.only == nil {
		p = t.row(key, false)
	}
	rowOf[key] = p
	return p
}

func (t *patternTable) row(text string, folded bool) *patternRow {
	if t.rows[text] == nil {
		t.rows[text] = &patternRow{text: text, folded: folded}
	}
	return t.rows[text]
}

// fill makes the rows from a settled counter.
func (t *patternTable) fill(n *counter) error {
	t.only = n.only
	tables, err := n.parts()
	if err != nil {
		return err
	}
	if t.only == nil {
		if err := t.fold(n, tables); err != nil {
			return err
		}
	}
	rowOf, err := t.sum(tables)
	if err != nil {
		return err
	}
	t.listed = t.leading(t.limit)
	if t.request.Step == 0 {
		return nil
	}
	steps, _ := t.request.TrendSteps()
	for _, p := range t.listed {
		p.trend = make([]uint64, steps)
	}
	return t.eachRow(tables, func(from *countPart, key string, present bool, cells []msg.Cell) error {
		p := t.rowFor(rowOf, from, key, present)
		for i := 0; p != nil && i < len(cells); i++ {
			if step := uint64(cells[i].Step - msg.FirstStepCell); step < uint64(len(p.trend)) {
				p.trend[step] += cells[i].Count
			}
		}
		return nil
	})
}

// leaders chooses the patterns for a recount, from first replies of which some were cut. Those understate
// the counts, so a pattern may only seem to be new. It therefore takes more than will be listed.
func (t *patternTable) leaders(n *counter) (only []string, err error) {
	tables, err := n.parts()
	if err != nil {
		return nil, err
	}
	if err := t.fold(n, tables); err != nil {
		return nil, err
	}
	if _, err := t.sum(tables); err != nil {
		return nil, err
	}
	candidates := alternate(t.ranked(), 2*t.limit)
	chosen, room := map[string]bool{}, min(secondCountBytes/len(n.shards), maxLeaderBytes)
	var choose func(pattern string)
	choose = func(pattern string) {
		if chosen[pattern] {
			return
		}
		chosen[pattern], only, room = true, append(only, strings.Clone(pattern)), room-len(pattern)
		for _, exception := range t.set.Exceptions(pattern) {
			choose(exception)
		}
	}
	for i := 0; i < len(candidates) && room > 0; i++ {
		choose(candidates[i].text)
	}
	if len(only) == 0 { // Only the earlier range has lines, but a recount needs a pattern.
		only = []string{template.Variable}
	}
	t.set = template.NewSet(only)
	return only, nil
}

// exceptions returns the patterns whose lines a row's pattern would match, but that are not its own.
func (t *patternTable) exceptions(p *patternRow) []string {
	if !p.folded {
		return nil
	}
	return t.set.Exceptions(p.text)
}
