package intake_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/write/ingest"
	"github.com/shardlight/shardlight/internal/write/intake"
	"github.com/shardlight/shardlight/internal/write/intake/intaketest"
)

// fleet is gateways that share a store, and stands in for the controller between them.
type fleet struct {
	t        *testing.T
	store    *intaketest.Store
	layout   shardmap.Map
	gateways []*gateway
	// lose, if set, says whether the next notice or answer is lost.
	lose func() bool
}

func newFleet(t *testing.T) *fleet {
	return &fleet{t: t, store: new(intaketest.Store), layout: shardmap.Map{Shards: make([]shardmap.Shard, 1)}}
}

func (f *fleet) start() *gateway {
	g := &gateway{t: f.t, store: f.store}
	g.service = intake.New(intake.Config{Writer: f.store, Peers: peers{f, g}, Map: func() *shardmap.Map { return &f.layout }})
	f.gateways = append(f.gateways, g)
	return g
}

func (f *fleet) kill(g *gateway) {
	f.gateways = slices.DeleteFunc(f.gateways, func(other *gateway) bool { return other == g })
}

type peers struct {
	*fleet
	self *gateway
}

func (peers) AwaitNotices(context.Context) {}

func (p peers) Notify(_ context.Context, to msg.Audience, _ time.Duration, body []byte) (answers []string) {
	lost := func() bool { return p.lose != nil && p.lose() }
	for _, g := range p.gateways {
		if g == p.self || lost() {
			continue
		}
		answered := make(chan []byte, 1)
		g.service.Hear(body, func(answer []byte) { answered <- answer })
		if answer := <-answered; !lost() {
			answers = append(answers, string(answer))
		}
		if to == msg.ToHeir {
			break
		}
	}
	return answers
}

func TestAnUnkeyedRetryAtAnotherGatewayIsStoredOnce(t *testing.T) {
	f := newFleet(t)
	first, second := f.start(), f.start()
	first.refuseAt(ingestPath, timed, true, ingest.ErrBusy)
	second.expect(second.post(ingestPath, timed), http.StatusOK, "", 1)
	first.expect(first.post(ingestPath, timed), http.StatusOK, "", 2) // The refusal is used up.
}

func TestAStoppingGatewayHandsItsRefusalsOver(t *testing.T) {
	f := newFleet(t)
	first, _, third := f.start(), f.start(), f.start()
	first.refuseAt(ingestPath, timed, true, ingest.ErrBusy)
	first.service.HandOver(t.Context())
	third.expect(third.post(ingestPath, timed), http.StatusOK, "", 1)
	first.expect(first.post(ingestPath, timed), http.StatusOK, "", 2)
}

// Two equal requests are refused. The late retry starts after each step of the early one's claim in turn.
func TestEqualRetriesAtOnceEachFindARefusal(t *testing.T) {
	for _, lateIsBesideEarly := range []bool{false, true} {
		for lateAfter := 1; lateAfter <= 6; lateAfter++ {
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t)
				holders, early, late := []*gateway{f.start(), f.start()}, f.start(), f.start()
				if lateIsBesideEarly {
					late = early
				}
				holders[0].refuseAt(ingestPath, timed, true, ingest.ErrBusy)
				f.lose = func() bool { return true } // as if the two were under way together
				holders[1].refuseAt(ingestPath, timed, true, ingest.ErrBusy)
				var steps atomic.Int64
				var retries sync.WaitGroup
				f.lose = func() bool {
					if steps.Add(1) == int64(lateAfter) {
						retries.Go(func() { late.post(ingestPath, timed) })
						synctest.Wait()
					}
					return false
				}
				early.post(ingestPath, timed)
				retries.Wait()
				if stored := len(f.store.Records()); stored != 2 {
					t.Errorf("with the late retry after step %d, two requests are stored as %d", lateAfter, stored)
				}
				early.expect(early.post(ingestPath, timed), http.StatusOK, "", 3) // Both refusals are used up.
			})
		}
	}
}

