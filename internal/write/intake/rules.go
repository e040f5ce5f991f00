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
	// after is how the request's chunk before this one was stored, if this one must sort after it.
	after   *way
	onSaved func(way) // may be nil
	// keyed says that its IDs come from a key that another sender may use too.
	keyed bool
	// owners is shared by the pieces of a request, and may be nil.
	owners *shownOwners
	// gained says that it may differ in a form with formerFields.
	gained bool
	// mayBeRetry is false if this is sure to be the only try.
	mayBeRetry bool
}

// fixedIn returns a piece that has been tried before in a form, and must keep it.
func (p piece) fixedIn(f form) piece {
	request := p.as(f)
	p.as, p.job, p.mayBeRetry = func(form) ingest.Request { return request }, nil, true
	return p
}

// breaksOrderBy reports whether a way would give the piece another stream than the chunk before it, as when the first rule has just been added.
func (p piece) breaksOrderBy(w way) bool {
	return p.after != nil && p.after.concealsStream() != w.concealsStream()
}

// then returns a piece that is made from p.
func (p piece) then(change func(ingest.Request) ingest.Request) piece {
	whole := p.as
	p.as = func(f form) ingest.Request { return change(whole(f)) }
	return p
}

// rewrite saves a chunk of an earlier request again.
func (s *Service) rewrite(ctx context.Context, request ingest.Request) error {
	p := piece{as: func(form) ingest.Request { return request }, attempt: new(ingest.Attempt), mayBeRetry: true}
	return s.writePiece(ctx, p, new(fates))
}

// writePiece saves a piece as the settings say, and adds what became of its lines to fates. The lines that earlier
// rules dropped meet the present ones afresh, so sending a log again makes up for a rule that dropped too much.
func (s *Service) writePiece(ctx context.Context, p piece, fates *fates) error {
	saved, err := s.writeDivided(ctx, p)
	if err != nil {
		return err
	}
	fates.add(saved.fates)
	if p.onSaved != nil && len(saved.request.Records)+len(saved.request.Parts) > 0 {
		p.onSaved(saved.way)
	}
	p.after, p.onSaved = nil, nil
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
