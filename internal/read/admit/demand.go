package admit

import (
	"math"
	"time"
)

// demandRemembered is the time over which a demand fades.
const demandRemembered = time.Second

// demand is the cost of the searches that one payer has lately asked for, whether they started or not.
// Unlike the number that it has running, it does not grow when other payers make its searches slow.
type demand struct {
	nanos float64
	at    Time
}

// demands sums all payers' demands, and their squares.
type demands struct {
	sum, squares float64
	at           Time
}

// add counts a search, and reports whether its payer's demand is then under half of the typical one.
// As on the nodes, each payer counts towards that by its own demand.
func (all *demands) add(now Time, own *demand, cost time.Duration) (minor bool) {
	before, kept := own.nanos*faded(now-own.at), faded(now-all.at)
	*own = demand{before + float64(cost), now}
	*all = demands{all.sum*kept + float64(cost), all.squares*kept*kept + own.nanos*own.nanos - before*before, now}
	return own.nanos < all.squares/all.sum/2
}

func faded(over time.Duration) float64 { return math.Exp(-float64(over) / float64(demandRemembered)) }
