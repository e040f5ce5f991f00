package search

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/settings"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/replication/replica"
)

// equalCall is a search that runs beside the test.
type equalCall struct {
	body    []byte
	refusal *Refusal
	served  bool // It did not get another's answer.
	took    time.Duration
	done    chan struct{}
	// stuck, unless it is nil, holds up the reply until it is closed.
	stuck chan struct{}
	// afterClock, if set, is a further wait once the call has read the clock.
	afterClock time.Duration
}

func (e *equalCall) Begin(Head) {}
func (e *equalCall) Send(part []byte, _ bool) error {
	if e.stuck != nil {
		<-e.stuck
	}
	e.body = append(e.body, part...)
	return nil
}

// start begins a search, which waits as if for admission if it has to ask the shards itself.
func (e *equalCall) start(ctx context.Context, r *rig, wait time.Duration, params ...string) *equalCall {
	form := url.Values{"from": {rfc(at(0))}, "to": {rfc(at(1e9))}, "newest": {"1000"}}
	for i := 0; i < len(params); i += 2 {
		form.Set(params[i], params[i+1])
	}
	e.done = make(chan struct{})
	go func() {
		defer close(e.done)
		arrival := fanout.Now()
		e.refusal = r.service.Run(ctx, Request{Name: "search", Form: form, Budget: scatter.Budget{Arrival: arrival}, Shareable: true}, e, func(c *Call) error {
			e.served = true
			time.Sleep(wait)
			if e.afterClock > 0 {
				c.Now()
				time.Sleep(e.afterClock)
			}
			return search(c)
		})
		e.took = fanout.Now() - arrival
	}()
	synctest.Wait()
	return e
}

func (e *equalCall) expect(t *testing.T, r *rig, served bool, lines int) api.Summary {
	t.Helper()
	<-e.done
	if e.refusal != nil {
		t.Fatal(e.refusal.Err)
	}
	got, s := r.parse(e.body)
	if e.served != served || len(got) != lines || s.Status != api.Complete {
		t.Errorf("served: %v, with %d lines, and %+v", e.served, len(got), s)
	}
	return s
}

type whoKey struct{}

func as(ctx context.Context, who string) context.Context {
	return context.WithValue(ctx, whoKey{}, who)
}

func withEqualCalls(t *testing.T, test func(t *testing.T, r *rig)) {
	t.Parallel()
	config := Config{
		Caller: func(ctx context.Context) string { return fmt.Sprint(ctx.Value(whoKey{})) },
		Access: func(ctx context.Context) settings.Access {
			return settings.Access{All: ctx.Value(whoKey{}) != "guest", Read: []string{"default"}}
		},
	}
	onFakeClock(t, rigConfig{shards: 3, config: config}, func(t *testing.T, r *rig) {
		r.fill(2, "early")
		test(t, r)
		synctest.Wait()
		if all := &r.service.flights; len(all.latest) != 0 || all.bytes.Load() != 0 {
			t.Errorf("%d flights and %d bytes are left", len(all.latest), all.bytes.Load())
		}
	})
}

const moment = 50 * time.Millisecond

func TestAFollowerGetsTheLinesThatWereSavedWhileItsLeaderWaited(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		leader := new(equalCall).start(t.Context(), r, moment)
		r.save([]line.Record{{Time: at(99), Message: "late"}}, 0, 0)
		follower := new(equalCall).start(as(t.Context(), "other"), r, 0)
		guest := new(equalCall).start(as(t.Context(), "guest"), r, 0)
		narrower := new(equalCall).start(t.Context(), r, 0, "q", "late")
		leader.expect(t, r, true, 7)
		if s := follower.expect(t, r, false, 7); s.Stats.SharedWith != 1 {
			t.Errorf("%+v", s.Stats)
		}
		guest.expect(t, r, true, 7)
		narrower.expect(t, r, true, 1)
		if guest.took > 0 || narrower.took > 0 {
			t.Errorf("calls with no equal took %v and %v", guest.took, narrower.took)
		}
	})
}

func TestNoCallJoinsOneThatHasAskedAShard(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		r.setBarrier(func(_ int, shard line.ShardID, pass func(replica.Verdict)) {
			time.AfterFunc(time.Duration(shard)*time.Millisecond, func() { pass(replica.Verdict{}) })
		})
		first := new(equalCall).start(t.Context(), r, 0)
		time.Sleep(time.Millisecond)
		r.save([]line.Record{{Time: at(99), Message: "late"}}, 0, 0)
		second := new(equalCall).start(t.Context(), r, 0)
		first.expect(t, r, true, 6)
		second.expect(t, r, true, 7)
		if second.took > first.took {
			t.Errorf("on calm nodes, the second took %v and the first %v", second.took, first.took)
		}
	})
}

