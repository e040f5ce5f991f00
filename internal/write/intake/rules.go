package intake

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// The rules decide which lines go in which batches. So a retry that meets other rules than its first try would make
// other batches, and be stored twice. A chunk that may be such a retry is therefore divided by each earlier
// list too, and the replicas are asked for those batches. If they have any, the chunk is saved as that list divided it:
//
//	first try   no rules                          lines 1 2 3 in batch X, which is saved. The reply is lost
//	retry       line 2 now goes to payments       the replicas hold X, so it is written as X again, with today's masks
//
// The lines that the earlier list dropped, or sent to a dataset that is gone, then meet the rules afresh. So sending a log again makes up for a rule that dropped too much.

const (
	// clockAhead is how far ahead a sender's clock is allowed for, in judging whether a chunk is from before a change of the rules.
	clockAhead = 15 * time.Minute
	// rulesRecheck is how often a gateway that has been told of later rules looks for them.
	rulesRecheck = 10 * time.Millisecond
)

// writeChunk saves a chunk as the rules say, and adds what became of its lines to fates.
func (s *Service) writeChunk(ctx context.Context, request ingest.Request, fates *fates) error {
	if request.Attempt == nil {
		request.Attempt = new(ingest.Attempt)
	}
	for sent := false; ; sent = true {
		book, err := s.rulebook()
		if err != nil {
			return err
		}
		err = s.writeBy(ctx, book, request, fates)
		if sent {
			err = maybeSent(err)
		}
		if !errors.Is(err, ingest.ErrMissedRules) {
			return err
		}
		for s.config.Map().Settings.RulesRevision() == book.revision {
			sleep.For(ctx, rulesRecheck)
			if ctx.Err() != nil {
				return err
			}
		}
	}
}

// maybeSent is for the failure of a write that follows another of the same chunk.
func maybeSent(err error) error {
	if unsent, ok := errors.AsType[ingest.Unsent](err); ok {
		return unsent.Err
	}
	return err
}

// rewrite saves a chunk of an earlier request again.
func (s *Service) rewrite(ctx context.Context, request ingest.Request) error {
	return s.writeChunk(ctx, request, new(fates))
}

func (s *Service) writeBy(ctx context.Context, book *rulebook, request ingest.Request, fates *fates) error {
	request.Rules = &book.revision
	chosen, err := s.divide(ctx, book, request)
	if err == nil {
		err = s.awaitOtherQuotas(ctx, chosen)
	}
	if err != nil {
		return ingest.Unsent{Err: err}
	}
	if len(request.Records) > 0 { // With none left, the writer only checks that the rules are the latest.
		if err := s.config.Writer.Write(ctx, chosen.request); err != nil {
			return err
		}
	}
	if chosen.earlier {
		for dataset := range chosen.left {
			if err := s.writeBy(ctx, book, chosen.remainder(request, dataset), fates); err != nil {
				return maybeSent(err)
			}
		}
		chosen.dropped = tally{}
	}
	fates.add(chosen.fates)
	return nil
}

// divide runs the present rules, unless an earlier list's batches are stored.
func (s *Service) divide(ctx context.Context, book *rulebook, request ingest.Request) (division, error) {
	present := book.divide(book.present, request)
	if request.Digest == nil && request.Attempt.ID == (line.BatchID{}) || len(book.earlier) == 0 || len(request.Records) == 0 {
		return present, nil
	}
	now, err := s.config.Now(ctx)
	if err != nil {
		return present, ingest.ErrUnavailable
	}
	madeAt := min(latestUpTo(request.Records, now+int64(clockAhead)), now) // A clock that is further ahead says nothing.
	var others []division
	for _, earlier := range book.others(request) {
		if madeAt > earlier.until+int64(clockAhead) {
			continue
		}
		if d := book.divide(earlier.program, request); !d.sameBatches(present) && !slices.ContainsFunc(others, d.sameBatches) {
			others = append(others, d)
		}
	}
	for _, d := range others {
		if stored, err := s.config.Stored(ctx, d.request); stored || err != nil {
			return book.masked(d), err
		}
	}
	fresh := book.fresh(present)
	if fresh.earlier { // Another gateway may have heard of the upgrade already.
		if stored, err := s.config.Stored(ctx, present.request); stored || err != nil {
			return present, err
		}
	}
	return fresh, nil
}

// latestUpTo returns the latest time that is not after a limit, or 0.
func latestUpTo(records []line.Record, limit int64) (latest int64) {
	for i := range records {
		if t := records[i].Time; t <= limit {
			latest = max(latest, t)
		}
	}
	return latest
}
