package segment

import (
	"cmp"
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/line"
)

// checkMatchBatches asks for the matches in a random choice of the model's batches.
func checkMatchBatches(t *testing.T, about string, s Source, p *Plan, m *model, matches []modelLine, w *world) {
	var positions []line.Pos
	chosen := map[*line.Batch]line.Pos{}
	for i, b := range m.batches {
		if pos := s.Info().First + line.Pos(i); w.IntN(2) == 0 {
			positions, chosen[b] = append(positions, pos), pos
		}
	}
	want := slices.DeleteFunc(slices.Clone(matches), func(l modelLine) bool { return chosen[l.batch] == 0 })
	slices.SortFunc(want, func(a, b modelLine) int {
		return cmp.Or(cmp.Compare(chosen[a.batch], chosen[b.batch]), cmp.Compare(a.ID.Index, b.ID.Index))
	})
	all, err := MatchBatches(s, p, positions, func(pos line.Pos, index uint32, r *line.Record) bool {
		if len(want) == 0 || chosen[want[0].batch] != pos || want[0].ID.Index != index || !sameRecord(canonical(*r), want[0].Record) {
			t.Fatalf("%s: line %d of the batch at %d is not the next match: %v", about, index, pos, r)
		}
		want = want[1:]
		return true
	})
	if !all || err != nil || len(want) > 0 {
		t.Fatalf("%s: %d matches are left: %v", about, len(want), err)
	}
}
