package fanout

import (
	"slices"

	"github.com/shardlight/shardlight/internal/read/scatter"
)

// From groupFrom actions, encoding them all takes long enough that the first sectors should not wait for it.
const groupFrom = 32

// sectorOf returns the number of the sector of an action's node, or 0.
func sectorOf(a scatter.Action) int {
	if a.Node == nil {
		return 0
	}
	if s := routeTo(a.Node).sector.Load(); s != nil {
		return s.number
	}
	return 0
}

// groupBySector puts each sector's actions together, in their order, and reports whether it has.
// It leaves alone those with an exclusion, which changes what the Asker would ask.
func (f *Fanout) groupBySector() bool {
	if len(f.actions) < groupFrom {
		return false
	}
	starts, sectors := f.sectorStarts[:0], make([]int32, len(f.actions)) // A new map may change a node's sector meanwhile.
	for i, a := range f.actions {
		if a.Verb == scatter.Exclude {
			return false
		}
		sector := sectorOf(a)
		for len(starts) <= sector+1 {
			starts = append(starts, 0)
		}
		sectors[i] = int32(sector)
		starts[sector+1]++
	}
	for i := 1; i < len(starts); i++ {
		starts[i] += starts[i-1]
	}
	grouped := slices.Grow(f.ungrouped[:0], len(f.actions))[:len(f.actions)]
	for i, sector := range sectors {
		grouped[starts[sector]] = f.actions[i]
		starts[sector]++
	}
	f.actions, f.ungrouped, f.sectorStarts = grouped, f.actions, starts
	return true
}

// flush sends the requests that are held, from this goroutine if now is set.
func (f *Fanout) flush(now bool) {
	for _, conn := range f.held {
		if now {
			conn.FlushNow()
		} else {
			conn.Flush()
		}
	}
	clear(f.held)
	f.held = f.held[:0]
}
