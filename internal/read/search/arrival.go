package search

import (
	"net/http"
	"time"

	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// usualRoundTrip is left out of a client's round trip, since delayed acknowledgements alone can make it that long.
const usualRoundTrip = 50 * time.Millisecond

// newBudget starts a request's time from when the machine received it, and allows for the way
// there and back. On a gateway that is flooded with work or packets, each can be most of a second.
func (s *Service) newBudget(r *http.Request) scatter.Budget {
	var unread, roundTrip time.Duration
	if s.config.Delays != nil {
		unread, roundTrip = s.config.Delays(r)
	}
	// A Budget allows for its Lag twice.
	return scatter.Budget{Arrival: fanout.Now() - unread, Lag: s.cluster.Lag() + max(roundTrip-usualRoundTrip, 0)/2}
}
