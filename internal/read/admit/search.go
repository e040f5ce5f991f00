package admit

import (
	"container/list"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Request describes a search that wants to run.
type Request struct {
	// Flow.Bulk says that the search may run long or move many lines.
	Flow fair.Flow
	// Payer is the token or the engineer behind Flow.Caller. All of a payer's callers have one share between them.
	Payer string
	// Assured is set for the gateway's own searches, which must go on in any overload.
	Assured bool
	Kind    Kind
	Shards  int
	// LeastBytes is the memory without which it cannot start. IdleBytes is
	// what must stay reserved once most shards have answered.
	LeastBytes, IdleBytes int
	// The search is refused if it has not started Patience after its Arrival. Arrive may shorten that.
	Arrival  Time
	Patience time.Duration
	// Timeout is how long after its Arrival it must have ended.
	Timeout time.Duration
}

// Search is a Request's passage through a Controller. It goes from waiting to
// running or refused. T is whatever the driver needs to find it again.
type Search[T any] struct {
	Request
	Owner T
	// Memory may be used once the search has started, by the goroutine that reports its events.
	Memory Lease
	// Expected is the search's likely cost. Arrive sets it.
	Expected time.Duration
	// Light is set at the start, if the search is to go ahead of those of heavy payers. Controller.Heavy clears it.
	Light bool

	payer *payer // nil once the search has left
	// heavy is set once a node has said that the payer is.
	heavy  bool
	tier   msg.Tier
	strain strain
	// fullPatience is Patience before Arrive shortened it.
	fullPatience time.Duration
	worked       time.Duration
	// asking is set while the search counts at the gate.
	asking  bool
	entry   fair.Entry[*Search[T]]
	running bool
	started Time
	holder  *list.Element // nil unless its requests count against the window
	// open is how many of the search's requests count against the window, or last did.
	open     int
	answered Time // how long after its start a shard last answered, or 0
	// measured is set while the window has yet to learn the search's running time.
	measured bool
	// paced is set for a stream that waits for a turn to begin.
	paced bool
}

// Started returns when the search was admitted.
func (s *Search[T]) Started() Time { return s.started }

// stuck reports whether the search seems to wait for a fault, and not for a queue:
// some shards were quick and the rest have been silent since, or very few are left.
func (s *Search[T]) stuck() bool { return s.answered != 0 && s.answered < targetTime/2 || s.fewLeft() }

// fewLeft reports whether only a group or two of a large cluster have yet to answer.
func (s *Search[T]) fewLeft() bool { return 16*s.open <= s.Shards && s.open <= max(3, s.Shards/100) }

// weight is how many requests the search counts for in the window.
func (s *Search[T]) weight() int { return min(s.open*max(1, s.Shards/wholeFrom), s.Shards) }
