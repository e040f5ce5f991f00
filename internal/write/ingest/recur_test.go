package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/line"
)

const someSecond = 1799143200 * int64(time.Second)

func dated(times []int64) (records []line.Record) {
	for _, at := range times {
		records = append(records, line.Record{Time: at})
	}
	return records
}

// tieBreakers give what a sender adds to a coarse time. The line is number i of n with that time, and number all of the request.
var tieBreakers = map[string]func(tick, step, i, n, all int64) int64{
	"none":                         func(_, _, _, _, _ int64) int64 { return 0 },
	"a constant":                   func(tick, step, _, _, _ int64) int64 { return step * 7919 % tick },
	"a counter for each tick":      func(_, step, i, _, _ int64) int64 { return i * step },
	"a counter from 1":             func(_, step, i, _, _ int64) int64 { return (i + 1) * step },
	"a falling counter":            func(tick, step, i, _, _ int64) int64 { return tick - (i+1)*step },
	"a counter for the request":    func(_, step, _, _, all int64) int64 { return all * step },
	"a counter that began earlier": func(tick, step, _, _, all int64) int64 { return (4711 + all) * step % tick },
	"an offset in a file":          func(_, _, _, _, all int64) int64 { return all*200 + all*all%151 },
	"an even spread":               func(tick, _, i, n, _ int64) int64 { return i * tick / n },
}

// conversions are what may happen to a time on its way into a request.
var conversions = []func(int64) int64{
	func(at int64) int64 { return at },
	func(at int64) int64 { return int64(float64(at)) },
	func(at int64) int64 { return int64(float64(at) / 1e9 * 1e9) },
	func(at int64) int64 { return at - at%1e3 },
	func(at int64) int64 { return at - at%1e6 },
}

// Two senders with such clocks can well make equal requests: any number of whole seconds, a few tenths, or two milliseconds.
func TestCoarseTimesCanRecurHoweverTheyAreDressed(t *testing.T) {
	for name, tieBreaker := range tieBreakers {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			clock := rapid.SampledFrom([]struct{ tick, ticks int64 }{{1e9, 200}, {1e8, 3}, {1e6, 2}}).Draw(t, "clock")
			step := rapid.SampledFrom([]int64{1, 7, 100, 1e3, 1e4, 1e6}).Filter(func(step int64) bool { return step < clock.tick }).Draw(t, "step")
			convert := conversions[rapid.IntRange(0, len(conversions)-1).Draw(t, "conversion")]
			var times []int64
			at := someSecond
			for range rapid.Int64Range(1, clock.ticks).Draw(t, "ticks") {
				at += clock.tick * rapid.Int64Range(1, 999).Draw(t, "gap")
				n := rapid.Int64Range(1, min(300, clock.tick/step)).Draw(t, "lines")
				for i := range n {
					times = append(times, convert(at+tieBreaker(clock.tick, step, i, n, int64(len(times)))))
				}
			}
			rand.New(rand.NewPCG(1, 1)).Shuffle(len(times), func(i, j int) { times[i], times[j] = times[j], times[i] })
			if CannotRecur(dated(times)) {
				t.Fatalf("%d times pass for precise ones", len(times))
			}
		}))
	}
}

// A tie-breaker that follows from the line is as irregular as a clock, and yet the same on every host.
func TestAWholeSecondWithAnIrregularTieBreakerCanRecur(t *testing.T) {
	for name, next := range map[string]func(random *rand.Rand, previous int64) int64{
		"a hash below the millisecond":  func(r *rand.Rand, _ int64) int64 { return r.Int64N(1e6) },
		"the offsets of long lines":     func(r *rand.Rand, previous int64) int64 { return previous + r.Int64N(30_000) },
		"a counter that streams share":  func(r *rand.Rand, previous int64) int64 { return previous + (1+r.Int64N(8))*1000 },
		"the error of a float, in days": func(r *rand.Rand, _ int64) int64 { return r.Int64N(40_000) - 20_000 },
	} {
		random := rand.New(rand.NewPCG(1, 3))
		for lines := range 300 {
			times, at, fraction := make([]int64, lines), someSecond, int64(0)
			for i := range times {
				at += random.Int64N(4) / 3 * int64(time.Second)
				fraction = next(random, fraction)
				times[i] = at + fraction
			}
			if CannotRecur(dated(times)) {
				t.Errorf("%s: %d times pass for precise ones", name, lines)
				break
			}
		}
	}
}

func TestOneOrTwoTimesCanRecur(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := rapid.Int64().Draw(t, "a"), rapid.Int64().Draw(t, "b")
		if CannotRecur(dated([]int64{a, b, a, a, b})) {
			t.Fatal("two times were enough")
		}
	})
}

// About one burst in 16 starts so near a whole millisecond or second that it is taken for a coarse time with offsets.
// Each bar is a rate, and the sample is so large that any seed passes it. The rest are in doubt, which must never drop a line.
func TestTheTimesOfARealClockCannotRecur(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		lines           int
		gap, resolution time.Duration
		leastPercent    int
	}{
		{4, 100 * time.Millisecond, time.Nanosecond, 96},
		{5, time.Millisecond, time.Nanosecond, 94},
		{6, time.Millisecond, time.Nanosecond, 97},
		{6, 100 * time.Millisecond, time.Nanosecond, 99},
		{6, time.Minute, time.Microsecond, 99},
		{100, 5 * time.Microsecond, time.Nanosecond, 98},
		{30, 500 * time.Nanosecond, time.Nanosecond, 93}, // a shipper that dates lines as it reads them
		{100, 20 * time.Microsecond, time.Microsecond, 98},
		{5000, 100 * time.Microsecond, time.Microsecond, 99},
		{15, time.Second, time.Millisecond, 99},
		{50, 20 * time.Millisecond, time.Millisecond, 99},
		{300, 3 * time.Millisecond, time.Millisecond, 99},
	} {
		random, requests, passed := rand.New(rand.NewPCG(1, 2)), min(20_000, 1_000_000/c.lines), 0
		for range requests {
			times, at := make([]int64, c.lines), someSecond+random.Int64N(1e9)
			for i := range times {
				at += int64(random.ExpFloat64() * float64(c.gap))
				times[i] = at - at%int64(c.resolution)
			}
			if CannotRecur(dated(times)) {
				passed++
			}
		}
		if 100*passed < c.leastPercent*requests {
			t.Errorf("%+v: only %d of %d requests are their own keys", c, passed, requests)
		}
	}
}
