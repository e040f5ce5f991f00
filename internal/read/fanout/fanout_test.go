package fanout

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/gosched"
	"github.com/shardlight/shardlight/internal/read/scatter"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// Serials start again with each search, so a late reply would pass for an answer.
func TestReusedInboxDropsAnEarlierSearchsReplies(t *testing.T) {
	var in inbox
	stale, fresh := new(msg.Lines), new(msg.Lines)
	in.assign(1)
	in.put(1, event{reply: stale}, false)
	in.assign(2)
	in.put(1, event{reply: stale}, false)
	in.put(2, event{reply: fresh}, false)
	if events := in.take(nil); len(events) != 1 || events[0].reply != msg.Reply(fresh) {
		t.Errorf("%+v", events)
	}
}

func TestLateWakeUpBringsTheSummaryForwardForAWhile(t *testing.T) {
	const ms = time.Millisecond
	var l gosched.Lag
	stop := func(arrival scatter.Time) time.Duration {
		return scatter.Budget{Arrival: arrival, Timeout: 2 * time.Second, Lag: l.At(arrival)}.Stop() - arrival
	}
	l.Woke(time.Hour, time.Hour-ms) // early, for a reply
	if got := stop(time.Hour); got != 1900*ms {
		t.Errorf("with no lag, it stops after %v", got)
	}
	l.Woke(time.Hour-200*ms, time.Hour)
	l.Woke(time.Hour-ms, time.Hour)
	if soon, later := stop(time.Hour), stop(time.Hour+4*time.Second); soon != 1500*ms || later != 1900*ms {
		t.Errorf("it stops after %v, and 4 s later after %v", soon, later)
	}
	l.Woke(time.Hour, 2*time.Hour)
	if got := stop(2 * time.Hour); got < time.Second {
		t.Errorf("after a long pause, it stops after %v", got)
	}
}