func TestEqualCallsDoNotShareTheirFates(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		ctx, cancel := context.WithCancel(t.Context())
		leader := new(equalCall).start(ctx, r, moment)
		heir, follower := new(equalCall).start(t.Context(), r, moment), new(equalCall).start(t.Context(), r, moment)
		cancel()
		<-heir.done
		heir.expect(t, r, heir.served, 6)
		follower.expect(t, r, !heir.served, 6)
		if <-leader.done; leader.refusal == nil {
			t.Errorf("a cancelled leader sent %q", leader.body)
		}

		ctx, cancel = context.WithCancel(t.Context())
		leader = (&equalCall{stuck: make(chan struct{})}).start(t.Context(), r, moment)
		cancelled, follower := new(equalCall).start(ctx, r, 0), new(equalCall).start(t.Context(), r, 0)
		cancel()
		if <-cancelled.done; cancelled.took > 0 || len(cancelled.body) > 0 || !errors.Is(cancelled.refusal.Err, errEnded) {
			t.Errorf("a cancelled follower: %+v", cancelled)
		}
		follower.expect(t, r, false, 6) // while the leader's client takes nothing
		close(leader.stuck)
		leader.expect(t, r, true, 6)

		leader = new(equalCall).start(t.Context(), r, 3*DefaultTimeout)
		stranger, patient := new(equalCall).start(as(t.Context(), "other"), r, 0), new(equalCall).start(t.Context(), r, 0)
		stranger.expect(t, r, true, 6)
		if <-patient.done; patient.took >= DefaultTimeout || !errors.Is(patient.refusal.Err, ErrBusy) || stranger.took > DefaultTimeout/4 {
			t.Errorf("beside a stuck leader, its caller took %v, and another %v", patient.took, stranger.took)
		}
		<-leader.done
	})
}

func TestAnAnswerTooLargeToShareIsStillWhole(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		r.fill(100, strings.Repeat("a long line ", maxSharedBytes/12/250))
		var wg sync.WaitGroup
		for _, e := range []*equalCall{new(equalCall).start(t.Context(), r, moment), new(equalCall).start(t.Context(), r, 0)} {
			wg.Go(func() { e.expect(t, r, true, 306) })
		}
		wg.Wait()
	})
}

// slowBarriers makes every search take so long.
func slowBarriers(r *rig, d time.Duration) {
	r.setBarrier(func(_ int, _ line.ShardID, pass func(replica.Verdict)) {
		time.AfterFunc(d, func() { pass(replica.Verdict{}) })
	})
}

func TestAFlightGoesOnWhileAnybodyWantsItsAnswer(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		slowBarriers(r, DefaultTimeout*6/10)
		ctx, cancel := context.WithCancel(t.Context())
		leader, follower := new(equalCall).start(ctx, r, moment), new(equalCall).start(as(t.Context(), "other"), r, 0)
		time.Sleep(DefaultTimeout / 2)
		cancel()
		follower.expect(t, r, false, 6)
		if <-leader.done; len(leader.body) > 0 || leader.refusal == nil || !errors.Is(leader.refusal.Err, errEnded) {
			t.Errorf("a cancelled leader sent %q, and was refused with %v", leader.body, leader.refusal)
		}

		ctx, cancel = context.WithCancel(t.Context())
		leader, follower = new(equalCall).start(ctx, r, moment), new(equalCall).start(ctx, r, 0)
		time.Sleep(2 * moment)
		cancel()
		<-follower.done
		if <-leader.done; leader.took > 2*moment {
			t.Errorf("a flight that nobody wanted took %v", leader.took)
		}
		time.Sleep(DefaultTimeout)
	})
}

func TestAStrangerLeavesALeaderThatHasReadTheClockAndIsNotAdmitted(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		leader := (&equalCall{afterClock: DefaultTimeout / 2}).start(t.Context(), r, moment)
		stranger := new(equalCall).start(as(t.Context(), "other"), r, 0)
		stranger.expect(t, r, true, 6)
		if <-leader.done; stranger.took > DefaultTimeout/strangerShare {
			t.Errorf("the stranger took %v", stranger.took)
		}
	})
}

func TestEqualExportsDoNotWaitForEachOther(t *testing.T) {
	withEqualCalls(t, func(t *testing.T, r *rig) {
		slowBarriers(r, DefaultTimeout*6/10)
		var exports []*equalCall
		for range 4 {
			exports = append(exports, new(equalCall).start(t.Context(), r, moment, "newest", ""))
		}
		for _, e := range exports {
			if s := e.expect(t, r, true, 6); s.Stats.SharedWith != 0 {
				t.Errorf("%+v", s.Stats)
			}
		}
	})
}
