package serve

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/store"
)

// reachScene is one query's matches in a fleet. Its times are seconds before the search.
type reachScene struct {
	name string
	// So many hosts give rate matches a second between them, from the age began to the age ended.
	hosts              int
	rate, began, ended float64
	// All hosts send every flush seconds, and their batches take lag. The query's take ownLag more.
	flush, lag, ownLag float64
	// No host has sent for the last lull of a flush. Each shard's clock is up to skew ahead.
	lull, skew float64
	// to is the end of the range. No host at all has sent for quiet.
	to, quiet float64
	// shards is 600 if it is 0. ignoresShare leaves that rule out.
	shards       int
	ignoresShare bool
}

const (
	sceneLimit            = 501
	sceneRange, sceneStep = 1800, 30
)

type sceneLine struct {
	age   float64
	batch line.BatchID
}

type sceneShard struct {
	newest []sceneLine
	steps  map[int64]uint64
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
	shards := make([]sceneShard, c.shards)
	for i := range shards {
		shards[i].steps = map[int64]uint64{}
	}
	newest, oldest := max(c.to, c.ended), min(c.to+sceneRange, cmp.Or(c.began, math.MaxInt32))
	horizon := min(newest+c.lag+c.ownLag+c.flush+max(12_000/c.rate, 3*float64(c.shards)*c.flush/float64(c.hosts)), oldest)
	batchLines, stepOf := c.rate/float64(c.hosts)*c.flush, func(age float64) int64 { return at(age) / (sceneStep * 1e9) }
	var batches uint64
	for range c.hosts {
		for end := c.lag + c.ownLag + c.flush*(c.lull+(1-c.lull)*rng.Float64()+math.Floor(max(0, newest-c.lag-c.ownLag-c.flush)/c.flush)); end < horizon; end += c.flush {
			s := &shards[rng.IntN(c.shards)]
			var batch line.BatchID
			batches++
			binary.LittleEndian.PutUint64(batch[:], batches)
			for range poisson(rng, batchLines) {
				if age := end + c.flush*rng.Float64(); newest <= age && age < horizon {
					s.newest = append(s.newest, sceneLine{age, batch})
					s.steps[stepOf(age)]++
				}
			}
		}
	}
	for i := range shards {
		slices.SortFunc(shards[i].newest, func(a, b sceneLine) int { return cmp.Compare(a.age, b.age) })
		for age := horizon; age < oldest; {
			length := min(float64(at(age)%(sceneStep*1e9))/1e9+1e-3, oldest-age)
			batches := poisson(rng, float64(c.hosts)/c.flush*length/float64(c.shards))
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
	c.shards = cmp.Or(c.shards, 600)
	mean := sceneLimit / float64(c.shards)
	credit := int(math.Ceil(mean+3*math.Sqrt(mean))) + 1 // as a merge grants it
	rng := rand.New(rand.NewPCG(1, 2))
	for range searches {
		clock := int64(1e6*time.Second) + rng.Int64N(sceneStep*1e9)
		at := func(age float64) int64 { return clock - int64(age*1e9) }
		keyOf := func(l sceneLine) line.Key { return line.Key{Time: at(l.age), ID: line.ID{Batch: l.batch}} }
		count := &msg.Count{From: at(c.to + sceneRange), To: at(c.to), Step: sceneStep * 1e9}
		scan := &msg.Scan{Descending: true, Limit: sceneLimit, Shards: c.shards}
		recent := slices.Repeat([]store.RecentBatch{{Lines: 300, Arrival: at(c.quiet), MaxTime: at(c.quiet + c.lag), Span: c.flush * 1e9}}, leastBatches)
		shards, all := c.deal(rng, at), []float64{math.MaxInt32}
		for _, s := range shards {
			for _, l := range s.newest {
				all = append(all, l.age)
			}
		}
		slices.Sort(all)
		cutoff := all[min(sceneLimit, len(all))-1]
		for _, round := range []*firstRound{&limited, &unlimited} {
			enough := 1.0
			for i, s := range shards {
				counts, cells := new(msg.Counts), []msg.Cell(nil)
				for step, lines := range s.steps {
					cells, counts.Total = append(cells, msg.Cell{Step: step, Count: lines}), counts.Total+lines
				}
				counts.Table = counts.Table.AppendRow("", false, cells)
				r, given := estimateReach(scan, count, counts, clock+int64(c.skew*1e9)*int64(i)/int64(c.shards), recent), 0
				if round == &unlimited {
					r.oldest, r.fresh = math.MinInt64, math.MinInt64
				}
				if c.ignoresShare {
					r.share.shards = 1
				}
				for given < min(len(s.newest), sceneLimit) && !r.holdsBack(keyOf(s.newest[given]), given, credit) {
					given++
				}
				if given < len(s.newest) && s.newest[given].age <= cutoff {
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
	for c, mostLines := range map[reachScene]float64{
		{hosts: 4000, rate: 300}: 1400, {hosts: 4000, rate: 3000, to: 60}: 1400, {hosts: 4000, rate: 30_000, to: 60}: 1400,
		// These pay most for allowing for a lull.
		{hosts: 4000, rate: 30_000}: 4700, {hosts: 4000, rate: 1000, flush: 5, lag: 2}: 2000,
	} {
		if limited, unlimited := c.run(3); limited.enough < 0.99 && limited.enough < unlimited.enough || limited.lines > mostLines || unlimited.lines < 2500 {
			t.Errorf("%+v: %+v, and %+v without the limit", c, limited, unlimited)
		}
	}
}

func TestLullsAndUnevenClocksStillTakeOneRound(t *testing.T) {
	t.Parallel()
	for _, c := range []reachScene{{hosts: 4000, rate: 30_000, lull: 0.25}, {hosts: 4000, rate: 100_000, flush: 0.1, skew: 0.05}} {
		if got, _ := c.run(3); got.enough < 0.99 {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

func TestARangeThatEndsInAQuietSpellTakesOneRound(t *testing.T) {
	t.Parallel()
	for _, quiet := range []float64{3, 200} {
		c := reachScene{hosts: 100, rate: 1000, ended: quiet, quiet: quiet}
		if got, _ := c.run(3); got.enough < 0.99 || got.lines > 2500 {
			t.Errorf("%+v: %+v", c, got)
		}
	}
}

func TestAShardThatSeldomGetsABatchDoesNotTakeItsOwnForTheLast(t *testing.T) {
	const hour, reach = int64(time.Hour), float64(time.Second)
	for between, isLast := range map[time.Duration]bool{time.Second: true, time.Minute: false} {
		recent := []store.RecentBatch{{MaxTime: 100 * hour, Arrival: hour}} // from a clock that is far ahead
		for i := range int64(8) {
			recent = append(recent, store.RecentBatch{MaxTime: hour - i*int64(between), Arrival: hour, Lines: 1})
		}
		if _, to := beforeQuiet(2*hour, 2*hour, reach, recent); (to == hour+1) != isLast {
			t.Errorf("with %v between batches, the range ends at %v", between, time.Duration(to))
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

func TestFewShardsStopAtTheirShareAndStillTakeOneRound(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		reachScene
		mostLines float64
	}{{reachScene{shards: 3, hosts: 100, rate: 1}, 630}, {reachScene{shards: 3, hosts: 20, rate: 6000}, 1330}, {reachScene{shards: 30, hosts: 100, rate: 1}, 1050}} {
		got, _ := c.run(20)
		c.ignoresShare = true
		if without, _ := c.run(20); got.lines > c.mostLines || got.enough < without.enough-0.051 {
			t.Errorf("%+v: %+v, and %+v without the rule", c, got, without)
		}
	}
}

func TestAReachForeseesWhatItGives(t *testing.T) {
	t.Parallel()
	const credit = 30
	for range 500 {
		keys, batches := make([]line.Key, sceneLimit), 1+rand.IntN(200)
		for i := range keys {
			keys[i] = line.Key{Time: int64(-i), ID: line.ID{Batch: line.BatchID{byte(rand.IntN(batches))}}}
		}
		r := &reach{first: -rand.Int64N(99), oldest: -rand.Int64N(99), stale: -rand.Int64N(9), fresh: 5 - rand.Int64N(9), total: 9999, share: share{limit: sceneLimit, shards: 30}}
		foreseen, given := r.wouldGive(keys, 0, credit), 0
		for ; given < len(keys) && !r.holdsBack(keys[given], given, credit); given++ {
			if again := given + 1 + r.wouldGive(keys[given+1:], given+1, credit); again != foreseen {
				t.Fatalf("it foresaw %d lines, and then %d", foreseen, again)
			}
		}
		if given != foreseen {
			t.Fatalf("it foresaw %d lines, and gave %d", foreseen, given)
		}
	}
}

// BenchmarkShare is BenchmarkReach for the rule of a shard's share.
func BenchmarkShare(b *testing.B) {
	for _, shards := range []int{3, 30, 600} {
		for _, c := range []reachScene{{rate: 1}, {rate: 10}, {rate: 300}, {rate: 6000}, {name: "-begun", rate: 300, began: 100}, {name: "-over", rate: 300, began: 700, ended: 600}, {name: "-slow", rate: 3000, flush: 5}} {
			b.Run(fmt.Sprintf("%d-shards-%.0f%s", shards, c.rate, c.name), func(b *testing.B) {
				c.shards, c.hosts = shards, 40
				with, _ := c.run(min(200, 12_000/shards))
				c.ignoresShare = true
				without, _ := c.run(min(200, 12_000/shards))
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(with.lines, "lines")
				b.ReportMetric(100*with.enough, "one-round-%")
				b.ReportMetric(without.lines, "without-lines")
				b.ReportMetric(100*without.enough, "without-one-round-%")
			})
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
