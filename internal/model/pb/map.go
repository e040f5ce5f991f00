package pb

import (
	"maps"
	"slices"
)

// NumberMap is a map from integers to integers, written in the keys' order.
func NumberMap[K, V Integer](c *Codec, num Number, m *map[K]V) {
	Map(c, num, m, func(v *V) { Uint(c, 2, v) })
}

// Map is a map with integer keys, written in their order. Each entry has its
// key as field 1, and then the fields that value lists.
func Map[K Integer, V any](c *Codec, num Number, m *map[K]V, value func(*V)) {
	var keys []K
	if !c.decoding {
		keys = slices.Sorted(maps.Keys(*m))
	}
	List(c, num, &keys, func(c *Codec, key *K) {
		Uint(c, 1, key)
		v := (*m)[*key]
		value(&v)
		if c.decoding {
			if *m == nil {
				*m = map[K]V{}
			}
			(*m)[*key] = v
		}
	})
}
