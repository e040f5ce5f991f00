package segment

import "slices"

// groups divides a list of rows. Groups are numbered from 0.
type groups struct {
	of    []uint32 // each row's group
	first []int    // each group's first row
}

func newGroups(rows int) *groups { return &groups{of: make([]uint32, rows), first: []int{0}} }

// divide splits the groups so that the rows of each have the same number. The numbers are below limit.
func (g *groups) divide(numbers []uint32, limit int) {
	if len(g.first)*limit > 16*len(numbers) {
		g.divideBy(func(i int) int64 { return int64(numbers[i]) })
		return
	}
	places := make([]uint32, len(g.first)*limit) // each is a new group plus one
	g.first = slices.Grow(g.first[:0], min(len(places), len(numbers)))
	for i, number := range numbers {
		place := &places[int(g.of[i])*limit+int(number)]
		if *place == 0 {
			g.first = append(g.first, i)
			*place = uint32(len(g.first))
		}
		g.of[i] = *place - 1
	}
}

// divideBy splits the groups so that the rows of each have the same key.
func (g *groups) divideBy(key func(i int) int64) {
	places := map[[2]int64]uint32{}
	g.first = g.first[:0]
	var last [2]int64
	for i := range g.of {
		pair := [2]int64{int64(g.of[i]), key(i)}
		if i > 0 && pair == last {
			g.of[i] = g.of[i-1]
			continue
		}
		group, known := places[pair]
		if !known {
			group = uint32(len(g.first))
			places[pair] = group
			g.first = append(g.first, i)
		}
		g.of[i], last = group, pair
	}
}

func (g *groups) sizes() []uint64 {
	sizes := make([]uint64, len(g.first))
	for _, group := range g.of {
		sizes[group]++
	}
	return sizes
}
