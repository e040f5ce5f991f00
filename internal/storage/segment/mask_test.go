package segment

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

func TestAMaskIsAnImmutableSet(t *testing.T) {
	t.Parallel()
	position := rapid.Map(rapid.IntRange(0, 4*maskBlockSize), func(i int) line.Pos { return line.Pos(i) })
	rapid.Check(t, func(t *rapid.T) {
		masks, sets := []*Mask{nil}, []map[line.Pos]bool{{}}
		for range 20 {
			from := rapid.IntRange(0, len(masks)-1).Draw(t, "from")
			set, first, last := maps.Clone(sets[from]), position.Draw(t, "first"), position.Draw(t, "last")
			var added []MaskedBatch
			maps.DeleteFunc(set, func(pos line.Pos, _ bool) bool { return first <= pos && pos <= last })
			for _, pos := range rapid.SliceOf(position).Draw(t, "added") {
				added, set[pos] = append(added, MaskedBatch{pos, 3}), true
			}
			masks, sets = append(masks, masks[from].Without(first, last).With(added...)), append(sets, set)
		}
		for i, m := range masks {
			first, last := position.Draw(t, "first"), position.Draw(t, "last")
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(sets[i])), func(pos line.Pos) bool { return pos < first || pos > last })
			var got []line.Pos
			for b := range m.Between(first, last) {
				got = append(got, b.Pos)
			}
			batches, lines := m.Size()
			if !slices.Equal(got, want) || m.Has(first) != sets[i][first] || batches != len(sets[i]) || lines != int64(3*batches) {
				t.Fatalf("mask %d has %v of %d batches and %d lines, want %v of %d", i, got, batches, lines, want, len(sets[i]))
			}
		}
	})
}
