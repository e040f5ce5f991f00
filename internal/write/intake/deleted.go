package intake

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// A keyed request that departs from the base rules takes other batch IDs than release 0.1.0 gave it, so a delete of that
// first form would not cover a retry. If a delete names one of the earlier IDs, the request is therefore read by the base
// rules alone. It is then the same batches again, whose deleted lines stay deleted, and whose other lines are saved.
// The same goes for the form in which a message's time serves however far ahead it lies and rare spellings are unread, which is the release's after 0.1.0.

var errDeletedInBaseForm = errors.New("a delete names a batch that the base rules give")

// chunkDigest names one chunk of a keyed request. variant is nil for the chunk that the base rules give.
func chunkDigest(whole [32]byte, number int, variant []byte) *[32]byte {
	return new(sha256.Sum256(slices.Concat(whole[:], []byte{byte(number)}, variant)))
}

// checkBaseForm returns errDeletedInBaseForm if a delete names a chunk of the request's base form, from that number on.
func (s *Service) checkBaseForm(ctx context.Context, whole [32]byte, from int) error {
	deleted, err := s.deletedMarks(ctx)
	for number := from; number < normal.MaxChunks && len(deleted) > 0; number++ { // The base rules may have cut more chunks.
		if isMarked(deleted, chunkDigest(whole, number, nil)) {
			return errDeletedInBaseForm
		}
	}
	return err
}

// farTimeAndDeletes stops the reading of a request whose other form must be looked at. A decoder reads one form at a time.
type farTimeAndDeletes struct {
	deleted []uint64
	from    int // the first chunk that may differ
}

func (farTimeAndDeletes) Error() string { return "a delete may name a batch that far times give" }

// checkFarTime returns a farTimeAndDeletes if any line has been deleted.
func (s *Service) checkFarTime(ctx context.Context, from int) error {
	deleted, err := s.deletedMarks(ctx)
	if len(deleted) == 0 {
		return err
	}
	return farTimeAndDeletes{deleted, from}
}

// nameFarForm reports whether the deletes name a chunk that the request has only under Options.FarTimes.
// A chunk that the present rules give too says nothing of the form in which the request was saved.
func (f farTimeAndDeletes) nameFarForm(options normal.Options, decode func(*normal.Builder) error, digestOf func(normal.Chunk) *[32]byte) bool {
	far, named := options, map[[32]byte]bool{}
	far.FarTimes = true
	_, err := normal.Run(far, decode, func(chunk normal.Chunk) error {
		if digest := digestOf(chunk); chunk.Number >= f.from && isMarked(f.deleted, digest) {
			named[*digest] = true
		}
		return nil
	})
	if err != nil || len(named) == 0 {
		return false
	}
	_, _ = normal.Run(options, decode, func(chunk normal.Chunk) error { // Its chunks before an error are saved too.
		delete(named, *digestOf(chunk))
		return nil
	})
	return len(named) > 0
}

func (s *Service) deletedMarks(ctx context.Context) ([]uint64, error) {
	deleted, err := s.config.Deleted(ctx)
	if err != nil {
		return nil, retry(fmt.Errorf("the cluster's deletes cannot be read (%w)", err))
	}
	return deleted, nil
}

func isMarked(marks []uint64, digest *[32]byte) bool {
	_, found := slices.BinarySearch(marks, ingest.MarkOf(line.BatchID(digest[:])))
	return found
}

// hasBaseForm reports whether the base rules can read a request. They cannot where they would skip some of its lines or labels.
func hasBaseForm(options normal.Options, decode func(*normal.Builder) error) bool {
	// The reply goes by the present rules, so they must have read it to the end.
	if _, err := normal.Run(options, decode, func(normal.Chunk) error { return nil }); err != nil {
		return false
	}
	options.BaseRules = true
	departs := false
	_, err := normal.Run(options, decode, func(chunk normal.Chunk) error {
		departs = chunk.Variant != nil
		return nil
	})
	return err == nil && !departs
}
