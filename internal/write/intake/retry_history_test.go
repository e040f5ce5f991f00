package intake_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/model/shardmap"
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
	sentUnder     map[*modelRequest][]*shardmap.Map
	maps          []*shardmap.Map
	sending       sync.WaitGroup
	changes       int
	finishRestore func()
}

func (h *retryHistory) run() {
	h.change("datasets: {a: {aliases: [shop]}, b: {}}\nroles: {sender: {write: [a]}}")
	h.sentUnder, h.maps = map[*modelRequest][]*shardmap.Map{}, []*shardmap.Map{h.latest}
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
		h.sendNow(r, h.gateways[h.random.IntN(2)])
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
		h.mu.Lock()
		h.changes, h.maps = h.changes+1, append(h.maps, h.latest)
		h.mu.Unlock()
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
	h.sending.Go(func() { h.sendNow(r, to) })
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

// place is where a key counts.
type place struct {
	dataset line.Dataset
	tenant  string
}

// check expects no more copies of a line than it has senders, and one for each acknowledged sender, where that was led.
func (h *retryHistory) check() {
	copies := map[string][]place{}
	for _, b := range h.stored() {
		records, _ := segment.DecodeBatch(b.Payload)
		for _, r := range records {
			tenant, _ := r.Field("tenant")
			copies[r.Message] = append(copies[r.Message], place{b.Dataset, tenant})
		}
	}
	for _, equals := range h.equals {
		sent := slices.DeleteFunc(slices.Clone(equals), func(r *modelRequest) bool { return h.sentUnder[r] == nil })
		saved := slices.DeleteFunc(slices.Clone(equals), func(r *modelRequest) bool { return !r.saved.Load() })
		for i, message := range equals[0].messages {
			n, untouched := len(copies[message]), copies[equals[0].messages[i/3*3+2]]                        // No rule moves or drops every third line.
			isWhole := n == len(untouched) || len(saved) < len(sent) && n >= min(len(saved), len(untouched)) // A refused request may be stored in part.
			if n > len(sent) || !isWhole && !strings.HasPrefix(message, "noise") || equals[0].kind == "precise" && len(untouched) < len(saved) {
				h.t.Fatalf("%q is in %v, and its neighbour in %v. %d sent it, and %d were told that it is saved", message, copies[message], untouched, len(sent), len(saved))
			}
			for _, r := range saved {
				if !slices.ContainsFunc(untouched, func(p place) bool { return h.standsFor(p, r, equals) }) {
					h.t.Fatalf("%q is in %v, and not where %s %v was led", message, untouched, r.path, r.header)
				}
			}
		}
	}
}

// standsFor reports whether a copy is where a request was led, or where an equal one was that led to the same place as this one was sent.
func (h *retryHistory) standsFor(p place, r *modelRequest, equals []*modelRequest) bool {
	return slices.ContainsFunc(equals, func(equal *modelRequest) bool {
		return slices.ContainsFunc(h.sentUnder[equal], func(m *shardmap.Map) bool { return equal.placeBy(m) == p }) &&
			slices.ContainsFunc(h.sentUnder[r], func(m *shardmap.Map) bool { return equal.placeBy(m) == r.placeBy(m) })
	})
}

func (r *modelRequest) placeBy(m *shardmap.Map) place {
	_, to, _ := strings.Cut(r.path, "?dataset=")
	tenant := r.header.Get("X-Scope-OrgID")
	to, _ = m.Settings.FindDataset(cmp.Or(to, tenant, "default"))
	if r.asRole {
		to = settings.AccessOf(m.Settings, "sender").Write[0]
	}
	return place{line.DatasetNamed(to), tenant}
}

func (h *retryHistory) sendNow(r *modelRequest, to *modelGateway) {
	first := to.Current()
	r.send(to)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range h.maps {
		if first.Version <= m.Version && m.Version <= to.Current().Version {
			h.sentUnder[r] = append(h.sentUnder[r], m)
		}
	}
}
