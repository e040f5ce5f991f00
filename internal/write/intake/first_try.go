package intake

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/model/rules"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/write/ingest"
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
	// crossed gives a hashed stream the name that it has with rules if there are none, and the reverse.
	crossed bool
	end     settings.Revision
}

func (w way) concealsStream() bool { return (w.program != nil) != w.crossed }

// follows reports whether w ended later than another way. The present one has no end.
func (w way) follows(other way) bool {
	var never settings.Revision
	return other.end != never && (w.end == never || w.end.Compare(other.end) > 0)
}

func (b *rulebook) divideBy(w way, p piece) division { return b.divideWith(w, p, applyRules) }

func (b *rulebook) divideWith(w way, p piece, apply applier) division {
	request := p.as(w.form)
	request.Attempt = p.attempt
	d := b.divide(w.program, request, apply)
	d.way = w
	if w.crossed && w.program == nil {
		d.request.Stream = b.concealed(request).Stream
	} else if w.crossed {
		d.request.Stream = request.Stream
	}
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
	now.crossed = p.breaksOrderBy(now)
	present := book.divideBy(now, p)
	chosen := book.fresh(present, p)
	var tries []division
	var stored *division
	if p.mayBeRetry {
		ways := s.earlierWays(ctx, book, p, present)
		tries, err = s.triesBy(ctx, book, ways, p, present.form)
		if err != nil {
			return division{}, err
		}
		others := distinct(append([]division{present}, tries...))
		if begun == nil {
			others = slices.DeleteFunc(others, chosen.sameBatches)
		} else if i := slices.IndexFunc(others, begun.sameBatches); i >= 0 {
			others[i].begun, others[i].request.PresumesAnothers = true, false
		}
		stored, err = s.firstStored(ctx, book, others, present)
		if stored == nil && err == nil {
			stored, err = s.firstMadeUp(ctx, &remainderSearch{book: book, layout: s.config.Map(), piece: p, tries: append([]division{present}, tries...)}, others)
		}
	}
	if stored != nil && begun == nil && p.keyed && !stored.sameBatches(chosen) { // It may be another sender's, and the present one this sender's.
		stored, err = s.firstStored(ctx, book, []division{*stored, chosen}, present)
	}
	if stored != nil && p.owners.leavesDoubt(stored) {
		s.warnOfUnattributed()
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
		chosen = present
	} else {
		chosen = book.revived(book.divideBy(chosen.way, p))
	}
	// Masks are no part of an ID, and searches and counts agree only if all copies of a batch have one text.
	if i := slices.IndexFunc(tries, func(d division) bool { return d.sameBatches(chosen) && (d.form.formerFields || !d.sameText(chosen)) }); i >= 0 {
		chosen.request.KeepsText = tries[i].end
	}
	return chosen, nil
}

// triesBy returns a piece's division by each earlier way, with the test of whose a stored batch is.
func (s *Service) triesBy(ctx context.Context, book *rulebook, ways []way, p piece, present form) (tries []division, _ error) {
	for _, w := range ways {
		if err := s.awaitTurnToDivide(ctx, p); err != nil {
			return nil, err
		}
		tries = append(tries, book.divideBy(w, p))
	}
	for i := 0; p.keyed && i < len(tries); i++ {
		tries[i].request.Whose = book.ownTest(tries[i].form, present, tries)
		p.owners.apply(&tries[i])
	}
	return tries, nil
}

// awaitTurnToDivide lets the piece whose time runs out first go first. If all ran at once in a flood, none would finish.
func (s *Service) awaitTurnToDivide(ctx context.Context, p piece) error {
	if p.job == nil {
		return nil
	}
	due, _ := ctx.Deadline()
	bytes := p.job.charged
	if s.config.Pacer.Wait(ctx, flowOf(p.job.sender, bytes), due.Add(-p.job.hold), time.Duration(bytes)*decodeCost) != nil || ctx.Err() != nil {
		return ingest.ErrBusy
	}
	return nil
}

