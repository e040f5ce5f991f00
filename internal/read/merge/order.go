package merge

import (
	"math"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Order is the direction of a scan. In this package "before" and "after"
// always mean in that direction.
type Order bool

// The two directions.
const (
	Ascending  Order = false
	Descending Order = true
)

// Before reports whether a scan meets a before b.
func (o Order) Before(a, b *line.Key) bool {
	if o == Descending {
		a, b = b, a
	}
	if a.Time != b.Time {
		return a.Time < b.Time
	}
	return a.ID.Compare(b.ID) < 0
}

// Previous returns the last possible key before k.
func (o Order) Previous(k line.Key) line.Key {
	step, wrapped := int64(-1), byte(math.MaxUint8)
	if o == Descending {
		step, wrapped = 1, 0
	}
	id := k.ID.Bytes()
	for i := len(id) - 1; i >= 0; i-- {
		id[i] += byte(step)
		if id[i] != wrapped {
			return line.Key{Time: k.Time, ID: line.IDFromBytes(id[:])}
		}
	}
	return line.Key{Time: k.Time + step, ID: line.IDFromBytes(id[:])}
}

// rank maps a timestamp to a number that grows as the scan goes on.
func (o Order) rank(time int64) int64 {
	if o == Descending {
		return ^time
	}
	return time
}
