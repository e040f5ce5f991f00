package drive

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// feedGrace is how long after the run's end senders may finish what is in flight.
const feedGrace = 10 * time.Second

// request is some consecutive batches of one sender.
type request struct {
	sender     int
	first, end int64
}

// batches are shared, since thousands of senders seldom render at once.
var batches = sync.Pool{New: func() any { return new(gen.Batch) }}

type feeder struct {
	logs           *gen.Generator
	lines, retries atomic.Int64
}

func (f *feeder) send(ctx context.Context, to Sender, r request, sizeHint *int) error {
	// A fresh body each time: net/http may still be reading the last after an early reply.
	body := make([]byte, 0, *sizeHint)
	b := batches.Get().(*gen.Batch)
	lines := 0
	for slot := r.first; slot < r.end; slot++ {
		b.Reset()
		f.logs.Append(b, r.sender, slot)
		body, lines = b.AppendJSON(body), lines+len(b.Records)
	}
	batches.Put(b)
	if lines == 0 {
		return nil
	}
	*sizeHint = len(body) * 3 / 2
	retries, err := to.Send(ctx, fmt.Sprintf("%d/%d/%d", f.logs.Config().Seed, r.sender, r.first), body, lines)
	f.retries.Add(int64(retries))
	if err == nil {
		f.lines.Add(int64(lines))
	}
	return err
}

// Backfill loads a plan's history, oldest first, as fast as the store takes it.
type Backfill struct {
	Connections int
	// RequestLines is the size to aim for. A request holds at least one batch.
	RequestLines int
	// Progress, if set, is told every 10 seconds how many lines are in.
	Progress func(lines int64)
}

// Run returns the ledger, and the number of lines.
func (b Backfill) Run(ctx context.Context, store Store, plan Plan) (oracle.Ledger, int64, error) {
	f := &feeder{logs: gen.New(plan.Logs)}
	ledger := oracle.Ledger{
		Logs: f.logs.Config(), Senders: plan.senders(f.logs), Began: now(),
		FirstSlot: f.logs.SlotAt(plan.Epoch.Add(-plan.History)), EndSlot: f.logs.SlotAt(plan.Epoch),
	}
	requests := make(chan request)
	group, ctx := errgroup.WithContext(ctx)
	for n := range b.Connections {
		group.Go(func() error {
			to := store.Sender(plan.Part.Index*b.Connections + n)
			defer to.Close()
			sizeHint := 0
			for r := range requests {
				if err := f.send(ctx, to, r, &sizeHint); err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(requests)
		return b.schedule(ctx, f, &ledger, requests)
	})
	err := group.Wait()
	ledger.Ended, ledger.Retries = now(), f.retries.Load()
	return ledger, f.lines.Load(), err
}

func (b Backfill) schedule(ctx context.Context, f *feeder, ledger *oracle.Ledger, requests chan<- request) error {
	progress := time.NewTicker(10 * time.Second)
	defer progress.Stop()
	logs := f.logs.Config()
	typicalLines := logs.Rate * logs.Slot.Seconds() / float64(logs.Senders-logs.SmallSenders)
	for end := ledger.FirstSlot + 1; end <= ledger.EndSlot; end++ {
		for _, sender := range ledger.Senders {
			// A small sender's request covers no more time than another's.
			slots := max(1, int64(float64(b.RequestLines)/max(f.logs.MeanLines(sender), typicalLines)+0.5))
			held := (end-1+int64(sender))%slots + 1 // staggered, so that each second has its share
			if held < slots && end < ledger.EndSlot {
				continue
			}
			for sent := false; !sent; {
				select {
				case requests <- request{sender, max(ledger.FirstSlot, end-held), end}:
					sent = true
				case <-progress.C:
					if b.Progress != nil {
						b.Progress(f.lines.Load())
					}
				case <-ctx.Done():
					return ctx.Err()
				}
			}
		}
	}
	return nil
}

// Feed sends the plan's live logs. Each sender has its own connection, and
// sends its batches in order, each when it is due or as soon after as it can.
// The ledger is true even if Feed fails or ctx ends.
func Feed(ctx context.Context, store Store, plan Plan) (oracle.Ledger, error) {
	return feed(ctx, store, plan, func(int, int64) {})
}

// feed is Feed, and calls saved on the sender's goroutine as soon as a batch is acknowledged.
func feed(ctx context.Context, store Store, plan Plan, saved func(sender int, slot int64)) (oracle.Ledger, error) {
	f := &feeder{logs: gen.New(plan.Logs)}
	ledger := oracle.Ledger{
		Logs: f.logs.Config(), Senders: plan.senders(f.logs), Began: plan.Start.UnixNano(), Shift: plan.shift(),
		FirstSlot: f.logs.SlotAt(plan.Epoch), EndSlot: f.logs.SlotAt(plan.Epoch.Add(plan.Duration)),
	}
	ledger.Live = make([]oracle.Timeline, len(ledger.Senders))
	ctx, cancel := context.WithDeadline(ctx, plan.Start.Add(plan.Duration+feedGrace))
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for i, sender := range ledger.Senders {
		group.Go(func() error {
			to := store.Sender(sender)
			defer to.Close()
			sizeHint := 0
			for slot := ledger.FirstSlot; slot < ledger.EndSlot; slot++ {
				due := f.logs.Due(sender, slot) + ledger.Shift
				if !sleep.Until(ctx, time.Unix(0, due)) {
					break
				}
				sent := now()
				if err := f.send(ctx, to, request{sender, slot, slot + 1}, &sizeHint); err != nil {
					ledger.Live[i].Add(due, sent, oracle.Never)
					if ctx.Err() != nil {
						break
					}
					return err
				}
				ledger.Live[i].Add(due, sent, now())
				ledger.Live[i].Shares = append(ledger.Live[i].Shares, shares(to, time.Unix(0, sent)))
				saved(sender, slot)
			}
			return nil
		})
	}
	err := group.Wait()
	ledger.Ended, ledger.Retries = now(), f.retries.Load()
	return ledger, err
}
