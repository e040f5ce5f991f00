package admit

import "time"

// A stream's first round asks every shard, and cannot yield, since the stream may yet be the search for one rare ID.
// So streams that have pacedFrom of patience take turns to begin, with about pacedRequests open between them.
// journal/searching/exports.md has the measurements.
const pacedFrom, pacedRequests = 2 * time.Second, 1200

// hasTurn reports whether a paced stream may begin. The limit rises as its patience runs out, so that none is refused for it.
func (c *Controller[T]) hasTurn(now Time, s *Search[T]) bool {
	left := float64(s.Arrival+s.Patience-now) / float64(s.Patience)
	return float64(c.pacedOpen)*min(2*left, 1) < pacedRequests
}
