package pb

import "slices"

// NumberMap is a map from integers to integers, written in the keys' order.
func NumberMap[K, V Integer](c *Codec, num Number, m *map[K]V) {
	Map(c, num, m, func(v *V) { Uint(c, 2, v) })
}

// Map is a map with integer keys, written in their order. Each entry has its
// key as field 1, and then the fields that value lists.
func Map[K Integer, V any](c *Codec, num Number, m *map[K]V, value func(*V)) {
	var key K
	var v V // One for all the entries, since it is on the heap.
	entry := func() {
		Uint(c, 1, &key)
		value(&v)
	}
	if c.decoding {
		for c.readNested(num, entry) {
			if *m == nil {
				*m = map[K]V{}
			}
			(*m)[key] = v
			key, v = 0, *new(V)
		}
		return
	}
	keys := make([]K, 0, 8)
	for k := range *m {
		keys = append(keys, k)
	}
	slices.Sort(keys)
	for _, key = range keys {
		v = (*m)[key]
		c.writeNested(num, entry)
	}
}
