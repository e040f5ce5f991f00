package segment

import (
	"slices"
	"strings"
	"sync"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A table's templates are worked out a piece at a time. One piece is all the rows whose messages are
// stored by pattern, which mostly takes a look at each pattern. Each other piece is some rows whose messages must be read.

// piece is the rows with from <= row < to, or those of them that are in groups.
type piece struct {
	from, to int
	groups   bool
}

const pieceRows = 4096

func piecesOf(c table.Cursor, lines int) (pieces []piece) {
	add := func(from, to int) {
		for ; from < to; from += pieceRows {
			pieces = append(pieces, piece{from: from, to: min(from+pieceRows, to)})
		}
	}
	grouped, ok := c.(table.Grouped)
	if !ok {
		add(0, lines)
		return pieces
	}
	grouped.UngroupedMessages(add)
	return append(pieces, piece{to: lines, groups: true})
}

// eachTemplate calls visit, in order, with ranges of rows that have one template. They cover at
// least the live rows of a piece, or all its rows if live is nil. The text is valid only during the call.
func eachTemplate(c table.Cursor, sets *rowset.Arena, p piece, live rowset.Set, visit func(from, to int, text string)) {
	r := templateReader{cursor: c, live: live, visit: visit}
	if !p.groups {
		r.read(p.from, p.to)
		return
	}
	defer sets.Release(sets.Mark())
	unlike := rowsWithWordsInSlots(c, sets, live)
	wanted := func(from, to int) bool { return live == nil || live.AnyIn(from, to) }
	// No message can be read while the groups are being visited.
	var groups []piece
	var examples intern.List
	c.(table.Grouped).MessageGroups(wanted, func(from, to int, example []byte) {
		groups = append(groups, piece{from: from, to: to})
		examples.Append(intern.String(example))
	})
	for i, g := range groups {
		r.readGroup(g.from, g.to, examples.At(i), unlike)
	}
}

// slotWordLeaves find the rows whose templates a group's pattern does not settle.
var slotWordLeaves = sync.OnceValue(func() (leaves []*table.Leaf) {
	for _, word := range template.HexWords {
		leaves = append(leaves, table.NewLeaf(query.NewText(query.MessageField, word, true, true)))
	}
	failure := "(?:" + strings.Join(template.CamelFailures, "|") + ")"
	inID, err := query.NewRegexp(query.MessageField, "[0-9][A-Za-z]*"+failure+"|"+failure+"[A-Za-z]*[0-9]", new(query.Budget))
	if err != nil {
		panic(err)
	}
	return append(leaves, table.NewLeaf(inID))
})

// rowsWithWordsInSlots returns those of the live rows, or of all if live is nil, that slotWordLeaves find.
func rowsWithWordsInSlots(c table.Cursor, sets *rowset.Arena, live rowset.Set) rowset.Set {
	lines := c.Columns()[table.Message].Entries
	found, among := sets.New(lines), sets.New(lines)
	if live == nil {
		among.AddRange(0, lines)
	} else {
		copy(among, live)
	}
	ungrouped := sets.New(lines) // Those are read anyway.
	c.(table.Grouped).UngroupedMessages(ungrouped.AddRange)
	among.AndNot(ungrouped)
	for _, leaf := range slotWordLeaves() {
		if c.MayMatch(leaf) {
			matched := sets.Clone(among)
			c.Match(leaf, matched)
			found.Or(matched)
		}
	}
	return found
}

// templateReader gives eachTemplate's visitor the templates of rows.
type templateReader struct {
	cursor table.Cursor
	live   rowset.Set
	visit  func(from, to int, text string)

	template, messages []byte
	rows               []uint32
	whole              table.Records
}

func (r *templateReader) add(from, to int, record *line.Record) {
	r.template = query.AppendTemplate(r.template[:0], record)
	r.visit(from, to, intern.String(r.template))
}

// readGroup gives a group's rows the template of its example, but reads those that are unlike it or have no message.
func (r *templateReader) readGroup(from, to int, example string, unlike rowset.Set) {
	if example == "" {
		r.read(from, to)
		return
	}
	for from < to {
		next := unlike.Next(from, to)
		if next > from {
			r.add(from, next, &line.Record{Message: example})
		}
		from = unlike.NextAbsent(next, to)
		r.read(next, from)
	}
}

// read works out the template of each live row with from <= row < to.
func (r *templateReader) read(from, to int) {
	// A message may have a megabyte, so only a few are held at once.
	const atOnce = 16
	var codes [atOnce]uint32
	var messages [atOnce]string
	var record line.Record
	most := table.FewAtOnce(r.cursor, atOnce)
	for from < to {
		for r.rows = r.rows[:0]; from < to && len(r.rows) < most; from++ {
			if r.live == nil || r.live.Has(from) {
				codes[len(r.rows)] = uint32(from + 1)
				r.rows = append(r.rows, uint32(from))
			}
		}
		n := len(r.rows)
		r.messages = r.messages[:0]
		r.cursor.Values(table.Message, codes[:n], messages[:n], &r.messages)
		needsFields := slices.Contains(messages[:n], "")
		if needsFields {
			r.whole.Read(r.cursor, r.rows)
		}
		for i, row := range r.rows {
			record.Message, record.Fields = messages[i], record.Fields[:0]
			if needsFields {
				r.whole.Get(i, &record)
			}
			r.add(int(row), int(row)+1, &record)
		}
	}
}

// keepOfPattern removes from live the rows whose templates a pattern does not stand for.
func keepOfPattern(c table.Cursor, sets *rowset.Arena, pattern string, live rowset.Set) {
	kept := sets.New(64 * len(live))
	for _, p := range piecesOf(c, live.Last()+1) {
		if !live.AnyIn(p.from, p.to) {
			continue
		}
		eachTemplate(c, sets, p, live, func(from, to int, text string) {
			if template.Match(pattern, text) {
				kept.OrRange(live, from, to)
			}
		})
	}
	copy(live, kept)
}

// newPatternNode returns the node for the lines of a pattern. It first looks for one of its words, which the index knows,
// and for the lines that have no message.
func newPatternNode(q *query.Node) *node {
	own := &node{op: query.OfPattern, pattern: q.Value, cost: costPiece}
	word := template.LongestWord(q.Value)
	if word == "" {
		return own
	}
	first := newNode(query.AnyOf(query.NewText(query.MessageField, word, true, true), query.NewExact(query.MessageField, "")))
	return &node{op: query.And, children: []*node{first, own}, cost: costPhrase}
}
