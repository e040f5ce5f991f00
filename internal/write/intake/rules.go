package intake

import (
	"context"
	"errors"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// rulesRecheck is how often a gateway that has been told of later rules looks for them.
const rulesRecheck = 10 * time.Millisecond

// piece is a chunk of a request, or some of a chunk's lines, on its way through the settings.
type piece struct {
	// as returns the piece in a form. The result's Attempt is ignored.
	as func(form) ingest.Request
	// job decides the form. If it is nil, as goes by one of its own.
	job     *job
	attempt *ingest.Attempt
	// keyed says that its IDs come from a key that another sender may use too.
	keyed bool
	// mayBeRetry is false if this is sure to be the only try.
	mayBeRetry bool
}

// fixedPiece returns one that has been tried before, in the form of a request.
func fixedPiece(request ingest.Request, attempt *ingest.Attempt) piece {
	return piece{as: func(form) ingest.Request { return request }, attempt: attempt, mayBeRetry: true}
}

// then returns a piece that is made from p.
func (p piece) then(change func(ingest.Request) ingest.Request) piece {
	whole := p.as
	p.as = func(f form) ingest.Request { return change(whole(f)) }
	return p
}

// rewrite saves a chunk of an earlier request again.
func (s *Service) rewrite(ctx context.Context, request ingest.Request) error {
	return s.writePiece(ctx, fixedPiece(request, new(ingest.Attempt)), new(fates))
}

// writePiece saves a piece as the settings say, and adds what became of its lines to fates. The lines that earlier
// rules dropped meet the present ones afresh, so sending a log again makes up for a rule that dropped too much.
func (s *Service) writePiece(ctx context.Context, p piece, fates *fates) error {
	saved, err := s.writeDivided(ctx, p)
	if err != nil {
		return err
	}
	fates.add(saved.fates)
	if !saved.earlier || len(saved.left) == 0 {
		return nil
	}
	return maybeSent(s.writePiece(ctx, saved.remainder(p), fates))
}

// writeDivided saves one division of a piece, and returns it.
func (s *Service) writeDivided(ctx context.Context, p piece) (chosen division, err error) {
	var begun *begunDivision
	defer func() {
		if begun != nil {
			err = maybeSent(err)
		}
	}()
	for {
		book, err := s.rulebook()
		if err == nil {
			chosen, err = s.choose(ctx, book, p, begun)
		}
		if err == nil {
			err = s.awaitOtherQuotas(ctx, chosen)
		}
		if err != nil {
			return chosen, ingest.Unsent{Err: err}
		}
		layout := s.config.Map()
		chosen.request.Rules = &book.revision
		err = s.config.Writer.Write(ctx, chosen.request)
		if !errors.Is(err, ingest.ErrMissedRules) {
			return chosen, err
		}
		if !isUnsent(err) {
			begun = &begunDivision{chosen, layout}
		}
		for s.config.Map().Settings.RulesRevision() == book.revision {
			if !sleep.For(ctx, rulesRecheck) {
				return chosen, err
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
