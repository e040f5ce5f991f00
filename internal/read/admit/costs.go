package admit

import "time"

// Kind names searches that are likely to cost about the same. The driver chooses what goes into it.
type Kind struct {
	Endpoint string
	// Operators has a bit for each operator in the filter.
	Operators uint32
	Stages    int
	// Range is the logarithm of the length of the time range.
	Range int
}

const (
	// With maxKinds known, all are forgotten, and learned again.
	maxKinds = 4096
	// A kind's cost is about the mean of its last costSamples searches.
	costSamples = 32
	// One search counts for no more than maxOutlier times that, so that it cannot make its whole kind seem costly.
	maxOutlier = 8
	// unknownCost is expected of a kind's first search.
	unknownCost = 4 * time.Millisecond
)

// costs learns what each kind of search costs: its time on a node's workers, for the mean shard.
type costs map[Kind]cost

type cost struct {
	mean    time.Duration
	samples int
}

func (c costs) expected(kind Kind) time.Duration {
	if known, ok := c[kind]; ok {
		return known.mean
	}
	return unknownCost
}

// observe takes the cost of a search that has ended.
func (c costs) observe(kind Kind, worked time.Duration) {
	known := c[kind]
	if known.samples > 0 {
		worked = min(worked, maxOutlier*max(known.mean, unknownCost))
	}
	known.samples = min(known.samples+1, costSamples)
	known.mean += (worked - known.mean) / time.Duration(known.samples)
	c.set(kind, known)
}

// observeRunning takes the work so far of a search that has not ended. Until one of its kind has,
// that is the only evidence, and a crowd of costly searches would be admitted long before.
func (c costs) observeRunning(kind Kind, worked time.Duration) {
	if c[kind].samples == 0 {
		c.set(kind, cost{mean: max(c.expected(kind), 2*worked)})
	}
}

func (c costs) set(kind Kind, known cost) {
	if len(c) >= maxKinds {
		clear(c)
	}
	c[kind] = known
}
