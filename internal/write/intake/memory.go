package intake

import (
	"context"
	"math"
	"math/bits"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/base/scratch"
	"github.com/shardlight/shardlight/internal/write/ingest"
)

// reserve is the memory for requests that outgrow what they were admitted
// with: a chunked or compressed body's size is unknown until it has been read.
//
// Asking the Writer for more would deadlock once every holder wanted more. A
// request climbs the tiers instead, and waits only for a tier above the one it
// holds. The top one waits for nothing, so something always makes progress.
type reserve [3]tier

type tier struct {
	bytes int
	slots *fair.Semaphore // shared fairly, since a slow upload keeps one for long
}

func newReserve() *reserve {
	return &reserve{
		{4 << 20, fair.NewSemaphore(16, 1)},
		{24 << 20, fair.NewSemaphore(4, 1)},
		{math.MaxInt, fair.NewSemaphore(1, 1)}, // the protocol's limit bounds this one
	}
}

// lease is one request's memory.
type lease struct {
	reserve   *reserve
	sender    fair.Flow
	admitted  int
	release   func()
	tier      *tier
	leaveTier func()
	used      int // the capacity of the buffers that it holds
	body      *heldBody
}

func (s *Service) admit(ctx context.Context, sender fair.Flow, bytes int) (*lease, error) {
	release, err := s.config.Writer.Admit(ctx, sender, bytes)
	if err != nil {
		return nil, err
	}
	return &lease{reserve: s.reserve, sender: sender, admitted: bytes, release: release, leaveTier: func() {}, body: new(heldBody)}, nil
}

// cover waits until the lease allows bytes more than it uses.
func (l *lease) cover(ctx context.Context, bytes int) error {
	beyond := l.used + bytes - l.admitted
	if beyond <= 0 || l.tier != nil && beyond <= l.tier.bytes {
		return nil
	}
	next := 0
	for l.reserve[next].bytes < beyond {
		next++
	}
	return l.body.await(ctx, func(ctx context.Context) error {
		leave, ok := l.reserve[next].slots.Acquire(ctx, l.sender, 1)
		if !ok {
			return ingest.ErrBusy
		}
		l.leaveTier()
		l.tier, l.leaveTier = &l.reserve[next], leave
		return nil
	})
}

func (l *lease) close() {
	l.leaveTier()
	l.release()
}

// Buffers come in powers of two between these sizes, so that few kinds lie idle.
// Larger ones are rare, and are made to measure.
const minBufferBits, maxBufferBits = 12, 23

func bufferBytes(n int) int {
	if n > 1<<maxBufferBits {
		return n
	}
	return 1 << max(bits.Len(uint(max(n, 1)-1)), minBufferBits)
}

// buffer returns an empty buffer with room for n bytes.
func (l *lease) buffer(ctx context.Context, n int) ([]byte, error) {
	n = bufferBytes(n)
	if err := l.cover(ctx, n); err != nil {
		return nil, err
	}
	l.used += n
	return scratch.Bytes(n)[:0], nil
}

// free takes back a buffer, which nothing may point into any more.
func (l *lease) free(b []byte) {
	l.used -= cap(b)
	scratch.Free(b)
}
