package merge

import "github.com/shardlight/shardlight/internal/model/line"

// headKind says what stands at the front of a stream. At equal keys the lower
// kind wins, since a watermark covers its own key.
type headKind uint8

const (
	headLine headKind = iota
	headWatermark
	headEnd // after every key
)

type head struct {
	key  line.Key
	kind headKind
	// pending is as in the Place of a line.
	pending int32
}

// entrant is a stream's place in the tree. Most comparisons need only its rank.
type entrant struct {
	rank   int64
	stream int32
}

// tree is a loser tree over the streams' heads. Only the winner's head can be
// replaced, so any other may be out of date. That is safe because heads only
// move forwards: a stale one wins too early, and is refreshed then.
type tree struct {
	order Order
	heads []head
	// nodes[0] is the winner, and nodes[i] the loser of the match between the
	// subtrees 2i and 2i+1. Stream s is the leaf len(heads)+s.
	nodes []entrant
}

// reset gives each of n streams the watermark start.
func (t *tree) reset(order Order, n int, start line.Key) {
	t.order, t.heads, t.nodes = order, zeroed(t.heads, n), zeroed(t.nodes, n)
	for i := range t.heads {
		t.heads[i] = head{key: start, kind: headWatermark}
	}
	t.nodes[0] = t.seed(1, order.rank(start.Time))
}

// seed plays the subtree at node, whose heads are all equal, and returns its winner.
func (t *tree) seed(node int, rank int64) entrant {
	if node >= len(t.heads) {
		return entrant{rank, int32(node - len(t.heads))}
	}
	t.nodes[node] = t.seed(2*node+1, rank)
	return t.seed(2*node, rank)
}

func (t *tree) winner() (stream int, h *head) {
	s := t.nodes[0].stream
	return int(s), &t.heads[s]
}

// replay finds the winner again, after the last one's head has changed.
func (t *tree) replay() {
	w := t.nodes[0]
	if h := &t.heads[w.stream]; h.kind == headEnd {
		w.rank = 1<<63 - 1
	} else {
		w.rank = t.order.rank(h.key.Time)
	}
	for i := (len(t.heads) + int(w.stream)) / 2; i > 0; i /= 2 {
		n := &t.nodes[i]
		if n.rank < w.rank || n.rank == w.rank && t.beats(&t.heads[n.stream], &t.heads[w.stream]) {
			w, *n = *n, w
		}
	}
	t.nodes[0] = w
}

func (t *tree) beats(a, b *head) bool {
	if a.kind == headEnd || b.kind == headEnd || a.key == b.key {
		return a.kind < b.kind || a.kind == headLine && b.kind == headLine && a.pending > b.pending
	}
	return t.order.Before(&a.key, &b.key)
}

// zeroed returns n zero values, in s's memory if that is large enough.
func zeroed[T any](s []T, n int) []T {
	return append(s[:0], make([]T, n)...)
}
