package packed

import "github.com/shardlight/shardlight/internal/model/query"

// ReadRange fills out with the values from the index first on, each plus a number, and returns it. first must start a lane.
func ReadRange[T uint32 | uint64](c *Cursor, first int, plus uint64, out []T, meter *query.Meter) []T {
	var values Values
	for from := 0; from < len(out); from += LaneValues {
		meter.Spend(LaneValues / 4)
		lane, base := c.Lane((first + from) / LaneValues)
		some := out[from:min(from+LaneValues, len(out))]
		if len(lane) == 0 {
			for i := range some {
				some[i] = T(base + plus)
			}
			continue
		}
		lane.Unpack(base+plus, &values)
		for i, x := range values[:len(some)] {
			some[i] = T(x)
		}
	}
	return out
}
