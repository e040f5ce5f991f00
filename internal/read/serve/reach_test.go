package serve

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// reachScene is one query's matches in a fleet. Its times are seconds before the search.
type reachScene struct {
	name string
	// So many hosts give rate matches a second between them, from the age began to the age ended.
	hosts              int
	rate, began, ended float64
	// All hosts send every flush seconds, and their batches take lag. The query's take ownLag more.
	flush, lag, ownLag float64
	// to is the end of the range.
	to float64
}

const (
	sceneShards, sceneLimit, sceneCredit = 600, 501, 5
	sceneRange, sceneStep                = 1800, 30
)

type sceneShard struct {
	ages  []float64 // of the newest matches
	steps map[int64]uint64
}

func poisson(rng *rand.Rand, mean float64) (n int) {
	if mean > 30 {
		return max(0, int(mean+math.Sqrt(mean)*rng.NormFloat64()+0.5))
	}
	for left := mean - rng.ExpFloat64(); left > 0; left -= rng.ExpFloat64() {
		n++
	}
	return n
}

// deal makes the newest batches one by one, and only the counts of the older ones.
func (c reachScene) deal(rng *rand.Rand, at func(age float64) int64) []sceneShard {
	shards := make([]sceneShard, sceneShards)
	for i := range shards {
		shards[i].steps = map[int64]uint64{}
	}
	newest, oldest := max(c.to, c.ended), min(c.to+sceneRange, cmp.Or(c.began, math.MaxInt32))
	horizon := min(newest+c.lag+c.ownLag+c.flush+max(12_000/c.rate, 3*sceneShards*c.flush/float64(c.hosts)), oldest)
	batchLines, stepOf := c.rate/float64(c.hosts)*c.flush, func(age float64) int64 { return at(age) / (sceneStep * 1e9) }
	for range c.hosts {
		for end := c.lag + c.ownLag + c.flush*(rng.Float64()+math.Floor(max(0, newest-c.lag-c.ownLag-c.flush)/c.flush)); end < horizon; end += c.flush {
			s := &shards[rng.IntN(sceneShards)]
			for range poisson(rng, batchLines) {
				if age := end + c.flush*rng.Float64(); newest <= age && age < horizon {
					s.ages = append(s.ages, age)
					s.steps[stepOf(age)]++
				}
			}
		}
	}
	for i := range shards {
		slices.Sort(shards[i].ages)
		for age := horizon; age < oldest; {
			length := min(float64(at(age)%(sceneStep*1e9))/1e9+1e-3, oldest-age)
			batches := poisson(rng, float64(c.hosts)/c.flush*length/sceneShards)
			shards[i].steps[stepOf(age)] += uint64(poisson(rng, float64(batches)*batchLines))
			age += length
		}
	}
	return shards
}

// firstRound is what the shards send at first, as a mean over some searches.
type firstRound struct{ lines, enough float64 }

// run plays searches, with and without the limit on the reach.
func (c reachScene) run(searches int) (limited, unlimited firstRound) {
	c.flush, c.lag = cmp.Or(c.flush, 1), cmp.Or(c.lag, 0.005)
	rng := rand.New(rand.NewPCG(1, 2))
	for range searches {
		clock := int64(1e6*time.Second) + rng.Int64N(sceneStep*1e9)
		at := func(age float64) int64 { return clock - int64(age*1e9) }
		count := &msg.Count{From: at(c.to + sceneRange), To: at(c.to), Step: sceneStep * 1e9}
		scan := &msg.Scan{Descending: true, Limit: sceneLimit, Shards: sceneShards}
		recent := slices.Repeat([]*line.Batch{{Lines: 300, Arrival: clock, MaxTime: at(c.lag), BatchRef: line.BatchRef{MinTime: at(c.lag + c.flush)}}}, leastBatches)
		shards, all := c.deal(rng, at), []float64{math.MaxInt32}
		for _, s := range shards {
			all = append(all, s.ages...)
		}
		slices.Sort(all)
		cutoff := all[min(sceneLimit, len(all))-1]
		for _, round := range []*firstRound{&limited, &unlimited} {
			enough := 1.0
			for _, s := range shards {
				counts, cells := new(msg.Counts), []msg.Cell(nil)
				for step, lines := range s.steps {
					cells, counts.Total = append(cells, msg.Cell{Step: step, Count: lines}), counts.Total+lines
				}
				counts.Table = counts.Table.AppendRow("", false, cells)
				r, given := estimateReach(scan, count, counts, clock, recent), 0
				if round == &unlimited {
					r.oldest, r.fresh = math.MinInt64, math.MinInt64
				}
				for given < min(len(s.ages), sceneLimit) && !r.holdsBack(at(s.ages[given]), given, sceneCredit) {
					given++
				}
				if given < len(s.ages) && s.ages[given] <= cutoff {
					enough = 0
				}
				round.lines += float64(given) / float64(searches)
			}
			round.enough += enough / float64(searches)
		}
	}
	return limited, unlimited
}

