package search

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/rpc/wire"
)

// clockRig has three nodes. The first shares the gateway's clock. The others' are ahead by so much, and only the first `telling` tell the time.
func clockRig(t *testing.T, ahead time.Duration, telling *atomic.Int32) *rig {
	var nodes int32
	return newRig(t, rigConfig{shards: 1, wrap: func(h wire.Handler) wire.Handler {
		node := nodes
		nodes++
		return filter{h, func(c *wire.Conn, id uint64, m msg.Message) bool {
			_, clock := m.(*msg.Clock)
			if clock && node < telling.Load() {
				_ = c.Send(id, &msg.Clock{UnixNano: time.Now().Add(ahead * time.Duration(min(node, 1))).UnixNano()})
			}
			return !clock
		}}
	}})
}

func (r *rig) awaitTrust(want fanout.Trust) {
	for {
		if _, trust := r.service.cluster.WallClock(fanout.Now() + 10*time.Millisecond); trust == want {
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// datesLines reports whether a new line gets a time, and how far ahead of the gateway's that is.
func (r *rig) datesLines(within time.Duration) (ahead time.Duration, dated bool) {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	at, err := r.service.ArrivalTime(ctx)
	return time.Until(time.Unix(0, at)), err == nil
}

func TestTheFirstMachineUpDoesNotSetTheTime(t *testing.T) {
	t.Parallel()
	const ahead = 24 * time.Hour
	var telling atomic.Int32
	telling.Store(1)
	r := clockRig(t, ahead, &telling)
	for _, at := range []time.Duration{-2 * time.Minute, -time.Minute, ahead - time.Minute} {
		r.save([]line.Record{{Time: time.Now().Add(at).UnixNano(), Message: "m"}}, 0, 0)
	}
	r.awaitTrust(fanout.Alone)
	lines, s := r.search("from", "", "to", "", "oldest", 1, "timeout", "1m")
	if len(lines) != 1 || s.Status != api.Partial || s.Missing[0].Reason != fanout.ReasonOneClock {
		t.Fatalf("by one machine's time, %d lines: %+v", len(lines), s)
	}
	if _, dated := r.datesLines(time.Second); dated {
		t.Error("one machine dates lines")
	}

	telling.Store(2)
	r.awaitTrust(fanout.Unchecked)
	if _, dated := r.datesLines(2 * time.Second); dated {
		t.Error("one of two clocks that are a day apart dates lines")
	}

	telling.Store(3)
	r.awaitTrust(fanout.Agreed)
	if got, _ := r.datesLines(time.Hour); (got - ahead).Abs() > time.Hour {
		t.Errorf("lines are dated %v ahead", got)
	}
	if _, next := r.search("from", "", "to", "", "oldest", 1, "cursor", s.Next, "timeout", "1m"); next.Status != api.Partial {
		t.Errorf("the next page of the wrong range is %+v", next)
	}
	if lines, s := r.search("from", "", "to", "", "timeout", "1m"); len(lines) != 1 || s.Status != api.Complete {
		t.Errorf("%d lines: %+v", len(lines), s)
	}
}

func TestTwoClocksThatDifferALittleDateLinesByTheEarlier(t *testing.T) {
	t.Parallel()
	for _, ahead := range []time.Duration{-40 * time.Second, 40 * time.Second} {
		var telling atomic.Int32
		telling.Store(2)
		r := clockRig(t, ahead, &telling)
		r.datesLines(time.Hour)
		before := time.Now()
		at, _ := r.service.ArrivalTime(t.Context())
		earlier := min(ahead, 0)
		if got := time.Unix(0, at); got.Before(before.Add(earlier-20*time.Second)) || got.After(time.Now().Add(earlier+20*time.Second)) {
			t.Errorf("beside a clock that is %v ahead, a line is dated %v ahead", ahead, got.Sub(before))
		}
	}
}
