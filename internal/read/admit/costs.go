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

	// payer is empty for the searches of all payers together.
	payer string
}

const (
	// With maxKinds known, all are forgotten, and learned again.
	maxKinds = 16384
	// A kind's cost is about the mean of its last costSamples searches.
	costSamples = 32
	// One search counts for no more than maxOutlier times that, so that it cannot make its whole kind seem costly.
	maxOutlier = 8
	// unknownCost is expected of a kind's first search.
	unknownCost = 4 * time.Millisecond
)

// costs learns what each kind of search costs: its time on a node's workers, for the mean shard.
// Each payer has its own figures, so that one's costly searches do not make another's cheap ones seem costly. They begin as those of all payers.
type costs map[Kind]cost

type cost struct {
	mean    time.Duration
	samples int
}

func (c costs) expected(kind Kind, payer string) time.Duration {
	if known, ok := c.lookUp(kind, payer); ok {
		return known.mean
	}
	return unknownCost
}

func (c costs) lookUp(kind Kind, payer string) (known cost, ok bool) {
	known, ok = c[kind.of(payer)]
	if ok {
		return known, true
	}
	known, ok = c[kind]
	known.samples = min(known.samples, 1)
	return known, ok
}

func (k Kind) of(payer string) Kind {
	k.payer = payer
	return k
}

// observe takes the cost of a search that has ended.
func (c costs) observe(kind Kind, payer string, worked time.Duration) {
	own, _ := c.lookUp(kind, payer)
	c.set(kind, c[kind].with(worked))
	c.set(kind.of(payer), own.with(worked))
}

func (known cost) with(worked time.Duration) cost {
	if known.samples > 0 {
		worked = min(worked, maxOutlier*max(known.mean, unknownCost))
	}
	known.samples = min(known.samples+1, costSamples)
	known.mean += (worked - known.mean) / time.Duration(known.samples)
	return known
}

// observeRunning takes the work so far of a search that has not ended. Until one of its kind has,
// that is the only evidence, and a crowd of costly searches would be admitted long before.
func (c costs) observeRunning(kind Kind, worked time.Duration) {
	if c[kind].samples == 0 {
		c.set(kind, cost{mean: max(c.expected(kind, ""), 2*worked)})
	}
}

func (c costs) set(kind Kind, known cost) {
	if len(c) >= maxKinds {
		clear(c)
	}
	c[kind] = known
}
