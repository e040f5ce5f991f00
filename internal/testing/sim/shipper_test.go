package sim

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"time"

	sharing "github.com/shardlight/shardlight/internal/base/fair"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
)

const (
	replyDropped  = "an unkeyed request is saved, and retried for want of its reply"
	gatewayKilled = "an unkeyed request is retried after its gateway was killed"
)

var alwaysShip = flag.Bool("unkeyed", false, "have a sender with no keys retry in every history, and not in one of three")

func init() {
	rarePaths = append(rarePaths, replyDropped, gatewayKilled)
	mutants = append(mutants,
		plant("unkeyed: no request is its own key", "write/intake/own_key.go", "ingest.CannotRecur(chunk.Records)", "false"),
		plant("unkeyed: a counter passes for a precise time", "write/intake/own_key.go", "ingest.CannotRecur(chunk.Records)", "chunk.Records[len(chunk.Records)-1].Time%1e9 != 0"),
	)
}

// keepShipping is an ordinary shipper. It sends no key, and repeats a request until it has heard that it was saved.
func (w *world) keepShipping() {
	if w.healing {
		return
	}
	w.after(w.between(0, 8*w.plan.writeGap), w.keepShipping)
	q := &request{name: strconv.Itoa(len(w.requests))}
	began := w.wall(&w.control.site) - int64(w.upTo(20*time.Second))
	var precise, counted []byte
	for i, at := 0, began; i < 24; i++ {
		at += int64(w.between(time.Microsecond, 100*time.Millisecond))
		r := line.Record{Time: at, Message: fmt.Sprint(pick(w, words), " ", q.name, "-", i), Fields: []line.Field{{Name: "request", Value: q.name}}}
		q.records = append(q.records, r)
		const format = `{"time":%d,"message":%q,"request":%q}` + "\n"
		precise = fmt.Appendf(precise, format, r.Time, r.Message, q.name)
		counted = fmt.Appendf(counted, format, began-began%int64(time.Second)+int64(i), r.Message, q.name)
	}
	if first, second := w.batchOf(counted), w.batchOf(counted); first.ID == second.ID {
		w.failf("promise 1: two equal requests with coarse times are one batch")
	}
	q.batch = w.batchOf(precise)
	w.enter(q)
	w.ship(q, precise, 3)
}

// ship makes one attempt, whose outcome the sender may never hear.
func (w *world) ship(q *request, body []byte, retries int) {
	g, killed := pick(w, w.gateways), false
	if w.batchOf(body).ID != q.batch.ID {
		w.failf("promise 2: a retry of request %s is another batch", q.name)
	}
	w.send(q, g)
	if w.plan.weather != fair && g.running() && w.oneIn(16) {
		w.after(w.upTo(4*w.plan.hop+w.plan.fsync), func() {
			killed = g.running() && !w.healing
			if killed {
				g.die(w.oneIn(2))
				g.run.close()
				w.endAfter(w.upTo(time.Second), func() { w.startGateway(g) })
			}
		})
	}
	dropped := w.oneIn(2)
	w.after(w.between(200*time.Millisecond, 2*time.Second), func() {
		if heard := q.saved() && !dropped && !killed; heard || retries == 0 || w.healing {
			return
		}
		w.tookIf(killed, gatewayKilled)
		w.tookIf(q.saved() && dropped, replyDropped)
		w.ship(q, body, retries-1)
	})
}

// batchOf returns the batch that the real intake makes of an unkeyed body, in a gateway that remembers nothing.
func (w *world) batchOf(body []byte) line.Batch {
	writer := &batchWriter{fresh: line.BatchID(fmt.Appendf(nil, "%024d", w.rand.Uint64()))}
	service := intake.New(intake.Config{Writer: writer, Now: func(context.Context) (int64, error) { return w.wall(&w.control.site), nil }})
	service.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/api/v1/ingest", bytes.NewReader(body)))
	return *writer.batches[0]
}

// batchWriter is an intake.Writer that only makes the batches.
type batchWriter struct {
	fresh   line.BatchID
	batches []*line.Batch
}

func (*batchWriter) Admit(context.Context, sharing.Flow, int) (func(), error) { return func() {}, nil }

func (b *batchWriter) Write(_ context.Context, request ingest.Request) error {
	b.batches = slices.AppendSeq(b.batches, ingest.Batches(request, b.fresh))
	return nil
}
