package traffic

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/base/sleep"
	"github.com/shardlight/shardlight/tools/fault/history"
)

const (
	senders = 8
	// Most batches have 1 to 59 lines. One in 500 is large enough to be split.
	smallBatch, largeBatch = 59, 5000
	bulkBatch              = 2000
	meanBatch              = 40

	writePatience = 45 * time.Second
	// An impatient sender tries another gateway after this, while its first
	// request is still running.
	impatience = 300 * time.Millisecond
	retryAfter = 250 * time.Millisecond
)

// send saves one new batch, or sends an old one again.
func (t *Traffic) send(ctx context.Context, r *rand.Rand) {
	if old, ok := t.oldBatch(r); ok && r.IntN(10) == 0 {
		t.write(&old, t.Body(&old), t.anyGateway(r))
		return
	}
	size := 1 + r.IntN(smallBatch)
	if r.IntN(500) == 0 {
		size = largeBatch
	}
	b := t.newBatch(r, size, r.IntN(4) > 0, false)
	gateway, saved := t.deliver(ctx, b, r)
	if !saved {
		return
	}
	if b.Keyed {
		t.mu.Lock()
		t.keyed = append(t.keyed, *b)
		t.mu.Unlock()
	}
	// The hardest question for a replica: lines acknowledged a moment ago, elsewhere.
	if r.IntN(4) == 0 {
		t.read(t.nextGateway(gateway), &history.Read{Chain: t.newChain(), Question: history.Question{
			Filter: history.Filter{Batch: &b.Number, Clusters: clustersOf(b)}, Count: r.IntN(3) == 0,
			Since: b.Base - int64(history.Lateness), Until: b.Base + 1, Timeout: usualTimeout,
		}})
	}
}

func (t *Traffic) newBatch(r *rand.Rand, size int, keyed, bulk bool) *history.Batch {
	const grain = int64(50 * time.Millisecond) // so that batches share timestamps
	b := &history.Batch{Sender: r.IntN(senders), Size: size, Base: t.Wall(t.Now()) / grain * grain, Keyed: keyed, Bulk: bulk}
	b.Remote = !bulk && t.spans() && r.IntN(2) == 0
	t.mu.Lock()
	if len(t.datasets) > 0 {
		b.Dataset = t.datasets[r.IntN(len(t.datasets))]
	}
	t.mu.Unlock()
	t.AddBatch(b)
	return b
}

// SavedBatch returns the number of a batch that has been acknowledged, and that is followed line by line.
func (t *Traffic) SavedBatch(r *rand.Rand) (number int, found bool) {
	b, found := t.oldBatch(r)
	return b.Number, found && !b.Bulk
}

// oldBatch picks a keyed batch, half the time from the latest few.
func (t *Traffic) oldBatch(r *rand.Rand) (_ history.Batch, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	among := t.keyed
	if len(among) == 0 {
		return history.Batch{}, false
	}
	if r.IntN(2) == 0 {
		among = among[max(0, len(among)-200):]
	}
	return among[r.IntN(len(among))], true
}

// deliver sends a keyed batch to one gateway after another until it is saved or
// ctx ends, and any other once. It returns the last gateway.
func (t *Traffic) deliver(ctx context.Context, b *history.Batch, r *rand.Rand) (gateway int, saved bool) {
	body, gateway := t.Body(b), t.anyGateway(r)
	if b.Keyed && r.IntN(2) == 0 {
		other, done := t.nextGateway(gateway), make(chan struct{})
		second := time.AfterFunc(impatience, func() {
			defer close(done)
			t.write(b, body, other)
		})
		defer func() {
			if !second.Stop() {
				<-done
			}
		}()
	}
	for !t.write(b, body, gateway).OK() {
		if !b.Keyed || !sleep.For(ctx, retryAfter) {
			return gateway, false
		}
		gateway = t.nextGateway(gateway)
	}
	return gateway, true
}

func (t *Traffic) write(b *history.Batch, body []byte, gateway int) history.Exchange {
	var reply api.Accepted
	url, gateway := t.gatewayFor(b, gateway)
	r := request{gateway: gateway, url: url + "/api/v1/ingest", body: body, patience: writePatience, read: func(code int, body io.Reader) error {
		if code != http.StatusOK {
			return refusal(body)
		}
		return json.NewDecoder(body).Decode(&reply)
	}}
	if b.Keyed {
		r.key = t.Run + "-" + strconv.Itoa(b.Number)
	}
	if b.Dataset != "" {
		r.url += "?dataset=" + b.Dataset
	}
	x := t.exchange(r)
	t.AddWrite(history.Write{Exchange: x, Batch: b.Number, Accepted: reply.Accepted})
	return x
}

func (t *Traffic) anyGateway(r *rand.Rand) int { return r.IntN(len(t.gateways.urls)) }
func (t *Traffic) nextGateway(after int) int   { return (after + 1) % len(t.gateways.urls) }
