package search

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/shardlight/shardlight/internal/read/critpath"
	"github.com/shardlight/shardlight/internal/read/scatter"
)

// Streams would take every processor and link that they can get. So a gateway's streams share a rate of credit, which
// falls as its other searches spend more time waiting for those. From mostWaiting of the time on, it is the least rate.
// If they wait half as much, it is eight times that. journal/searching/exports.md has the measurements.
const (
	// leastBytesPerCore, a second, takes about a tenth of a gateway's core.
	leastBytesPerCore = 24 << 20
	// roundBytes is what a round costs beside its lines.
	roundBytes = 16 << 10
	// Waits are averaged over about waitsFor. Under leastWaiting of that time, they count as none.
	waitsFor, leastWaiting, mostWaiting = time.Second, 0.05, 0.7
	// A stream gives out the credit of up to burstTime at once.
	burstTime = 20 * time.Millisecond
)

// yielding paces the streams. It is safe for concurrent use.
type yielding struct {
	mu sync.Mutex
	// waiting is the mean number of searches that were waiting, as of waitingAt.
	waiting   float64
	waitingAt scatter.Time
	paid      scatter.Time // when the credit so far will have been earned
}

// waited notes how long a narrow search has waited.
func (y *yielding) waited(d time.Duration, now scatter.Time) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.waiting, y.waitingAt = y.meanWaiting(now)+float64(d)/float64(waitsFor), now
}

func (y *yielding) meanWaiting(now scatter.Time) float64 {
	return y.waiting * math.Exp(float64(y.waitingAt-now)/float64(waitsFor))
}

// rate is in bytes a second, and may be infinite.
func (y *yielding) rate(now scatter.Time) float64 {
	waiting := min(y.meanWaiting(now), mostWaiting)
	if waiting < leastWaiting {
		return math.Inf(1)
	}
	part := waiting / mostWaiting
	return float64(leastBytesPerCore*runtime.GOMAXPROCS(0)) / (part * part * part)
}

// burstBytes returns how much credit a stream may give out at once.
func (y *yielding) burstBytes(now scatter.Time) int {
	y.mu.Lock()
	defer y.mu.Unlock()
	return int(min(y.rate(now)*burstTime.Seconds(), math.MaxInt32))
}

// charge counts a stream's grants, and returns when it may issue more.
func (y *yielding) charge(rounds, bytes int, now scatter.Time) scatter.Time {
	if rounds == 0 {
		return now
	}
	y.mu.Lock()
	defer y.mu.Unlock()
	y.paid = max(y.paid, now) + time.Duration(float64(bytes+rounds*roundBytes)/y.rate(now)*float64(time.Second))
	return y.paid
}

// timeWaiting is the part of a critical path that streams could have lengthened: that spent in queues, on links, and without a processor.
func timeWaiting(path *critpath.Recorder) time.Duration {
	waited := path.Parts()[critpath.Admission]
	for _, round := range path.Rounds() {
		p := &round.Parts
		waited += p[critpath.Network] + p[critpath.RelayNetwork] + p[critpath.Queue] + p[critpath.Wakeup] + max(p[critpath.Work]-round.CPU, 0)
	}
	return waited
}
