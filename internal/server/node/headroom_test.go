package node

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// Four senders write flat out for 20 s to a node of two processors, of which searches take a fixed share.
func TestSendersLeaveHeadroomForSearches(t *testing.T) {
	const processors, batchLines, length = 2, 2000, 20 * time.Second
	for name, c := range map[string]struct {
		searchShare float64
		lineCost    time.Duration
		// The share of the processors that the senders should get lies between these.
		least, most float64
	}{
		"nobody searches":    {0, 10 * time.Microsecond, 0.99, 1.01},
		"some searches":      {0.2, 10 * time.Microsecond, 0.4, 0.55},
		"cheaper lines":      {0.2, 3 * time.Microsecond, 0.4, 0.55},
		"a flood of them":    {0.9, 10 * time.Microsecond, 0.09, 0.12},
		"and very dear ones": {0.9, 50 * time.Microsecond, 0.45, 0.6},
	} {
		synctest.Test(t, func(t *testing.T) {
			var written atomic.Int64
			start := time.Now()
			usedCPU := func() time.Duration {
				return time.Duration(written.Load()) + time.Duration(c.searchShare*processors*float64(time.Since(start)))
			}
			b := backpressure{sealing: func() bool { return false }, headroom: newHeadroom(processors, func() bool { return c.searchShare > 0 }, usedCPU)}
			gateway, processor := new(opened), make(chan struct{}, 1)
			wire.AcceptFake(gateway, func(uint64, msg.Message) {})
			write := &msg.Write{Batch: line.Batch{Lines: batchLines}}
			var senders sync.WaitGroup
			for range 4 {
				senders.Go(func() {
					for time.Since(start) < length {
						processor <- struct{}{}
						time.Sleep(batchLines * c.lineCost / processors)
						written.Add(int64(batchLines * c.lineCost))
						<-processor
						answered := make(chan struct{})
						b.reply(write, func() bool { return false }, gateway.conn, func() { close(answered) })
						<-answered
					}
				})
			}
			senders.Wait()
			if share := float64(written.Load()) / processors / float64(time.Since(start)); share < c.least || share > c.most {
				t.Errorf("%s: the senders got %.2f of the processors", name, share)
			}
		})
	}
}