// Several senders have the same bytes to send, and each tries any gateway until it is acknowledged.
func TestEqualRequestsAreEachStoredOnceWhereverTheyAreRetried(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		rapid.SyncTest(r, func(r *rapid.T) {
			const senders = 5
			f, lossy := newFleet(t), rapid.Bool().Draw(r, "lossy")
			gateways := []*gateway{f.start(), f.start(), f.start()}
			f.lose = func() bool { return lossy && rapid.Bool().Draw(r, "lost") }
			refused := 0 // senders that are yet to retry
			for try, acknowledged := 0, 0; acknowledged < senders || refused > 0; try++ {
				f.store.SetFault(drawFault(r, try))
				if refused > 0 && (acknowledged+refused == senders || rapid.Bool().Draw(r, "retry")) {
					refused--
				}
				g := gateways[rapid.IntRange(0, 2).Draw(r, "gateway")]
				if g.post(ingestPath, timed).Code == http.StatusOK {
					acknowledged++
				} else {
					refused++
				}
				if rapid.IntRange(0, 9).Draw(r, "stop") == 0 {
					g.service.HandOver(r.Context())
				}
				if stored := len(f.store.Records()); stored < acknowledged || !lossy && stored > senders {
					r.Fatalf("%d are acknowledged, and %d stored", acknowledged, stored)
				}
			}
		})
	})
}

func TestABulkRetryInOtherBatchesAtAnotherGatewayIsStoredOnce(t *testing.T) {
	f := newFleet(t)
	first, second := f.start(), f.start()
	first.refuse(documents(0, 1, 2), true, ingest.ErrBusy)
	second.expect(second.post(bulkPath, documents(0, 1)), http.StatusOK, "", 2)
}

func TestAnIdenticalRetryOfAMergedBulkIsStoredOnceAtAnotherGateway(t *testing.T) {
	for _, dies := range []bool{false, true} {
		f := newFleet(t)
		first, second := f.start(), f.start()
		first.refuse(documents(0, 1), true, ingest.ErrBusy)
		first.expect(first.post(bulkPath, documents(0, 1, 2)), http.StatusOK, "", 2)
		if dies {
			f.kill(first)
		}
		second.expect(second.post(bulkPath, documents(0, 1, 2)), http.StatusOK, "", 2)
	}
}

func TestAMergeIsNotTrustedOnceItsDocumentsMayBeGone(t *testing.T) {
	for name, event := range map[string]func(*fleet){
		"the grace":     func(f *fleet) { f.layout.SetRetention(time.Minute, 1); time.Sleep(10 * time.Second) },
		"a loss":        func(f *fleet) { f.layout.Shards[0].Doubted++ },
		"the retention": func(f *fleet) { f.layout.SetRetention(time.Minute, 1); time.Sleep(time.Minute) },
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			first, second := f.start(), f.start()
			first.refuse(documents(0, 1), true, ingest.ErrBusy)
			first.post(bulkPath, documents(0, 1, 2))
			f.kill(first)
			*f.store = intaketest.Store{}
			event(f)
			second.post(bulkPath, documents(0, 1, 2))
			if got := strings.Join(f.store.Messages(), " "); got != "1 2" {
				t.Errorf("after %s, the retry stores %q", name, got)
			}
		})
	}
}

// A sender takes any of its unacknowledged documents to any gateway. If a reply is lost, it sends the same bytes again.
func TestDocumentsAreStoredOnceWhereverTheyAreRetried(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		const count = 12
		f, waiting, lossy := newFleet(t), span(0, count), rapid.Bool().Draw(r, "lossy")
		gateways := []*gateway{f.start(), f.start(), f.start()}
		f.lose = func() bool { return lossy && rapid.Bool().Draw(r, "lost") }
		for try := 0; len(waiting) > 0; try++ {
			waiting = rapid.Permutation(waiting).Draw(r, "order")
			sent := waiting[:rapid.IntRange(1, len(waiting)).Draw(r, "length")]
			post := func() bool {
				return gateways[rapid.IntRange(0, 2).Draw(r, "gateway")].post(bulkPath, documents(0, sent...)).Code == http.StatusOK
			}
			// A fault may be asked from another goroutine, where nothing may be drawn.
			stored, err := drawFault(r, try)()
			spared := rapid.IntRange(0, 2).Draw(r, "spared")
			f.store.SetFault(func() (bool, error) {
				spared--
				if spared >= 0 {
					return true, nil
				}
				return stored, err
			})
			if !post() {
				continue
			}
			f.store.SetFault(nil)
			if rapid.Bool().Draw(r, "reply lost") && !post() {
				r.Fatal("a retry failed")
			}
			for _, id := range sent {
				if !slices.Contains(f.store.Messages(), fmt.Sprint(id)) {
					r.Fatalf("%d is acknowledged, and not stored", id)
				}
			}
			waiting = waiting[len(sent):]
		}
		if got := f.store.Messages(); !lossy && len(got) != count {
			r.Fatalf("stored: %s", got)
		}
	})
}
