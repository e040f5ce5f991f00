package traffic

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/tools/fault/history"
)

// Job makes one request of an overload.
type Job func(*rand.Rand) (served, refused bool)

// FloodWrite sends a bulk batch, once.
func (t *Traffic) FloodWrite(r *rand.Rand) (served, refused bool) {
	b := t.newBatch(r, bulkBatch, true, true)
	x := t.write(b, t.Body(b), t.anyGateway(r))
	return x.OK(), x.Code == http.StatusTooManyRequests || x.Code == http.StatusServiceUnavailable
}

// FloodScan asks for a count that must read the last ten seconds' bulk lines.
func (t *Traffic) FloodScan(r *rand.Rand) (served, refused bool) {
	q := t.bulkCount(t.Now()-10*time.Second, t.Now())
	q.Filter.Scan = 1 + r.IntN(1e9)
	return t.floodRead(q, r)
}

// FloodSearch asks for the newest errors, which costs the nodes little.
func (t *Traffic) FloodSearch(r *rand.Rand) (served, refused bool) {
	return t.floodRead(history.Question{Filter: history.Filter{Errors: true}, Newest: 100, Ago: time.Minute, Timeout: usualTimeout}, r)
}

// FloodAs returns FloodScan for another caller.
func (t *Traffic) FloodAs(token string) Job {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.flooder = token
	return func(r *rand.Rand) (served, refused bool) {
		q := t.bulkCount(t.Now()-10*time.Second, t.Now())
		q.Filter.Scan, q.Flooder = 1+r.IntN(1e9), true
		return t.floodRead(q, r)
	}
}

func (t *Traffic) headerOf(read *history.Read) http.Header {
	if !read.Flooder {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return http.Header{"Authorization": {"Bearer " + t.flooder}}
}

// FloodAlike asks one of a few questions that many others ask too, or else one of its own. A busy gateway
// shares an answer among the former, and sends the latter in trains. All cover the lines that are being saved.
func (t *Traffic) FloodAlike(r *rand.Rand) (served, refused bool) {
	const period = int64(2 * time.Second)
	since := t.Wall(t.Now()) / period * period
	q := history.Question{Since: since - period/2, Until: since + period, Timeout: usualTimeout}
	switch r.IntN(6) {
	case 0:
		q.Count, q.By = true, "batch"
	case 1:
		q.Count, q.Stats, q.By = true, true, "host"
	case 2:
		q = history.Question{Overview: true, Ago: 5 * time.Second, Step: time.Second, Newest: 50, Descending: true, Values: 3, Timeout: usualTimeout}
	default:
		q.Since, q.Filter.Order = q.Since-r.Int64N(period), new(r.IntN(history.Orders))
	}
	return t.floodRead(q, r)
}

// CountBulk makes one replica of each shard read all of its bulk lines.
func (t *Traffic) CountBulk(r *rand.Rand) {
	q := t.bulkCount(0, t.Now())
	q.Filter.Scan, q.Timeout = 1+r.IntN(1e9), time.Minute
	t.floodRead(q, r)
}

func (t *Traffic) floodRead(q history.Question, r *rand.Rand) (served, refused bool) {
	status := t.read(t.anyGateway(r), &history.Read{Question: q, Chain: t.newChain()}).Status
	return status == api.Complete, status == api.Busy
}

func (t *Traffic) bulkCount(from, to time.Duration) history.Question {
	return history.Question{Filter: history.Filter{Bulk: true}, Count: true, By: "batch", Since: t.Wall(from), Until: t.Wall(to), Timeout: usualTimeout}
}

// Saturate returns the jobs a second that are served to some clients, each of
// which sends its next request as soon as it has a reply.
func (t *Traffic) Saturate(ctx context.Context, job Job, clients int, duration time.Duration) (perSecond float64) {
	var total atomic.Int64
	var wg sync.WaitGroup
	start := t.Now()
	for range clients {
		wg.Go(func() {
			for r := t.random(); t.Now()-start < duration && ctx.Err() == nil; {
				if served, _ := job(r); served {
					total.Add(1)
				}
			}
		})
	}
	wg.Wait()
	return float64(total.Load()) / (t.Now() - start).Seconds()
}

// Flooded is the outcome of a Flood. Its rates are for the time of the offer.
type Flooded struct {
	Served, Refused, Failed int
	// HeldBack jobs came when every client was still waiting for a reply.
	HeldBack                int
	OfferedRate, ServedRate float64
}

// FloodClients is how many clients make a flood's requests.
const FloodClients = 1500

// Flood offers jobs at a rate, and waits for the last. Its clients ignore Retry-After.
func (t *Traffic) Flood(ctx context.Context, job Job, perSecond float64, duration time.Duration) (f Flooded) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var mu sync.Mutex
	var jobs sync.WaitGroup
	var busy atomic.Int64
	t.arrive(ctx, &jobs, perSecond, func(r *rand.Rand) {
		var served, refused bool
		free := busy.Add(1) <= FloodClients
		if free {
			served, refused = job(r)
		}
		busy.Add(-1)
		mu.Lock()
		defer mu.Unlock()
		f.OfferedRate += 1 / duration.Seconds()
		switch {
		case served && ctx.Err() == nil:
			f.ServedRate += 1 / duration.Seconds()
			fallthrough
		case served:
			f.Served++
		case !free:
			f.HeldBack++
		case refused:
			f.Refused++
		default:
			f.Failed++
		}
	})
	jobs.Wait()
	return f
}
