package intake

import "time"

// generations is a map that forgets its older half when the newer is full or old.
type generations[K comparable, V any] struct {
	maps   [2]map[K]V // the newer first
	count  int        // of what has been put into the newer
	opened time.Time
}

// newer returns the map to put one more thing into.
func (g *generations[K, V]) newer() map[K]V {
	if g.maps[0] == nil {
		g.maps[0] = map[K]V{}
	}
	g.count++
	return g.maps[0]
}

func (g *generations[K, V]) get(key K) (value V, found bool) {
	value, found = g.maps[0][key]
	if !found {
		value, found = g.maps[1][key]
	}
	return value, found
}

func (g *generations[K, V]) isEmpty() bool { return len(g.maps[0])+len(g.maps[1]) == 0 }

func (g *generations[K, V]) age(maxCount int, maxAge time.Duration) {
	if age := time.Since(g.opened); g.count >= maxCount || age > maxAge {
		if age > 2*maxAge {
			g.maps[0] = nil
		}
		g.maps[0], g.maps[1] = nil, g.maps[0]
		g.count, g.opened = 0, time.Now()
	}
}
