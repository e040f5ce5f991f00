package drive

import (
	"context"
	"sync"
	"time"

	"github.com/shardlight/shardlight/client"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/internal/demo/gen"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/tools/internal/oracle"
)

// tailKinds are the queries that people leave running.
var tailKinds = []string{"service-errors", "host", "phrase", "busy-order"}

// betweenTails keeps the tails from all starting at once, which people do not.
const betweenTails = 20 * time.Millisecond

// Tails is some live tails that are running.
type Tails struct {
	tails []*tail
	stop  context.CancelFunc
	wg    sync.WaitGroup
}

type tail struct {
	oracle.Answer
	stamps  []oracle.Stamp
	arrived []int64 // for each stamp
}

// StartTails follows the lines of a plan that has yet to start. It returns once
// each tail has begun or been refused. A refused one tries again each second.
func (s *HTTPStore) StartTails(ctx context.Context, plan Plan, count int) (*Tails, error) {
	mix, err := NewMix(plan, Traffic{Kinds: tailKinds, Window: time.Minute})
	if err != nil {
		return nil, err
	}
	gateways, err := client.New(client.Config{URLs: s.URLs, Token: s.Token, CAFile: s.CAFile})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, gateways.Close)
	t := new(Tails)
	ctx, t.stop = context.WithCancel(ctx)
	var starting sync.WaitGroup
	for range count {
		lines := mix.Next(plan.Epoch).Answers[linesAnswer]
		one := &tail{Answer: oracle.Answer{Rules: s.dialect.rules(), Question: oracle.Question{
			Filter: lines.Filter, Only: lines.Only, Pairs: lines.Pairs, From: plan.Epoch.UnixNano(), To: plan.Epoch.Add(plan.Duration).UnixNano(),
		}}}
		t.tails = append(t.tails, one)
		starting.Add(1)
		t.wg.Go(func() { one.follow(ctx, gateways, sync.OnceFunc(starting.Done)) })
		sleep.For(ctx, betweenTails)
	}
	starting.Wait()
	return t, nil
}

func (t *tail) follow(ctx context.Context, gateways *client.Client, begun func()) {
	request := client.TailRequest{Query: t.Filter.String()}
	for again := true; again; again = sleep.For(ctx, time.Second) {
		// A tail that fails shows in the lines that it lacks.
		_ = gateways.Tail(ctx, request, func(round client.Round) error {
			begun()
			t.take(round)
			request.Cursor = round.Cursor
			return nil
		})
		begun()
	}
}

func (t *tail) take(round client.Round) {
	arrived := now()
	for _, l := range round.Lines {
		record := line.Record{Time: l.Time.UnixNano(), Message: l.Message}
		for name, value := range l.Fields {
			record.Fields = append(record.Fields, line.Field{Name: name, Value: value})
		}
		if t.From <= record.Time && record.Time < t.To {
			t.stamps, t.arrived = append(t.stamps, stampOf(&record, &t.Question)), append(t.arrived, arrived)
		}
	}
}

// TailFigures is what some tails delivered.
type TailFigures struct {
	// Owed is the number of acknowledged lines that matched, over all tails.
	Owed int64
	// Delays has the time from acknowledgement to arrival, for each line that came.
	Delays []time.Duration
	// Answers are for the oracle, which finds any line that was repeated or never sent.
	Answers []oracle.Answer
}

// Stop ends the tails. The ledgers are those of the plan's feeds.
func (t *Tails) Stop(ctx context.Context, ledgers []oracle.Ledger) (f TailFigures, err error) {
	t.stop()
	t.wg.Wait()
	acked := acknowledgements(ledgers)
	var answers []*oracle.Answer
	for _, one := range t.tails {
		// A tail promises no time of arrival, so it may lack any line.
		one.Status, one.Sent, one.Done = oracle.Partial, now(), now()
		one.SetLines(one.stamps)
		answers, f.Answers = append(answers, &one.Answer), append(f.Answers, one.Answer)
		for i, stamp := range one.stamps {
			if at, ok := acked[stamp]; ok {
				f.Delays = append(f.Delays, time.Duration(one.arrived[i]-at))
			}
		}
	}
	tallies, _, err := oracle.Pass{}.Run(ctx, ledgers, answers)
	for _, tally := range tallies {
		f.Owed += tally.Must
	}
	return f, err
}

// acknowledgements says when each saved line of some live feeds was acknowledged.
func acknowledgements(ledgers []oracle.Ledger) map[oracle.Stamp]int64 {
	times := map[oracle.Stamp]int64{}
	var batch gen.Batch
	for _, ledger := range ledgers {
		logs := gen.New(ledger.Logs)
		for i, sender := range ledger.Senders {
			for slot := ledger.FirstSlot; slot < ledger.EndSlot; slot++ {
				_, acked := ledger.Times(logs, i, slot)
				if acked == oracle.Never {
					continue
				}
				batch.Reset()
				logs.Append(&batch, sender, slot)
				for j := range batch.Records {
					times[oracle.StampOf(&batch.Records[j])] = acked
				}
			}
		}
	}
	return times
}
