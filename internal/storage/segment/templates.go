package segment

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/template"
	"github.com/shardlight/shardlight/internal/storage/segment/intern"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// A table's templates are worked out a piece at a time. One piece is all the rows whose messages are
// stored by pattern, which takes a look at each pattern. Each other piece is some rows whose messages must be read.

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
func eachTemplate(c table.Cursor, p piece, live rowset.Set, visit func(from, to int, text string)) {
	var text []byte
	add := func(from, to int, message string) {
		text = query.AppendTemplate(text[:0], message)
		visit(from, to, intern.String(text))
	}
	if !p.groups {
		eachMessage(c, p, live, func(row int, message string) { add(row, row+1, message) })
		return
	}
	wanted := func(from, to int) bool { return live == nil || live.AnyIn(from, to) }
	c.(table.Grouped).MessageGroups(wanted, func(from, to int, example []byte) { add(from, to, intern.String(example)) })
}

func eachMessage(c table.Cursor, p piece, live rowset.Set, visit func(row int, message string)) {
	var codes []uint32
	for row := p.from; row < p.to; row++ {
		if live == nil || live.Has(row) {
			codes = append(codes, uint32(row+1))
		}
	}
	// A message may have a megabyte, so only a few are held at once.
	var messages [16]string
	var text []byte
	for some := range slices.Chunk(codes, len(messages)) {
		text = text[:0]
		c.Values(table.Message, some, messages[:len(some)], &text)
		for i, code := range some {
			visit(int(code-1), messages[i])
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
		eachTemplate(c, p, live, func(from, to int, text string) {
			if template.Match(pattern, text) {
				kept.OrRange(live, from, to)
			}
		})
	}
	copy(live, kept)
}

// newPatternNode returns the node for the lines of a pattern. It first looks for one of its words, which the index knows.
func newPatternNode(q *query.Node) *node {
	own := &node{op: query.OfPattern, pattern: q.Value, cost: costPiece}
	word := template.LongestWord(q.Value)
	if word == "" {
		return own
	}
	first := newNode(query.MustParse(query.MessageField + ":" + query.Quote(word)).Root)
	return &node{op: query.And, children: []*node{first, own}, cost: costPhrase}
}
