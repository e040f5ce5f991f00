package member

import (
	"math"
	"testing"
)

func TestANodeSizesItsHeapFromItsMemory(t *testing.T) {
	const mib, none = 1 << 20, math.MaxInt64
	for _, c := range []struct {
		role                            Role
		given, machine, limit, headroom int64
	}{
		{Node, none, 4096 * mib, 3072 * mib, 192 * mib},
		{Node, none, 1024 * mib, 768 * mib, 96 * mib},
		{Node, none, 1 << 40, 3 << 38, 192 * mib},
		{Node, 96 * mib, 1 << 40, 96 * mib, 24 * mib},
		{Node, none, 0, none, 192 * mib},
		{Control, none, 4096 * mib, 3072 * mib, 24 * mib},
	} {
		limit := memoryLimit(c.given, c.machine)
		headroom, _ := c.role.pace(limit)
		if limit != c.limit || headroom != c.headroom {
			t.Errorf("%+v: the limit is %d, and the headroom %d", c, limit, headroom)
		}
	}
}
