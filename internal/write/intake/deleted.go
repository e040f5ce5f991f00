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

var errDeletedInBaseForm = errors.New("a delete names a batch that the base rules give")

// chunkDigest names one chunk of a keyed request. variant is nil for the chunk that the base rules give.
func chunkDigest(whole [32]byte, number int, variant []byte) *[32]byte {
	return new(sha256.Sum256(slices.Concat(whole[:], []byte{byte(number)}, variant)))
}

// checkBaseForm returns errDeletedInBaseForm if a delete names a chunk of the request's base form, from that number on.
func (s *Service) checkBaseForm(ctx context.Context, whole [32]byte, from int) error {
	deleted, err := s.config.Deleted(ctx)
	if err != nil {
		return retry(fmt.Errorf("the cluster's deletes cannot be read (%w)", err))
	}
	for number := from; number < normal.MaxChunks && len(deleted) > 0; number++ { // The base rules may have cut more chunks.
		if _, found := slices.BinarySearch(deleted, ingest.MarkOf(line.BatchID(chunkDigest(whole, number, nil)[:]))); found {
			return errDeletedInBaseForm
		}
	}
	return nil
}

// hasBaseForm reports whether the base rules can read a request. They cannot where they would skip or misfile some of its lines.
func hasBaseForm(options normal.Options, decode func(*normal.Builder) error) bool {
	options.BaseRules = true
	departs := false
	_, err := normal.Run(options, decode, func(chunk normal.Chunk) error {
		departs = chunk.Variant != nil
		return nil
	})
	return err == nil && !departs
}