// distinct leaves out each division that makes the batches of one before it.
func distinct(divisions []division) (kept []division) {
	for _, d := range divisions {
		if !slices.ContainsFunc(kept, d.sameBatches) {
			kept = append(kept, d)
		}
	}
	return kept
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
			for _, w.crossed = range []bool{false, p.breaksOrderBy(way{program: w.program})} {
				if kind := (way{program: w.program, form: w.form, crossed: w.crossed}); !tried[kind] {
					tried[kind], others = true, append(others, w)
				}
			}
		}
	}
	try(way{program: book.present, form: present.form, end: last})
	var past *pastForms
	if p.job != nil {
		past = s.pastForms(ctx, book, p.job, present.form)
	}
	for _, earlier := range book.earlier {
		w := way{program: earlier.program, end: book.settings.EndOf(earlier.EarlierRules)}
		if past != nil {
			past.undo(&earlier.EarlierRules)
			w.form = past.form
			w.form.formerFields = p.gained && w.program != nil && past.version < shardmap.FifthClusterVersion
		}
		if !s.config.AreNew(present.chunk.Records, w.end) {
			try(w)
		}
	}
	return others
}

// outranks prefers a division that has been begun, then one with this sender's mark, then one that drops fewer lines, and then one whose mark has moved with it.
func (d division) outranks(other *division) bool {
	switch {
	case d.begun != other.begun:
		return d.begun
	case d.hasOwnMark != other.hasOwnMark:
		return d.hasOwnMark
	case len(d.left) != len(other.left):
		return len(d.left) < len(other.left)
	}
	return d.request.Whose != nil && other.request.Whose == nil
}

// rivalWait is how long a division that is stored waits to hear of the others.
const rivalWait = 200 * time.Millisecond

// bestOf returns the first of some stored divisions that no other outranks.
func (s *Service) bestOf(ctx context.Context, stored []division) *division {
	best := &stored[0]
	if len(stored) == 1 {
		return best
	}
	ctx, cancel := context.WithTimeout(ctx, rivalWait)
	defer cancel()
	var asking sync.WaitGroup
	for i, d := range stored {
		asking.Go(func() {
			d.request.Whose, d.request.PresumesAnothers = markTest(d.request.Mark), true
			found, _ := s.config.Stored(ctx, d.request, d.end) // Any of them will do if this fails.
			stored[i].hasOwnMark = found == ingest.Present
		})
	}
	asking.Wait()
	for i := range stored {
		if stored[i].outranks(best) {
			best = &stored[i]
		}
	}
	return best
}

// firstStored returns a division of which some batch is stored, or nil. Equal requests of two senders may have left several.
// If the present one is not stored either, it returns one that has expired, since only its own batches can replace those that searches still show.
func (s *Service) firstStored(ctx context.Context, book *rulebook, divisions []division, present division) (expired *division, err error) {
	if len(divisions) == 0 {
		return nil, nil
	}
	searching, cancel := context.WithCancel(ctx)
	defer cancel()
	found, failures := make([]ingest.Evidence, len(divisions)), make([]error, len(divisions))
	var asking sync.WaitGroup
	for i, d := range divisions {
		asking.Go(func() {
			found[i], failures[i] = s.config.Stored(searching, d.request, d.end)
			if found[i] == ingest.Present {
				time.AfterFunc(rivalWait, cancel)
			}
		})
	}
	asking.Wait()
	var stored []division
	for i, d := range divisions {
		if found[i] == ingest.Present {
			stored = append(stored, d)
		} else if found[i] == ingest.Expired && !slices.ContainsFunc(d.request.AllParts(), book.isRemoved) {
			expired = cmp.Or(expired, &d)
		}
	}
	if len(stored) > 0 {
		return s.bestOf(ctx, stored), nil
	}
	err = cmp.Or(failures...)
	if err != nil || expired == nil {
		return nil, err
	}
	evidence, err := s.config.Stored(ctx, present.request, present.end)
	if evidence == ingest.Present {
		return &present, nil
	}
	return expired, err
}
