package intake_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

var modelChanges = []string{
	"rules: []", "rules: [{match: noise, drop: true}]", "rules: [{mask: card}]", "rules: [{match: paid, dataset: b}, {match: noise, drop: true}]",
	"datasets: {a: {aliases: [shop]}, b: {}}", "datasets: {a: {}, b: {aliases: [shop]}}",
	"roles: {sender: {write: [default]}}", "roles: {sender: {write: [a]}}", "roles: {sender: {write: [b]}}",
}

// modelRequest is one that its sender can have recognised: by a key, by precise times, or by its documents' IDs.
// A plain one cannot be, so it is sent only once.
type modelRequest struct {
	kind, path, body string
	header           http.Header
	messages         []string
	asRole           bool
	moreRoles        string
	sent             bool
	saved            atomic.Bool
}

func newModelRequest(random *rand.Rand, number int) *modelRequest {
	r := &modelRequest{kind: []string{"keyed", "precise", "identified", "plain"}[random.IntN(4)], path: ingestPath, header: http.Header{}}
	at := time.Now().Add([]time.Duration{-time.Hour, time.Second, 20 * time.Minute}[random.IntN(3)]).Truncate(time.Second)
	for i := range 12 {
		if r.kind == "precise" {
			at = at.Add(time.Duration(random.Int64N(int64(time.Second))))
		}
		message := fmt.Sprintf("%s %s-%d-%d", []string{"paid", "noise", "other"}[i%3], r.kind, number, i)
		if r.kind == "identified" {
			r.path, r.body = "/logs/_bulk", r.body+fmt.Sprintf(`{"create":{"_id":%q}}`+"\n", message)
		}
		r.messages, r.body = append(r.messages, message), r.body+fmt.Sprintf(`{"@timestamp":%q,"message":%q}`+"\n", at.Format(time.RFC3339Nano), message)
	}
	if r.kind == "keyed" {
		r.header.Set("Idempotency-Key", "k")
	}
	switch random.IntN(3) {
	case 0:
		r.header.Set("X-Scope-OrgID", "shop")
	case 1:
		r.asRole = true
	}
	return r
}

// modelSender is what leads a request to its dataset.
type modelSender struct {
	parameter, tenant string
	asRole            bool
}

var modelSenders = []modelSender{{}, {parameter: "a"}, {parameter: "shop"}, {tenant: "shop"}, {asRole: true}}

// from returns a request with the same key and body, from a sender.
func (r *modelRequest) from(sender modelSender) *modelRequest {
	equal := &modelRequest{kind: r.kind, body: r.body, header: r.header.Clone(), messages: r.messages, asRole: sender.asRole}
	equal.path, _, _ = strings.Cut(r.path, "?")
	if sender.parameter != "" {
		equal.path += "?dataset=" + sender.parameter
	}
	equal.header.Set("X-Scope-OrgID", sender.tenant)
	equal.header.Set("Authorization", fmt.Sprint(sender.asRole))
	return equal
}

type roleKey struct{}

func (r *modelRequest) send(to *modelGateway) (status int) {
	ctx := context.WithValue(context.Background(), roleKey{}, map[bool]string{false: "admin", true: "sender"}[r.asRole]+r.moreRoles)
	request, reply := httptest.NewRequestWithContext(ctx, http.MethodPost, r.path, strings.NewReader(r.body)), httptest.NewRecorder()
	request.Header = r.header.Clone()
	to.ServeHTTP(reply, request)
	if reply.Code == http.StatusOK && !strings.Contains(reply.Body.String(), `"errors":true`) {
		r.saved.Store(true)
	}
	return reply.Code
}

func TestARequestIsStoredOnceWhateverChangesAroundIt(t *testing.T) {
	for seed := range uint64(300) {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(27 * 365 * 24 * time.Hour) // A bubble starts in 2000, and no line is dated so early.
			runRetryModel(t, seed)
		})
	}
}

func runRetryModel(t *testing.T, seed uint64) {
	w, random := newRetryWorld(t, 1), rand.New(rand.NewPCG(seed, 0))
	var requests []*modelRequest
	var sending sync.WaitGroup
	send := func(r *modelRequest) {
		if to := w.gateways[random.IntN(2)]; !r.sent || r.kind != "plain" {
			r.sent = true
			sending.Go(func() { r.send(to) })
		}
	}
	for changes := 0; changes < 8; time.Sleep([]time.Duration{1, 30, 300, 3000}[random.IntN(4)] * time.Millisecond) {
		switch random.IntN(7) {
		case 0:
			if w.apply(modelChanges[random.IntN(len(modelChanges))]) == nil { // It may name a dataset that there is not yet.
				changes++
			}
		case 1:
			w.replicas[random.IntN(3)].setPaused(random.IntN(3) == 0)
		case 2, 3:
			requests = append(requests, newModelRequest(random, len(requests)))
			send(requests[len(requests)-1])
		case 4, 5:
			if len(requests) > 0 {
				send(requests[max(0, len(requests)-1-random.IntN(4))])
			}
		}
		w.spread(random, 0.3)
	}
	for _, r := range w.replicas {
		r.setPaused(false)
	}
	if err := w.apply("roles: {sender: {write: [default]}}"); err != nil {
		t.Fatal(err)
	}
	w.spread(random, 1)
	sending.Wait()
	checkStoredOnce(t, seed, w, requests)
	time.Sleep(time.Minute)
	for _, r := range requests {
		r.saved.Store(r.kind == "plain" && r.saved.Load())
		send(r)
		sending.Wait()
		if r.kind != "plain" && !r.saved.Load() {
			t.Fatalf("seed %d: a healthy cluster refuses %s", seed, r.messages[0])
		}
	}
	checkStoredOnce(t, seed, w, requests)
}

func checkStoredOnce(t *testing.T, seed uint64, w *retryWorld, requests []*modelRequest) {
	copies := map[string]int{}
	w.replicas[0].pull()
	w.replicas[0].do(func() {
		for _, b := range w.replicas[0].batches {
			records, _ := segment.DecodeBatch(b.Payload)
			for _, r := range records {
				copies[r.Message]++
			}
		}
	})
	for _, r := range requests {
		for _, message := range r.messages {
			if owed := r.saved.Load() && !strings.HasPrefix(message, "noise"); copies[message] > 1 || owed && copies[message] == 0 {
				t.Fatalf("seed %d: %q is stored %d times", seed, message, copies[message])
			}
		}
	}
}

// spread lets each member hear of the latest map, and each replica pull, by chance.
func (w *retryWorld) spread(random *rand.Rand, chance float64) {
	for _, g := range w.gateways {
		if random.Float64() < chance {
			g.hear(w.latest)
		}
	}
	for _, r := range w.replicas {
		if random.Float64() < chance {
			r.hear(w.latest)
		}
		if random.Float64() < chance {
			r.pull()
		}
	}
}
