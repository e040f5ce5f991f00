package columnar

import (
	"math/bits"

	"github.com/shardlight/shardlight/internal/storage/segment/table"
)

// lengths works out a table's Info.SafeRows. Any k rows have at most the k longest entries of each column.
type lengths struct {
	// column sums up the entries of the current column, by the number of bits in their lengths.
	column [bits.UintSize]struct{ entries, bytes int }
	// most[i] bounds the text of any 2^i rows, in the columns so far.
	most [17]int
}

func (l *lengths) add(entryBytes int) {
	class := &l.column[bits.Len(uint(entryBytes))]
	class.entries++
	class.bytes += entryBytes
}

func (l *lengths) endColumn() {
	for i := range l.most {
		left := 1 << i
		for size := len(l.column) - 1; size > 0 && left > 0; size-- {
			taken := min(left, l.column[size].entries)
			l.most[i] += min(l.column[size].bytes, taken<<size)
			left -= taken
		}
	}
	clear(l.column[:])
}

func (l *lengths) safeRows() int {
	i := len(l.most) - 1
	for i > 0 && l.most[i] > table.SafeBytes {
		i--
	}
	return 1 << i
}