func TestSteadyMatchesTakeOneRoundAndFewLines(t *testing.T) {
	t.Parallel()
	for _, c := range []reachScene{{hosts: 4000, rate: 300}, {hosts: 4000, rate: 30_000}, {hosts: 4000, rate: 1000, flush: 5, lag: 2}, {hosts: 4000, rate: 3000, to: 60}} {
		if limited, unlimited := c.run(3); limited.enough < 0.99 && limited.enough < unlimited.enough || limited.lines > 1400 || unlimited.lines < 2500 {
			t.Errorf("%+v: %+v, and %+v without the limit", c, limited, unlimited)
		}
	}
}

func TestBurstsAreNotTakenForSteadyMatches(t *testing.T) {
	t.Parallel()
	for _, c := range []reachScene{{hosts: 100, rate: 300, began: 700, ended: 600}, {hosts: 100, rate: 300, began: 40}, {hosts: 4000, rate: 100, began: 1000, ended: 180}} {
		if limited, unlimited := c.run(2); limited != unlimited {
			t.Errorf("%+v: %+v, and %+v without the limit", c, limited, unlimited)
		}
	}
}

// BenchmarkReach reports what the first round moves in the model. Run it with -benchtime 1x.
func BenchmarkReach(b *testing.B) {
	scenes := []reachScene{
		{hosts: 4000, rate: 1_200_000}, {hosts: 1, rate: 300}, {hosts: 10, rate: 3000}, {hosts: 100, rate: 30_000},
		{name: "-begun", hosts: 100, rate: 3000, began: 100}, {name: "-over", hosts: 100, rate: 300, ended: 300},
		{name: "-over", hosts: 4000, rate: 30, began: 1000, ended: 180}, {name: "-over", hosts: 4000, rate: 30, ended: 120},
		{name: "-just-over", hosts: 100, rate: 300, ended: 20}, {name: "-past", hosts: 4000, rate: 30_000, to: 600},
	}
	for _, rate := range []float64{1, 3, 10, 30, 300, 3000} {
		scenes = append(scenes, reachScene{hosts: 100, rate: rate})
	}
	for _, rate := range []float64{30, 300, 3000, 30_000} {
		scenes = append(scenes, reachScene{hosts: 4000, rate: rate},
			reachScene{name: "-slow-senders", hosts: 4000, rate: rate, flush: 5, lag: 1}, reachScene{name: "-slower-than-others", hosts: 100, rate: rate, ownLag: 3})
	}
	for _, c := range scenes {
		b.Run(fmt.Sprintf("%d-hosts-%.0f%s", c.hosts, c.rate, c.name), func(b *testing.B) {
			limited, unlimited := c.run(20)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(limited.lines, "lines")
			b.ReportMetric(100*limited.enough, "one-round-%")
			b.ReportMetric(unlimited.lines, "unlimited-lines")
			b.ReportMetric(100*unlimited.enough, "unlimited-one-round-%")
		})
	}
}
