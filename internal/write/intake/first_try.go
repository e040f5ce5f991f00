package intake

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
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

func (b *rulebook) divideBy(w way, p piece) division {
	request := p.as(w.form)
	request.Attempt = p.attempt
	d := b.divide(w.program, request)
	d.way = w
	return d
}

// choose returns the division by which to save a piece. begun, unless it is nil, is one that this gateway has sent, and that may be stored.
func (s *Service) choose(ctx context.Context, book *rulebook, p piece, begun *division) (division, error) {
	now := way{program: book.present}
	if p.job != nil {
		var err error
		now.form, err = s.formUnder(ctx, book, p.job)
		if err != nil {
			return division{}, err
		}
	}
	present := book.divideBy(now, p)
	chosen := book.fresh(present, p)
	if begun != nil {
		chosen = *begun
	}
	if p.mayBeRetry {
		others := slices.DeleteFunc(append(s.earlierDivisions(ctx, book, p, present), present), chosen.sameBatches)
		stored, err := s.firstStored(ctx, others, begun == nil)
		if err != nil {
			return division{}, err
		}
		chosen = *cmp.Or(stored, &chosen)
	}
	if chosen.sameBatches(present) {
		return present, nil
	}
	return book.revived(book.divideBy(chosen.way, p)), nil
}

// earlierDivisions returns those, other than the present one, by which a piece may have been stored.
func (s *Service) earlierDivisions(ctx context.Context, book *rulebook, p piece, present division) (others []division) {
	last := book.settings.LastIntakeChange()
	if len(book.earlier) == 0 || s.config.AreNew(present.chunk.Records, last) {
		return nil
	}
	tried := map[way]bool{present.way: true}
	try := func(w way) {
		for _, w.program = range readingsOf(w.program, &present.chunk) {
			if kind := (way{program: w.program, form: w.form}); !tried[kind] {
				tried[kind] = true
				if d := book.divideBy(w, p); !d.sameBatches(present) && !slices.ContainsFunc(others, d.sameBatches) {
					others = append(others, d)
				}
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

// firstStored returns a division of which some batch is stored, or nil. Unless forGood, that need not be the replicas' last word.
func (s *Service) firstStored(ctx context.Context, divisions []division, forGood bool) (_ *division, err error) {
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
		if !forGood {
			d.end = settings.Revision{}
		}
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
