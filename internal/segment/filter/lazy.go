package filter

import (
	"sync/atomic"

	"github.com/shardlight/shardlight/internal/segment/block"
)

// Making a filter costs about as much as searching its block this many times.
const lazyAfter = 16

// Lazy is the filter of a block in a memory table. It is made only once enough
// searches have wanted it, as most such blocks are merged away within seconds,
// and two replicas in three are hardly searched. The zero value is ready to use.
type Lazy struct {
	wanted atomic.Int32
	filter atomic.Pointer[[]byte]
}

// Passes reports whether b may have a match.
func (l *Lazy) Passes(t *Test, b *block.Block) bool {
	filter := l.filter.Load()
	if filter == nil {
		if l.wanted.Add(1) != lazyAfter {
			return true
		}
		filter = new(Append(nil, b, block.NoPause))
		l.filter.Store(filter)
	}
	ok, _ := t.Passes(Stored{Loaded: *filter, Size: len(*filter)}) // only reading can fail
	return ok
}
