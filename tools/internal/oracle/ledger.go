package oracle

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/demo/gen"
)

// Never is the time of what did not happen.
const Never = math.MaxInt64 / 2

// tick is a Timeline's unit. Coarser than a nanosecond, it keeps a batch to about 3 bytes.
const tick = int64(100 * time.Microsecond)

// Ledger says what one feeder sent, and when.
type Ledger struct {
	Logs               gen.Config
	Senders            []int
	FirstSlot, EndSlot int64
	// Began and Ended bound the feed on the wall clock.
	Began, Ended int64
	// Live has a timeline for each of Senders. It is empty for a backfill, all
	// of which was acknowledged by Ended.
	Live []Timeline
	// Shift is the wall clock less the logs' clock, in a live feed.
	Shift   int64
	Retries int64
	// Clock is that of the process that fed, if there were several.
	Clock *Clock
}

// Timeline has an entry for each batch that a sender began to send, from FirstSlot on.
type Timeline struct {
	Delay []int32 // from due to first sent, rounded down
	Wait  []int32 // from that to the acknowledgement, rounded up; -1 if none came
	// Shares divides the Wait of each batch that was acknowledged.
	Shares []Shares
}

// Shares is the time that the sender took to prepare a request, and what the gateway said of the attempt that succeeded.
type Shares struct {
	Preparing time.Duration
	api.IngestTimes
}

// Add notes the next batch. Its times are on the wall clock.
func (t *Timeline) Add(due, sent, acked int64) {
	delay := max(0, sent-due) / tick
	wait := int64(-1)
	if acked != Never {
		wait = max(0, acked-due)/tick - delay + 1
	}
	t.Delay, t.Wait = append(t.Delay, int32(delay)), append(t.Wait, int32(wait))
}

// Times returns when the batch of the i-th of Senders was first sent, and when
// it was acknowledged. g is the generator for Logs.
func (l *Ledger) Times(g *gen.Generator, i int, slot int64) (sent, acked int64) {
	if len(l.Live) == 0 {
		return l.Began, l.Ended
	}
	t, at := &l.Live[i], int(slot-l.FirstSlot)
	if at >= len(t.Delay) {
		return Never, Never
	}
	sent = g.Due(l.Senders[i], slot) + l.Shift + int64(t.Delay[at])*tick
	if t.Wait[at] < 0 {
		return sent, Never
	}
	return sent, sent + int64(t.Wait[at])*tick
}

// checkDisjoint refuses ledgers that share a batch: the cluster may have kept
// one copy or two, depending on how the requests were cut.
func checkDisjoint(ledgers []Ledger) error {
	for i, a := range ledgers {
		for _, b := range ledgers[:i] {
			if a.Logs.Seed != b.Logs.Seed || a.FirstSlot >= b.EndSlot || b.FirstSlot >= a.EndSlot {
				continue
			}
			for _, sender := range a.Senders {
				if _, found := slices.BinarySearch(b.Senders, sender); found {
					return fmt.Errorf("two records both fed sender %d of seed %d in the same seconds", sender, a.Logs.Seed)
				}
			}
		}
	}
	return nil
}
