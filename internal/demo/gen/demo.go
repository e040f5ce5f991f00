package gen

import (
	"context"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

const (
	demoHistory  = 30 * time.Minute
	demoStormAge = 11 * time.Minute
	// demoBodySlots seconds of history go in one request, about 1 MB.
	demoBodySlots = 20
	// storyEvery seconds, the famous order is tried again.
	storyEvery = 2
)

// DemoQuery finds lines that only the demo sends, every few seconds.
const DemoQuery = `"POST /api/v2/orders/88-4123/pay"`

// Demo passes send the last 30 minutes of a small fleet's logs, and then each
// new second's, until ctx ends or send fails. A body is JSON lines for the
// ingest API, and is valid only during the call; send does any retrying.
// It leaves out the time up to fedUntil, which an earlier run has sent.
//
// The logs tell a story. Errors jumped 11 minutes ago. Counted by service,
// most are in payments, and one order, 88-4123, keeps turning up in them. The
// trace of any of its errors leads to the ledger, where that order's 48,000
// items lock a table and drain the connection pool.
func Demo(ctx context.Context, fedUntil time.Time, send func(ctx context.Context, body []byte) error) error {
	now := time.Now()
	g := New(Config{Seed: uint64(now.UnixNano()), Rate: 200, Hosts: 200, Senders: 50, StormFrom: now.Add(-demoStormAge)})
	var b Batch
	var body []byte
	slot := g.SlotAt(now.Add(-demoHistory))
	if fedUntil.After(now.Add(-demoHistory)) {
		slot = g.SlotAt(fedUntil) + 1
	}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Until(time.Unix(0, g.Due(0, slot)))):
		}
		b.Reset()
		for end := max(slot+1, min(slot+demoBodySlots, g.SlotAt(time.Now()))); slot < end; slot++ {
			g.appendDemoSlot(&b, slot)
		}
		body = b.AppendJSON(body[:0])
		if err := send(ctx, body); err != nil {
			return err
		}
	}
}

func (g *Generator) appendDemoSlot(b *Batch, slot int64) {
	first := len(b.Records)
	for sender := range g.senders {
		g.Append(b, sender, slot)
	}
	// Only the story mentions the famous order, so that each of its lines leads to a whole trace.
	kept := b.Records[:first]
	for _, record := range b.Records[first:] {
		if order, ok := OrderIn(record.Message); !ok || order != FamousOrder {
			kept = append(kept, record)
		}
	}
	b.Records = kept
	if slot >= g.SlotAt(g.config.StormFrom) && slot%storyEvery == 0 {
		g.appendStory(b, slot)
	}
}

// story is one attempt to pay for the famous order. Its steps end as the slot does.
var story = []struct {
	msBeforeEnd          int64
	service, level, text string
}{
	{5140, "api", "info", "POST /api/v2/orders/88-4123/pay accepted from partner harbourway"},
	{5131, "checkout", "info", "charging order 88-4123: 48000 items, total 1920400.00 EUR"},
	{5118, "payments", "info", "payment authorised for order 88-4123, posting it to the ledger"},
	{5102, "ledger", "info", "posting 48000 journal entries in one transaction"},
	{3100, "ledger", "warn", "transaction has locked table ledger_entries for 2000 ms, {count} others are waiting"},
	{1650, "ledger", "error", "connection pool exhausted: all 64 connections wait for the lock on ledger_entries{stack}"},
	{116, "payments", "error", "payment failed for order 88-4123: ledger timeout after 5000 ms"},
	{109, "ledger", "warn", "caller went away, rolling back 48000 journal entries"},
	{95, "checkout", "error", "could not confirm order 88-4123, retrying with no back-off"},
	{80, "api", "error", "POST /api/v2/orders/88-4123/pay failed with status 504"},
}

func (g *Generator) appendStory(b *Batch, slot int64) {
	w := writer{Batch: b, random: newRandom(g.config.Seed, 1<<61, uint64(slot))}
	w.flow = random(w.next())
	start := len(w.text)
	w.trace()
	trace := w.since(start)
	for _, step := range story {
		start = len(w.text)
		w.render(compile(step.text))
		b.Records = append(b.Records, line.Record{
			Time:    g.Due(0, slot) - step.msBeforeEnd*1e6 - int64(w.below(3e6)),
			Message: w.since(start),
			Fields: []line.Field{
				{Name: "level", Value: step.level},
				{Name: "service", Value: step.service},
				{Name: "host", Value: step.service + "-1"},
				{Name: "trace_id", Value: trace},
			},
		})
	}
}
