package store

import "testing"

func TestTheCachePassesItsSizeOnlyWhereThatSlowsNoSender(t *testing.T) {
	const size = 256 << 20
	for room := int64(-size); room < 4*size; room += 1 << 20 {
		limit := cacheLimit(room, size)
		if limit < min(room, size) || limit > room || limit > size && room < limit+inFlightBytes {
			t.Fatalf("with room for %d MiB, the cache may take %d", room>>20, limit>>20)
		}
	}
	if limit := cacheLimit(3*size, size); limit < 2*size {
		t.Errorf("with plenty of room, the cache may take only %d MiB", limit>>20)
	}
}
