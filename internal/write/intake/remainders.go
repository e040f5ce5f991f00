package intake

import (
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// A resend makes up for the lines that its first try dropped, in batches of their own. Those show that there was
// a first try when its own batches are gone. They may have dropped lines in turn, so n lists of rules allow 2^n of them.

// The search for them ends at maxRemainders, or once it has run the rules over a piece's lines remainderRuns times,
// and over minRemainderLines. Lines that were made up for in a way that it does not reach are stored again.
const maxRemainders, remainderRuns, minRemainderLines = 64, 8, 20_000

// remainders returns what may have made up for the lines that some divisions dropped, after the fewest resends first. Each stands for its division.
func (b *rulebook) remainders(layout *shardmap.Map, divisions []division, ways []way, p piece) (all []division) {
	type step struct {
		first, last division
		piece       piece // that last divides
		mayBeLost   bool
	}
	var steps []step
	budget := minRemainderLines
	for _, d := range divisions {
		steps, budget = append(steps, step{d, d, p, mayHaveLostBatches(layout)}), max(budget, remainderRuns*len(d.chunk.Records))
	}
	for ; len(steps) > 0; steps = steps[1:] {
		first, last := steps[0].first, steps[0].last
		if len(last.left) == 0 || len(last.request.Parts) == 0 || !steps[0].mayBeLost && !b.mayHaveExpired(layout, last) {
			continue
		}
		later, rest := slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return !w.follows(last.way) }), last.remainder(steps[0].piece)
		later = later[:min(len(later), budget/len(last.left), maxRemainders-len(all))]
		budget -= len(later) * len(last.left)
		for _, each := range distinct(b.divideByEach(later, rest)) {
			steps = append(steps, step{first, each, rest, false})
			each.way, each.name, each.chunk = first.way, first.name, first.chunk
			each.request.Whose, each.request.PresumesOwn = first.request.Whose, first.request.PresumesOwn
			all = append(all, each)
		}
	}
	return all
}

// mayHaveLostBatches counts any archive, since the map does not tell of its lost segments.
func mayHaveLostBatches(layout *shardmap.Map) bool {
	return lossesOf(layout) != 0 || layout.Settings.LastRestore() != 0 || layout.Settings.HasArchive()
}

// mayHaveExpired reports whether all of a division's batches may have expired or been removed, though a resend saved them again after its way had ended.
func (b *rulebook) mayHaveExpired(layout *shardmap.Map, d division) bool {
	return !slices.ContainsFunc(d.request.Parts, func(part ingest.Part) bool {
		earliest := layout.EarliestArrival(part.Dataset)
		return !b.isRemoved(part) && (earliest == 0 || earliest < layout.StandsSince(&line.Batch{Dataset: part.Dataset, Arrival: d.end.At}))
	})
}
