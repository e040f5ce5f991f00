package intake

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// The settings decide which lines go in which batches. So a retry that meets other settings than its first try would make
// other batches, and be stored twice. A piece that may be such a retry is therefore divided as before each
// change too, and the cluster is asked for those batches. If it has any, the piece is saved as it was divided then:
//
//	first try   no rules                          lines 1 2 3 in batch X, which is saved. The reply is lost
//	retry       line 2 now goes to payments       the replicas hold X, so it is written as X again, with today's masks
//
// The present division is written only once the replicas have said that they neither have nor will take an earlier one.

// way is how a piece may have been divided, until nodes had the rules of the revision end.
type way struct {
	program *rules.Program
	form    form
	end     settings.Revision
}

// follows reports whether w ended later than another way. The present one has no end.
func (w way) follows(other way) bool {
	var never settings.Revision
	return other.end != never && (w.end == never || w.end.Compare(other.end) > 0)
}

func (b *rulebook) divideBy(w way, p piece) division {
	request := p.as(w.form)
	request.Attempt = p.attempt
	d := b.divide(w.program, request)
	d.way = w
	return d
}

// begunDivision is one that this gateway has sent by a map, and that some node may have stored before another refused it.
type begunDivision struct {
	division
	layout *shardmap.Map
}

// mayBeOutOfSight reports whether it can be stored, though the shards' members have said no.
func (b *begunDivision) mayBeOutOfSight(now *shardmap.Map) bool {
	return b.layout.ClusterVersion < shardmap.FifthClusterVersion || slices.ContainsFunc(b.layout.Shards, func(then shardmap.Shard) bool {
		return then.Leaving != 0 || then.Epoch != now.Shards[then.ID].Epoch
	})
}

// choose returns the division by which to save a piece. begun may be nil.
func (s *Service) choose(ctx context.Context, book *rulebook, p piece, begun *begunDivision) (_ division, err error) {
	now := way{program: book.present}
	if p.job != nil {
		now.form, err = s.formUnder(ctx, book, p.job)
		if err != nil {
			return division{}, err
		}
	}
	present := book.divideBy(now, p)
	chosen := book.fresh(present, p)
	var stored *division
	if p.mayBeRetry {
		ways := s.earlierWays(ctx, book, p, present)
		others := book.divideByEach([]division{present}, ways, p)
		if begun == nil {
			others = slices.DeleteFunc(others, chosen.sameBatches)
		}
		stored, err = s.firstStored(ctx, others)
		if stored == nil && err == nil {
			stored, err = s.firstStored(ctx, book.remainders(others, append(ways, now), p))
		}
	}
	switch {
	case err != nil:
		return division{}, err
	case stored != nil:
		chosen = *stored
	case begun != nil && (!p.mayBeRetry || begun.mayBeOutOfSight(s.config.Map())):
		chosen = begun.division
	}
	if chosen.sameBatches(present) {
		return present, nil
	}
	return book.revived(book.divideBy(chosen.way, p)), nil
}

// divideByEach adds to some divisions of a piece those that make other batches.
func (b *rulebook) divideByEach(divisions []division, ways []way, p piece) []division {
	for _, w := range ways {
		if d := b.divideBy(w, p); !slices.ContainsFunc(divisions, d.sameBatches) {
			divisions = append(divisions, d)
		}
	}
	return divisions
}

// remainders returns what may have made up for the lines that some divisions dropped. Each stands for its
// division, whose own batches may have expired since, or gone with their dataset.
func (b *rulebook) remainders(divisions []division, ways []way, p piece) (all []division) {
	for _, d := range divisions {
		if len(d.left) == 0 || len(d.request.Parts) == 0 {
			continue
		}
		later, rest := slices.DeleteFunc(slices.Clone(ways), func(w way) bool { return !w.follows(d.way) }), d.remainder(p)
		madeUp := b.divideByEach(nil, later, rest)
		for _, each := range append(madeUp, b.remainders(madeUp, later, rest)...) {
			each.way, each.name, each.chunk = d.way, d.name, d.chunk
			all = append(all, each)
		}
	}
	return all
}

// earlierWays returns those, other than the present one, by which a piece may have been stored.
func (s *Service) earlierWays(ctx context.Context, book *rulebook, p piece, present division) (others []way) {
	last := book.settings.LastIntakeChange()
	if len(book.earlier) == 0 || s.config.AreNew(present.chunk.Records, last) {
		return nil
	}
	tried := map[way]bool{present.way: true}
	try := func(w way) {
		for _, w.program = range readingsOf(w.program, &present.chunk) {
			if kind := (way{program: w.program, form: w.form}); !tried[kind] {
				tried[kind], others = true, append(others, w)
			}
		}
	}
	try(way{book.present, present.form, last})
	var past *pastForms
	if p.job != nil {
		past = s.pastForms(ctx, book, p.job, present.form)
	}
	for _, earlier := range book.earlier {
		w := way{program: earlier.program, end: book.settings.EndOf(earlier.EarlierRules)}
		if past != nil {
			past.undo(&earlier.EarlierRules)
			w.form = past.form
		}
		mayBeAnothers := p.keyed && w.form.isShared() && w.form.dataset != present.form.dataset
		if !mayBeAnothers && !s.config.AreNew(present.chunk.Records, w.end) {
			try(w)
		}
	}
	return others
}

// firstStored returns a division of which some batch is stored, or nil.
func (s *Service) firstStored(ctx context.Context, divisions []division) (_ *division, err error) {
	if len(divisions) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	defer asking.Wait() // The records are the request's.
	defer cancel()
	type answer struct {
		stored *division
		err    error
	}
	answers := make(chan answer, len(divisions))
	for _, d := range divisions {
		asking.Go(func() {
			if stored, err := s.config.Stored(ctx, d.request, d.end); stored {
				answers <- answer{stored: &d}
			} else {
				answers <- answer{err: err}
			}
		})
	}
	for range divisions {
		a := <-answers
		if a.stored != nil {
			return a.stored, nil
		}
		err = cmp.Or(err, a.err)
	}
	return nil, err
}
