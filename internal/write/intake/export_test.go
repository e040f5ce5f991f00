package intake

import (
	"context"
	"math"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
)

// HoldReserve takes all the memory for requests that have just outgrown their admission.
func (s *Service) HoldReserve(ctx context.Context) (release func()) {
	release, _ = s.reserve[0].slots.Acquire(ctx, fair.Flow{}, math.MaxInt)
	return release
}

// TakeAnyTime keeps a slow machine from making the Service refuse a large chunk as busy.
func (s *Service) TakeAnyTime() { s.extraTime = time.Hour }
