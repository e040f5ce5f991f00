package intake

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// Cluster version 5 dates some lines otherwise, and IDs cover the dates. So a request that may be a retry from before
// the upgrade, and has such a line, is read in the former way too. If that reading is stored, it is the one to save.

// recentUpgrade is how long after the upgrade a request may be a retry though its lines look new, since the survey has their former dates.
const recentUpgrade = time.Hour

var (
	errOtherStart   = errors.New("a second reading of the request does not begin as the first")
	errStoredFormer = errors.New("the request is stored with its former dates")
)

// readings passes the chunks of one request to a sink, each once.
type readings struct {
	service *Service
	names   *namer
	former  []form
	decode  func(*normal.Builder) error
	// within returns the context for one chunk.
	within func() (context.Context, context.CancelFunc)
	// options are those of the reading in use.
	options normal.Options
	// hashes has that of each chunk in the present reading. The sink took the first saved of those before a reading was chosen.
	hashes []string
	saved  int
}

func (r *readings) run(sink func(normal.Chunk) error) (lines int, err error) {
	upgrade, inDoubt := r.names.settings.SeparateNamesSince(), false
	if upgrade == (settings.Revision{}) || r.options.Former || r.names.local && !r.names.tried {
		return normal.Run(r.options, r.decode, sink)
	}
	lines, err = normal.Run(r.options, r.decode, func(chunk normal.Chunk) error {
		inDoubt = inDoubt || r.mayHaveHadOtherDates(chunk, upgrade)
		if inDoubt || !chunk.Only {
			r.hashes = append(r.hashes, string(chunk.Hash()))
		}
		if inDoubt {
			return nil
		}
		r.saved++
		return sink(chunk)
	})
	if !inDoubt || err != nil {
		return lines, err
	}
	if err := r.choose(upgrade); err != nil {
		return 0, retry(err)
	}
	return r.readRest(r.options, sink)
}

func (r *readings) mayHaveHadOtherDates(chunk normal.Chunk, upgrade settings.Revision) bool {
	return chunk.Redated && (r.names.isKeyed() || r.names.isOwnKeyWith(chunk)) &&
		(time.Since(time.Unix(0, upgrade.At)) < recentUpgrade || !r.service.config.AreNew(chunk.Records, upgrade))
}

// readRest reads the request again, and passes on the chunks after the saved ones.
func (r *readings) readRest(options normal.Options, sink func(normal.Chunk) error) (lines int, _ error) {
	if r.names.rewind != nil {
		r.names.rewind()
	}
	return normal.Run(options, r.decode, func(chunk normal.Chunk) error {
		if chunk.Number >= r.saved {
			return sink(chunk)
		} else if !r.isAsPresent(chunk) {
			return retry(errOtherStart)
		}
		return nil
	})
}

func (r *readings) isAsPresent(chunk normal.Chunk) bool {
	return chunk.Number < len(r.hashes) && r.hashes[chunk.Number] == string(chunk.Hash())
}

// choose takes the former reading, if that begins with the saved chunks, and one that only it gives is stored.
func (r *readings) choose(upgrade settings.Revision) (failure error) {
	former, names := r.options, *r.names
	former.Former, former.Arrival, names.own = true, 0, slices.Clone(names.own)
	_, err := r.readRest(former, func(chunk normal.Chunk) error {
		var stored bool
		stored, failure = r.isStored(&names, chunk, upgrade)
		if stored {
			return errStoredFormer
		}
		return failure
	})
	if errors.Is(err, errStoredFormer) {
		r.options = former
	}
	return failure
}

func (r *readings) isStored(names *namer, chunk normal.Chunk, upgrade settings.Revision) (bool, error) {
	ctx, cancel := r.within()
	defer cancel()
	_, p, err := r.service.nameChunk(ctx, names, chunk, r.former)
	if err != nil || !p.mayBeRetry || r.isAsPresent(chunk) {
		return false, err
	}
	book, err := r.service.rulebook()
	if err != nil {
		return false, err
	}
	present := book.divideBy(way{program: book.present, form: names.present, end: upgrade}, p)
	tries, err := r.service.triesBy(ctx, book, r.service.earlierWays(ctx, book, p, present), p, present.form)
	if err != nil {
		return false, err
	}
	stored, err := r.service.firstStored(ctx, book, distinct(append([]division{present}, tries...)), present)
	return stored != nil, err
}
