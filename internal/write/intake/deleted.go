package intake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

var errDeletedBefore = &refusal{http.StatusBadRequest, "an earlier release has stored this request, and some of its lines have since been deleted. " +
	"This release reads it differently, so it would bring them back"}

// chunkDigest names one chunk of a keyed request. variant is nil for the chunk that the base rules give.
func chunkDigest(whole [32]byte, number int, variant []byte) *[32]byte {
	return new(sha256.Sum256(slices.Concat(whole[:], []byte{byte(number)}, variant)))
}

// checkNotDeleted is for a keyed request that departs from the base rules, from a chunk on. Its batches take
// other IDs than an earlier release gave them, so replicas could not tell that a delete covers them.
func (s *Service) checkNotDeleted(ctx context.Context, whole [32]byte, from int) error {
	if s.config.Deleted == nil {
		return nil
	}
	deleted, err := s.config.Deleted(ctx)
	if err != nil {
		return retry(fmt.Errorf("the cluster's deletes cannot be read (%w)", err))
	}
	for number := from; number < normal.MaxChunks && len(deleted) > 0; number++ { // The base rules may have cut more chunks.
		if _, found := slices.BinarySearch(deleted, ingest.MarkOf(line.BatchID(chunkDigest(whole, number, nil)[:]))); found {
			return errDeletedBefore
		}
	}
	return nil
}
