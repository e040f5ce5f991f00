package table

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/storage/segment/intern"
)

// Number stands for a value within one Numbering. 0 stands for no value.
type Number = uint16

// A Numbering takes no more than so many values, or bytes of them. It then takes about 5 MiB.
const (
	MaxNumbers       = 1<<16 - 1
	maxNumberedBytes = 3 << 20
)

// Numbering gives each value of a field one number for all tables, where a code holds for only one.
// Counts of many tables can so be summed in an array. It only grows, and is safe for concurrent use.
//
//	value    code in table 1   code in table 2   number
//	web-1    1                 2                 1
//	web-2    2                 -                 2
//	db-1     -                 1                 3
type Numbering struct {
	id   int
	full atomic.Bool

	mu     sync.Mutex
	values intern.Table // each at its number less one
	// order has the first numbers, sorted by value. It is replaced and never changed.
	order []Number
}

var lastNumbering atomic.Int64

// NewNumbering returns a Numbering with no values.
func NewNumbering() *Numbering { return &Numbering{id: int(lastNumbering.Add(1))} }

// ID tells the Numbering from all others of this process.
func (n *Numbering) ID() int { return n.id }

// Full reports whether the Numbering has had no room for a value.
func (n *Numbering) Full() bool { return n.full.Load() }

// Bytes returns about the memory that the Numbering takes.
func (n *Numbering) Bytes() int {
	const bytesToFindAndOrder = 32
	values := n.Values()
	return values.Bytes() + bytesToFindAndOrder*values.Len()
}

// Add sets out[i] to the number of values[i], and reports whether there was room for all that are new.
func (n *Numbering) Add(values []string, out []Number) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.find(values, out)
	for i, value := range values {
		if out[i] != 0 {
			continue
		}
		if n.values.Len() == MaxNumbers || len(n.values.Text)+len(value) > maxNumberedBytes {
			n.full.Store(true)
			return false
		}
		at, _ := n.values.Add(value)
		out[i] = Number(at + 1)
	}
	return true
}

// Find sets out[i] to the number of values[i], or to 0 if it has none.
func (n *Numbering) Find(values []string, out []Number) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.find(values, out)
}

func (n *Numbering) find(values []string, out []Number) {
	var found [32]uint32
	for some := range slices.Chunk(values, len(found)) {
		n.values.FindAll(some, found[:len(some)])
		for i := range some {
			out[i] = Number(found[i])
		}
		out = out[len(some):]
	}
}

// Values returns the values so far, each at its number less one.
func (n *Numbering) Values() intern.List {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.values.List
}

// Order returns the numbers so far, sorted by value. The caller must not change them.
func (n *Numbering) Order() []Number {
	n.mu.Lock()
	values, old := n.values.List, n.order
	n.mu.Unlock()
	if len(old) == values.Len() {
		return old
	}
	byValue := func(a, b Number) int { return strings.Compare(values.At(int(a)-1), values.At(int(b)-1)) }
	added := make([]Number, values.Len()-len(old))
	for i := range added {
		added[i] = Number(len(old) + i + 1)
	}
	slices.SortFunc(added, byValue)
	order := make([]Number, 0, values.Len())
	for _, number := range added {
		at, _ := slices.BinarySearchFunc(old, number, byValue)
		order, old = append(append(order, old[:at]...), number), old[at:]
	}
	order = append(order, old...)
	n.mu.Lock()
	defer n.mu.Unlock()
	if len(order) > len(n.order) {
		n.order = order
	}
	return order
}

// Numbered is a Cursor that may have the numbers of a column's values at hand.
type Numbered interface {
	// Numbers returns the number of each stream's value if the column is ByStream, and otherwise
	// that of each code. It may return nil. The caller must not change them.
	Numbers(column int, n *Numbering) []Number
}

// Numberer is the memory that it takes to find the numbers of codes. The zero value is ready to use.
type Numberer struct {
	values [32]string
	text   []byte
}

// Number sets out[i] to the number of codes[i], and reports whether the Numbering had room. The codes are in ascending order, without repeats.
func (r *Numberer) Number(c Cursor, column int, codes []uint32, n *Numbering, out []Number) bool {
	if len(codes) > 0 && codes[0] == 0 {
		out[0] = 0
		codes, out = codes[1:], out[1:]
	}
	defer func() { // The values may be a table's memory, or very long.
		clear(r.values[:])
		if cap(r.text) > 64<<10 {
			r.text = nil
		}
	}()
	for some := range slices.Chunk(codes, FewAtOnce(c, len(r.values))) {
		r.text = r.text[:0]
		c.Values(column, some, r.values[:len(some)], &r.text)
		if !n.Add(r.values[:len(some)], out) {
			return false
		}
		out = out[len(some):]
	}
	return true
}
