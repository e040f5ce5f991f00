package segment

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment/rowset"
	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// Plan is a query prepared for any number of Sources. It is safe for concurrent use.
//
// Matching starts from a set of a table's rows, and each leaf removes those that it does not match.
// The cheapest leaves go first, so that the costly ones see few rows. For example, take a
// segment of a million lines, and the query
//
//	/took 5\d\d ms/ service:payments timeout level:error
//
//	leaf              how it is matched                                 rows left
//	level:error       rows are sorted by level, so this is one range       40,000
//	service:payments  one code of each remaining row is compared            3,000
//	timeout           the word is looked up in the patterns and index         200
//	/took 5\d\d ms/   the expression runs on the remaining rows alone          12
//
// Before that, mayMatch passes over a table that surely has no match for some leaf of the
// AND. Package pattern shows how a leaf is matched without spelling out any value.
type Plan struct {
	query *query.Plan
	root  *node
	// conditions are those of the aggregate's functions.
	conditions []*node
	pause      query.Pause
	// wanted is nil unless Wanting has set it.
	wanted func(next []line.Key) int
	memo   *memo
	// datasets are the only ones that match. The memo is of those.
	datasets *Datasets
	// hidden is nil unless lines have been deleted.
	hidden *Hidden
	// mask is nil unless whole batches are to be skipped.
	mask *Mask
	// rehoming is nil unless some batches may be stored with the wrong home.
	rehoming *rehoming
}

// node is a node of the query, with its children in the order to try them.
type node struct {
	op       query.Op
	children []*node
	leaf     *table.Leaf
	cost     cost
	// pattern is that of an OfPattern, which has no leaf.
	pattern string
	// name is the leaf that an OrInName looks for in the names of fields.
	name *query.Node
	// whole is the filter that an InText tests on whole lines.
	whole *query.Node
}

// NewPlan prepares q.
func NewPlan(q *query.Plan) *Plan {
	return &Plan{query: q, root: newNode(q.Filter), conditions: conditionsOf(q), memo: new(memo)}
}

// Query returns the query that was prepared.
func (p *Plan) Query() *query.Plan { return p.query }

// Pausing returns a Plan for one search, whose long steps call pause. If that
// returns an error, so does the step, and the Scanner or Counter can only be closed.
func (p *Plan) Pausing(pause query.Pause) *Plan {
	own := *p
	own.pause, own.wanted = pause, nil
	return &own
}

// Wanting returns a Plan whose Scanners ask before they read lines ahead. Record gives wanted the keys of some
// matches that follow its own in the same table, and wanted returns how many of those will probably be read too.
// Pausing undoes it, since that is how work moves to another goroutine.
func (p *Plan) Wanting(wanted func(next []line.Key) int) *Plan {
	own := *p
	own.wanted = wanted
	return &own
}

func newNode(q *query.Node) *node {
	if q.Op == query.OfPattern {
		return newPatternNode(q)
	}
	if q.Op == query.OrInName {
		return newOrInNameNode(q)
	}
	if q.Op == query.InText {
		return newBoundedNode(q)
	}
	if coloured := q.Coloured(); coloured != nil {
		own := newLeafNode(q)
		return &node{op: query.Or, children: []*node{own, newLeafNode(coloured)}, cost: own.cost}
	}
	if q.IsLeaf() {
		return newLeafNode(q)
	}
	n := &node{op: q.Op}
	for _, child := range q.Children {
		n.children = append(n.children, newNode(child))
		n.cost = max(n.cost, n.children[len(n.children)-1].cost)
	}
	slices.SortStableFunc(n.children, func(a, b *node) int {
		return cmp.Or(cmp.Compare(a.cost, b.cost), cmp.Compare(b.length(), a.length()))
	})
	return n
}

func newLeafNode(q *query.Node) *node {
	leaf := table.NewLeaf(q)
	return &node{op: q.Op, leaf: leaf, cost: costOf(leaf)}
}

// length guesses how few lines a node matches: a longer text is rarer.
func (n *node) length() int {
	if n.leaf == nil {
		return 0
	}
	return len(n.leaf.Value)
}

// cost ranks leaves by what they take for each row that is still in question.
// Each leaf of an AND looks only at the rows that the cheaper ones have left.
type cost uint8

const (
	// Rows are sorted by level, so it costs nothing, and leaves one range of them.
	costLevel cost = iota
	// Within a pattern rows are sorted by service, and the rows of a service are soon cached.
	costService
	// A word that is not variable is found among the patterns and in the index, without a look at any row.
	costWord
	// An ID or a named field is compared with one code or slot of each row.
	costCompare
	// A phrase is followed through the places of all its words.
	costPhrase
	// A short number may be in any slot of any row.
	costNumber
	// Pieces of words and expressions may have to spell each value.
	costPiece
	costExpression
)

func costOf(leaf *table.Leaf) cost {
	named := leaf.Field != "" && leaf.Field != query.MessageField
	switch {
	case leaf.Field == "level":
		return costLevel
	case leaf.Op == query.Regexp || leaf.Op == query.In:
		return costExpression
	case leaf.Field == "service":
		return costService
	case named || len(leaf.IDs) > 0:
		return costCompare
	case leaf.Op != query.Text && leaf.Op != query.Exact:
		return costPiece
	case !leaf.IsOneTerm():
		return costPhrase
	case leaf.Variables() > 0:
		return costNumber
	}
	return costWord
}

// mayMatch is false if the table surely has no match.
func (n *node) mayMatch(c table.Cursor) bool {
	switch {
	case n.leaf != nil:
		return c.MayMatch(n.leaf)
	case n.op == query.And:
		return !slices.ContainsFunc(n.children, func(child *node) bool { return !child.mayMatch(c) })
	case n.op == query.Or:
		return slices.ContainsFunc(n.children, func(child *node) bool { return child.mayMatch(c) })
	case n.op == query.OrInName:
		return len(matchingNames(c, n.name)) > 0
	}
	return true
}

// filter removes from live the rows that the node does not match.
func (n *node) filter(c table.Cursor, sets *rowset.Arena, live rowset.Set) {
	defer sets.Release(sets.Mark())
	switch n.op {
	case query.All:
	case query.And:
		for i := 0; i < len(n.children) && !live.Empty(); i++ {
			n.children[i].filter(c, sets, live)
		}
	case query.Or:
		unmatched, matched := sets.Clone(live), sets.Clone(live)
		for _, child := range n.children {
			if child.mayMatch(c) && !unmatched.Empty() {
				copy(matched, unmatched)
				child.filter(c, sets, matched)
				unmatched.AndNot(matched)
			}
		}
		live.AndNot(unmatched)
	case query.Not:
		if child := n.children[0]; child.mayMatch(c) {
			matched := sets.Clone(live)
			child.filter(c, sets, matched)
			live.AndNot(matched)
		}
	case query.OfPattern:
		keepOfPattern(c, sets, n.pattern, live)
	case query.OrInName:
		keepWithNames(c, sets, matchingNames(c, n.name), live)
	case query.InText:
		keepMatching(c, sets, n.whole, live)
	default:
		c.Match(n.leaf, live)
	}
}
