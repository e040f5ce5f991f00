package intake

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
)

// A request whose times cannot recur by chance (ingest.CannotRecur) is its own key: an equal one can only be its retry.
// So its batches take their IDs from its bytes, and every gateway gives a retry the same ones, with nothing to remember.

// scopeOf returns what tells a request from another with the same body: its credentials, tenant and parameters.
func scopeOf(r *http.Request) []string {
	return []string{r.Header.Get("Authorization"), r.Header.Get("X-Scope-OrgID"), r.URL.RawQuery}
}

// ownKey returns the key of a request that has none from its sender. whole is its digest.
//
// The key covers the cluster's deletes. Otherwise lines that are sent again after their delete would be acknowledged
// as the deleted ones, and stay hidden. The price is that a retry which crosses any delete is stored twice.
// A gateway that may have missed a delete has the replicas check: unlessDeletes is as in ingest.Request.
func (s *Service) ownKey(ctx context.Context, j *job, whole [32]byte) (key *[32]byte, unlessDeletes int, err error) {
	informed := s.config.Informed == nil || s.config.Informed()
	layout := s.config.Map()
	if layout == nil {
		return nil, 0, ingest.ErrUnavailable
	}
	if !informed {
		unlessDeletes = len(layout.Deletions) + 1
	}
	b := appendTexts(appendTexts(whole[:], s.config.Token(j.sender)), j.scope...)
	for _, d := range layout.Deletions {
		b = append(b, d.ID[:]...)
	}
	return new(sha256.Sum256(b)), unlessDeletes, nil
}

// A fence lasts about 0.1 s. One that has held requests for fencePatience suggests that control has stopped.
const fencePatience, fencePoll = 2 * time.Second, 10 * time.Millisecond

// fenceWait says since when requests have waited at one step of a growth to so many shards.
type fenceWait struct {
	shards int
	step   uint32
	since  time.Time
}

// heldByFence waits for a growth that has yet to decide the chunk's home, and reports whether it has given up.
// The chunk then goes without a key, like one with coarse times, and a retry may be stored twice.
func (s *Service) heldByFence(ctx context.Context, chunk normal.Chunk) bool {
	for {
		layout := s.config.Map()
		if layout == nil || !layout.LastGrowth().Fenced() {
			return false
		}
		if _, decided := layout.HomesFor(slices.MaxFunc(chunk.Records, byTime).Time); decided {
			return false
		}
		growth, wait := layout.LastGrowth(), s.fence.Load()
		if wait == nil || wait.shards != growth.After || wait.step != growth.Step {
			s.fence.CompareAndSwap(wait, &fenceWait{growth.After, growth.Step, time.Now()})
		} else if time.Since(wait.since) >= fencePatience {
			return true
		}
		if !sleep.For(ctx, fencePoll) {
			return false // Its sender will retry, so it must keep its key.
		}
	}
}

func byTime(a, b line.Record) int { return cmp.Compare(a.Time, b.Time) }

// nextOwnDigest names a chunk, given the request's own key or else the digest of the chunk before.
// It covers the lines' times and sizes, so a retry that a gateway dates or cuts otherwise is stored anew.
//
// Lines with equal times sort by ID. So the digest starts with the chunk's earliest time, which
// keeps the last lines of one request ahead of the first lines of the next.
func nextOwnDigest(previous *[32]byte, chunk normal.Chunk) *[32]byte {
	return datedBy(chunk.Records, chunkDigest(*previous, chunk.Number, chunk.Hash()))
}

func datedBy(records []line.Record, digest *[32]byte) *[32]byte {
	binary.BigEndian.PutUint64(digest[:], uint64(slices.MinFunc(records, byTime).Time))
	return digest
}
