package replica

import (
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

// A listing does not say how large its batches are, so a replica measures how far
// behind it is in batches. With a thousand senders of five lines, 16 batches would be
// 16 ms and 80 lines. So those limits grow with the small batches that come in a second.

const (
	// A batch of up to smallBatchLines costs little more to fetch than to list.
	smallBatchLines = 32
	// maxSmallRate keeps what a barrier will fetch within one listing.
	maxSmallRate = (maxListed - farBehind) / 2
)

// allowance counts the small batches that join the log, by the second in which they
// reached a gateway. So a replica that was paused resumes with the rate that it had.
type allowance struct {
	// second is the latest second in which a batch arrived.
	second   int64
	count    int // in that second
	previous int // in the latest second before it that had any batch
}

func (a *allowance) note(b *line.Batch) {
	second := b.Arrival / int64(time.Second)
	if second > a.second {
		*a = allowance{second: second, previous: a.count}
	}
	// A batch from the second before is a straggler. Older ones are repairs, which say nothing of today's rate.
	if b.Lines <= smallBatchLines && second >= a.second-1 {
		a.count++
	}
}

func (a *allowance) rate() int { return min(a.previous, maxSmallRate) }

// maxLag is the most batches that the replica may lack and still confirm.
func (a *allowance) maxLag() uint64 { return uint64(maxLag + a.rate()/2) }

// farBehind is the most batches that a barrier will fetch.
func (a *allowance) farBehind() int { return farBehind + 2*a.rate() }

// pullBatches new ones in the log bring the next pull forward, so that a burst leaves no cursor far behind.
func (a *allowance) pullBatches() line.Pos { return line.Pos(farBehind/2 + a.rate()/4) }
