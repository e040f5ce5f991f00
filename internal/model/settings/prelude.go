package settings

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// Preludes has one for each dataset whose name has been removed, and added again.
var Preludes = register(Kind[Prelude]{Name: "preludes", Shape: Unlisted, Max: maxKindBytes})

// Prelude is a short span of a dataset's arrivals that stands for all earlier time, with a nanosecond for each second.
//
// Removing a dataset raises its horizon for good, so a restore under the same name cannot give a batch its
// true arrival. It folds that into the prelude. The retention's horizon is folded alike, so the batch expires when it should:
//
//	arrivals   ... the removed lines ... | 1970 ... restored lines ... | lines that are sent ...
//	                                     ^ the Prelude                 ^ its End, about 2 s later
//
// The zero Prelude is empty, and folds nothing.
type Prelude int64

const preludeStep = int64(time.Second)

// PreludeOf returns that of a dataset's latest use, or 0.
func (s Set) PreludeOf(d line.Dataset) Prelude {
	for _, e := range s.ofKind(Preludes.Name) {
		if p, ok := e.decoded.(Prelude); ok && line.DatasetNamed(e.Name) == d {
			return p
		}
	}
	return 0
}

// End returns the earliest arrival that stands for itself.
func (p Prelude) End() int64 {
	if p == 0 {
		return 0
	}
	const ownSteps = 11 // It stands for its own length too, which is always under 10 s.
	return int64(p) + int64(p)/preludeStep + ownSteps
}

// Has reports whether an arrival is a folded one.
func (p Prelude) Has(arrival int64) bool { return int64(p) <= arrival && arrival < p.End() }

// Fold returns the arrival that stands for a time. A later time never gets an earlier one.
func (p Prelude) Fold(at int64) int64 {
	if p == 0 || at >= p.End() {
		return at
	}
	return int64(p) + max(at, 0)/preludeStep
}

// Unfold returns the latest time that an arrival stands for.
func (p Prelude) Unfold(arrival int64) int64 {
	if !p.Has(arrival) {
		return arrival
	}
	return min((arrival-int64(p)+1)*preludeStep, p.End()) - 1
}

// FoldDuration returns how long a duration is within the prelude.
func (p Prelude) FoldDuration(d time.Duration) int64 {
	if p == 0 {
		return int64(d)
	}
	return int64(d) / preludeStep
}
