package intake_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/storage/segment"
)

// TestEachSendersRequestIsStoredOnceInAnyHistory adds to the model of one shard: senders by alias, equal
// requests of other senders, missing shards, new gateways, and restores.
func TestEachSendersRequestIsStoredOnceInAnyHistory(t *testing.T) {
	for seed := range uint64(200) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				time.Sleep(27 * 365 * 24 * time.Hour)
				h := &retryHistory{retryWorld: newRetryWorld(t, 3), random: rand.New(rand.NewPCG(seed, 1))}
				h.run()
			})
		})
	}
}

type retryHistory struct {
	*retryWorld
	random *rand.Rand
	// equals has, for each body and key, the requests of the senders that use them.
	equals        [][]*modelRequest
	sending       sync.WaitGroup
	changes       int
	finishRestore func()
}

func (h *retryHistory) run() {
	h.change("datasets: {a: {aliases: [shop]}, b: {}}\nroles: {sender: {write: [a]}}")
	for ; h.changes < 7; time.Sleep([]time.Duration{1, 30, 300, 3000}[h.random.IntN(4)] * time.Millisecond) {
		h.step()
		h.spread(h.random, 0.5)
	}
	h.heal()
	if h.finishRestore != nil {
		h.finishRestore()
	}
	h.check()
	for _, r := range slices.Concat(h.equals...) {
		r.saved.Store(false)
		r.send(h.gateways[h.random.IntN(2)])
		if !r.saved.Load() {
			h.t.Fatalf("a healthy cluster refuses %s", r.messages[0])
		}
	}
	h.check()
}

func (h *retryHistory) note(event ...any) {
	h.t.Helper()
	h.t.Log(time.Now().Format("04:05.000"), event)
}

func (h *retryHistory) step() {
	switch n := h.random.IntN(30); {
	case n < 4:
		change := modelChanges[h.random.IntN(len(modelChanges))]
		h.note(change, h.apply(change))
		h.changes++
	case n < 8:
		missing := h.random.IntN(6)
		h.note("missing", missing)
		for shard := range h.latest.Shards {
			h.setMissing(shard, shard == missing)
		}
	case n < 9:
		h.note("new gateway")
		h.gateways[h.random.IntN(2)] = h.newGateway()
	case n < 10 || n < 12 && h.finishRestore != nil:
		h.toggleRestore()
	case n < 19 || h.equals == nil:
		h.addEquals()
		h.send(h.equals[len(h.equals)-1][0])
	default:
		equals := h.equals[max(0, len(h.equals)-1-h.random.IntN(6))]
		h.send(equals[h.random.IntN(len(equals))])
	}
}

func (h *retryHistory) addEquals() {
	r := newModelRequest(h.random, len(h.equals))
	for r.kind == "plain" {
		r = newModelRequest(h.random, len(h.equals))
	}
	var equals []*modelRequest
	for _, i := range h.random.Perm(len(modelSenders))[:1+h.random.IntN(2)] {
		equals = append(equals, r.from(modelSenders[i]))
	}
	h.equals = append(h.equals, equals)
}

func (h *retryHistory) send(r *modelRequest) {
	gateway := h.random.IntN(2)
	h.note("send", r.messages[0], r.path, r.header, "to", gateway, r.body[strings.Index(r.body, "@timestamp"):][:35])
	to := h.gateways[gateway]
	r.sent = true
	h.sending.Go(func() { r.send(to) })
}

func (h *retryHistory) heal() {
	for shard := range h.latest.Shards {
		h.setMissing(shard, false)
	}
	h.settle()
	h.sending.Wait()
	time.Sleep(5 * time.Second)
}

func (h *retryHistory) toggleRestore() {
	h.note("restoring", h.finishRestore == nil)
	h.heal()
	if h.finishRestore == nil {
		h.finishRestore = h.beginRestore()
	} else {
		h.finishRestore()
		h.finishRestore = nil
	}
}

// check expects a copy of a line for each sender that has had it acknowledged, and no more than one for each.
func (h *retryHistory) check() {
	copies := map[string][]string{}
	for _, b := range h.stored() {
		records, _ := segment.DecodeBatch(b.Payload)
		for _, r := range records {
			copies[r.Message] = append(copies[r.Message], fmt.Sprint(b.Dataset, time.Unix(0, b.Arrival).Format(" since 04:05.000")))
		}
	}
	for _, equals := range h.equals {
		saved, sent := 0, 0
		for _, r := range equals {
			if r.saved.Load() {
				saved++
			}
			if r.saved.Load() || r.sent {
				sent++
			}
		}
		for _, message := range equals[0].messages {
			if n := len(copies[message]); n > sent || n < saved && !strings.HasPrefix(message, "noise") {
				h.t.Fatalf("%q is in the datasets %q. %d sent it, and %d were told that it is saved", message, copies[message], sent, saved)
			}
		}
	}
}
