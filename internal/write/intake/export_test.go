package intake

import (
	"context"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake/normal"
	"github.com/shardlight/shardlight/internal/write/intake/stamp"
)

// HoldReserve takes all the memory for requests that have just outgrown their admission.
func (s *Service) HoldReserve(ctx context.Context) (release func()) {
	release, _ = s.reserve[0].slots.Acquire(ctx, fair.Flow{}, math.MaxInt)
	return release
}

// BaseMarks returns the mark of every chunk that release 0.1.0 could have made of a keyed request.
func BaseMarks(protocol, variant, key string, sentAt time.Time, body string) (marks []uint64) {
	j := job{protocol: protocol, variant: variant, params: params{key: key, clock: stamp.Context{Near: sentAt.UnixNano()}}}
	whole := j.digest(body)
	for number := range normal.MaxChunks {
		marks = append(marks, ingest.MarkOf(line.BatchID(chunkDigest(whole, number, nil)[:])))
	}
	return marks
}
