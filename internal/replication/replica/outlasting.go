package replica

import (
	"cmp"
	"slices"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// A mark stands for every earlier position of its run, but only until its own batch expires. Batches are not saved
// in the order of their arrival. So a gateway forgets a mark only for a later one that lasts at least as long.

// maxOutlasting bounds a shard's outlasting marks. Those that last longest are kept.
const maxOutlasting = 8 * shardmap.Copies

// outlastingOf returns those of the earlier marks and the votes that c has passed over, and must keep. c follows a batch of that dataset.
func (c *confirmed) outlastingOf(earlier confirmed, votes []vote, dataset shardmap.RoughDataset) (kept shardmap.Marks) {
	held, passed := slices.Concat(c.marks, c.ended, slices.Concat(c.others...)), slices.Clone(earlier.outlasting)
	for _, v := range votes {
		passed = append(passed, v.mark())
	}
	for _, marks := range earlier.others {
		if ofDataset(dataset)(marks) || slices.ContainsFunc(c.others, ofDataset(marks[0].Saved.Dataset)) { // or else there was no room for it
			passed = append(passed, marks...)
		}
	}
	slices.SortStableFunc(passed, func(a, b shardmap.Mark) int {
		return cmp.Or(cmp.Compare(b.Saved.Until, a.Saved.Until), cmp.Compare(b.Pos, a.Pos))
	})
	for _, m := range passed {
		covered := slices.ContainsFunc(held, func(o shardmap.Mark) bool {
			alike := o.Saved.Dataset == m.Saved.Dataset || m.Saved.Dataset == 0
			return alike && sameRun(o, m) && o.Pos >= m.Pos && o.Saved.Until >= m.Saved.Until
		})
		// The marks of a later run show a return to this one, whatever has expired.
		latestRun := slices.ContainsFunc(c.votes, func(v vote) bool { return sameRun(v.mark(), m) })
		if latestRun && !covered && len(kept) < maxOutlasting {
			kept, held = append(kept, m), append(held, m)
		}
	}
	return kept
}

func sameRun(a, b shardmap.Mark) bool { return a.Node == b.Node && a.Incarnation == b.Incarnation }
