package intake

import (
	"context"
	"iter"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// A resend makes up for the lines that its first try dropped, in batches of their own. Those show that there was
// a first try when its own batches are gone. They may have dropped lines in turn, so n lists of rules allow 2^n of them.

// The search ends when it has asked for maxRemainders, or has made maxRemainderCuts, of which many can be equal.
// It asks for about remainderLines at a time, which bounds its memory.
const maxRemainders, maxRemainderCuts, remainderLines = 64, 256, 200_000

// unlikelyLines bounds the search behind batches that only a fault or a shortened retention can have taken, which any archive or horizon allows.
const unlikelyLines = 400_000

// remainderSearch looks for what may have made up for the lines of a piece.
type remainderSearch struct {
	book   *rulebook
	layout *shardmap.Map
	piece  piece
	// tries has the present division, and then the earlier ones from the newest.
	tries []division
	// verdicts has what each try's rules make of each line, so that they run over it at most once more.
	verdicts [][]verdict
	// isCutShort says that the search has ended at a limit.
	isCutShort bool
}

type verdict struct {
	record line.Record
	fate   rules.Fate
	known  bool
}

// resend is a division of what the one before it dropped, if any.
type resend struct {
	first *division
	last  division
	piece piece // that last divides
	// isUnlikely says that only a fault or a shortened retention can have taken last.
	isUnlikely bool
	lines      []int // where the lines that last dropped are in the whole piece
}

// firstMadeUp returns the one of some divisions whose dropped lines a resend has made up for, or nil.
func (s *Service) firstMadeUp(ctx context.Context, search *remainderSearch, divisions []division) (*division, error) {
	present := search.tries[0]
	for round := range search.rounds(divisions) {
		if ctx.Err() != nil {
			return nil, ingest.ErrBusy
		}
		stored, err := s.firstStored(ctx, search.book, round, present)
		if stored != nil && stored.name == present.name { // A remainder's IDs cover only the fates, so it fits the present division as well.
			if own, err := s.firstStored(ctx, search.book, []division{present}, present); own != nil || err != nil {
				return own, err
			}
		}
		if stored != nil || err != nil {
			return stored, err
		}
	}
	if search.isCutShort {
		s.metrics.cutSearches.Do(func() {
			s.config.Log.Warn("saving a request of older lines as new, though the settings have changed too often to rule out that an earlier resend stored some of them")
		})
	}
	return nil, nil
}

// rounds yields remainders, after the fewest resends first, and of those the latest first. Each stands for its division.
func (r *remainderSearch) rounds(divisions []division) iter.Seq[[]division] {
	return func(yield func([]division) bool) {
		var round []division
		var lines int
		for each := range r.remainders(divisions) {
			round = append(round, each)
			for _, part := range each.request.AllParts() {
				lines += len(part.Records)
			}
			if lines < remainderLines {
				continue
			} else if !yield(round) {
				return
			}
			round, lines = nil, 0
		}
		if len(round) > 0 {
			yield(round)
		}
	}
}

func (r *remainderSearch) remainders(divisions []division) iter.Seq[division] {
	return func(yield func(division) bool) {
		asked, cuts, unlikely := 0, 0, 0
		for level := r.firstTries(divisions); len(level) > 0; {
			made := make([][]resend, len(level))
			for w, try := range r.tries {
				for i, before := range level {
					if !try.follows(before.last.way) {
						continue
					}
					if before.isUnlikely && unlikely >= unlikelyLines {
						r.isCutShort = true
						continue
					} else if before.isUnlikely {
						unlikely += len(before.lines)
					}
					cuts++
					if asked == maxRemainders || cuts > maxRemainderCuts {
						r.isCutShort = true
						return
					}
					next := r.resendAfter(before, w)
					equal := slices.IndexFunc(made[i], func(other resend) bool { return other.last.sameBatches(next.last) })
					if equal >= 0 {
						made[i] = slices.Delete(made[i], equal, equal+1) // More ways follow this older one.
					} else if next.last.program == nil || len(next.last.request.Parts) > 0 {
						asked++
						if !yield(next.standIn(&try)) {
							return
						}
					}
					made[i] = append(made[i], r.toFollow(next))
				}
			}
			level = slices.DeleteFunc(slices.Concat(made...), func(each resend) bool { return each.lines == nil })
		}
	}
}

// firstTries returns the divisions that dropped some lines, and whose own batches may be gone.
func (r *remainderSearch) firstTries(divisions []division) (level []resend) {
	for _, d := range divisions {
		oldest := d
		for _, try := range r.tries {
			if try.sameBatches(d) {
				oldest = try
			}
		}
		if first := r.toFollow(resend{first: &d, last: oldest, piece: r.piece, lines: d.left}); len(first.lines) > 0 {
			level = append(level, first)
		}
	}
	return level
}

// resendAfter divides what a resend dropped, by the way of one of the tries.
func (r *remainderSearch) resendAfter(before resend, try int) resend {
	w := r.tries[try].way
	if r.verdicts == nil {
		r.verdicts = make([][]verdict, len(r.tries))
	}
	next := resend{first: before.first, piece: before.last.remainder(before.piece)}
	next.last = r.book.divideWith(w, next.piece, func(run *rules.Run, record *line.Record, part line.Part, i int) rules.Fate {
		if r.verdicts[try] == nil {
			r.verdicts[try] = make([]verdict, len(r.tries[try].chunk.Records))
		}
		v := &r.verdicts[try][before.lines[i]]
		if !v.known {
			v.fate = run.ApplyToPart(record, part)
			v.record, v.known = *record, true
		}
		*record = v.record
		return v.fate
	})
	for _, i := range next.last.left {
		next.lines = append(next.lines, before.lines[i])
	}
	return next
}

// toFollow lets go of a resend's records, and of its lines too unless it may be gone while they outlive it.
func (r *remainderSearch) toFollow(done resend) resend {
	parts := done.last.request.Parts
	done.isUnlikely = slices.ContainsFunc(parts, func(part ingest.Part) bool { return r.keeps(part) || r.keepsIfRenewed(part, done.last.way) })
	if len(parts) == 0 || slices.ContainsFunc(parts, r.keeps) && !mayHaveLostBatches(r.layout) {
		done.lines = nil
	}
	done.last.request, done.last.chunk, done.last.taken = ingest.Request{}, done.last.chunk.Only(nil), nil
	return done
}

// standIn returns the first try's division, with the batches of the last, which were made by the way of try.
func (r resend) standIn(try *division) division {
	d, owned := r.last, r.first
	if owned.request.Whose == nil {
		owned = try
	}
	d.way, d.name, d.chunk = r.first.way, r.first.name, r.first.chunk
	d.request.Whose, d.request.PresumesAnothers = owned.request.Whose, owned.request.PresumesAnothers
	return d
}

// mayHaveLostBatches counts any archive, since the map does not tell of its lost segments.
func mayHaveLostBatches(layout *shardmap.Map) bool {
	return lossesOf(layout) != 0 || layout.Settings.LastRestore() != 0 || layout.Settings.HasArchive()
}

// keeps reports whether nothing of a part's dataset has expired or been removed.
func (r *remainderSearch) keeps(part ingest.Part) bool {
	return !r.book.isRemoved(part) && r.layout.EarliestArrival(part.Dataset) == 0
}

// keepsIfRenewed reports whether a part is unexpired, if a resend saved it again under the present retention after its way had ended.
// That proves nothing, since a longer retention renews a batch less often, or never.
func (r *remainderSearch) keepsIfRenewed(part ingest.Part, w way) bool {
	return !r.book.isRemoved(part) && r.layout.EarliestArrival(part.Dataset) < r.layout.StandsSince(&line.Batch{Dataset: part.Dataset, Arrival: w.end.At})
}
