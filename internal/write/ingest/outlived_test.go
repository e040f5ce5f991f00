package ingest

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

const (
	retention = int64(time.Hour)
	resentAt  = 100 * retention
	// outlivedAt is an arrival that is just older than the retention.
	outlivedAt = resentAt - retention - 1
)

// resend is a scene whose batch is keyed, in a cluster of one or two shards whose horizon lags.
func resend(t *testing.T, shards int, lag time.Duration) *scene {
	s := newScene(t)
	m := s.router.layout
	m.Shards, m.Retention, m.Present = m.Shards[:shards], time.Duration(retention), resentAt-int64(lag)
	m.Horizon = m.Present - retention
	s.router = NewRouter(s, m)
	s.router.Start(0, 10*time.Second, &line.Batch{Lines: 1, Arrival: resentAt}, func(err error) { s.outcome = err })
	return s
}

// confirmAll has the nodes answer what they have been sent, for a copy of that arrival or else a new one.
func (s *scene) confirmAll(earlier int64, nodes ...shardmap.NodeID) {
	for _, node := range nodes {
		if _, sent := s.inbox[node]; sent {
			s.reply(node, &msg.Confirm{Epoch: 1, Slot: uint32(node-1) % 3, Known: []msg.Incarnation{1, 1, 1}, Earlier: earlier})
		}
	}
}

func TestACopyWithinTheRetentionServesARetry(t *testing.T) {
	s := resend(t, 2, time.Minute)
	s.confirmAll(outlivedAt+1, 1, 2)
	s.expect(nil)
}

// The gateway dates the retry 1.5 s early, and so half a second past the retention looks like a second within it.
func TestARetryThroughASlowClockArrivesAnew(t *testing.T) {
	const behind, first = int64(1500 * time.Millisecond), outlivedAt - int64(500*time.Millisecond)
	for shards := 1; shards <= 2; shards++ {
		s := resend(t, shards, time.Minute)
		s.router = NewRouter(s, s.router.layout)
		s.router.Latest = func() int64 { return resentAt }
		b := &line.Batch{Lines: 1, Arrival: resentAt - behind}
		b.MinTime, b.MaxTime = first, first
		s.router.Start(0, 10*time.Second, b, func(err error) { s.outcome = err })
		s.confirmAll(first, 1, 2, 3)
		s.expect(errPending)
		s.wait(time.Second) // On one shard, the horizon passes the first copy.
		if shards == 1 {
			s.confirmAll(0, 1, 2)
		}
		s.confirmAll(0, 4, 5)
		s.expect(nil)
	}
}

func TestARetryOfAnOutlivedCopyArrivesOnAnotherShard(t *testing.T) {
	for _, lag := range []time.Duration{time.Minute, 10 * time.Hour} {
		s := resend(t, 2, lag)
		s.dead[4], s.dead[5] = true, true
		s.confirmAll(outlivedAt, 1, 2, 3)
		s.expect(errPending)
		clear(s.dead)
		s.wait(time.Second)
		s.confirmAll(outlivedAt, 1, 2, 3)
		s.expect(errPending)
		if b := s.inbox[4].write.Batch; !b.Diverted || b.Arrival != resentAt {
			t.Fatalf("the stand-in got %+v", b)
		}
		s.confirmAll(0, 4, 5)
		s.expect(nil)
	}
}

func TestARetryWaitsIfEveryShardsCopyHasOutlivedTheRetention(t *testing.T) {
	for _, lag := range []time.Duration{time.Minute, time.Duration(retention)} {
		for shards := 1; shards <= 2; shards++ {
			s := resend(t, shards, lag)
			for s.router.InFlight() > 0 {
				s.confirmAll(outlivedAt, 1, 2, 3, 4, 5, 6)
				s.wait(TickEvery)
			}
			s.expect(ErrBusy)
			s.expect(errOutlived)
		}
	}
}

// resendDated is resend for lines that have a time.
func resendDated(t *testing.T, shards int, lag time.Duration, dated int64) *scene {
	s := resend(t, shards, lag)
	s.router = NewRouter(s, s.router.layout)
	b := &line.Batch{Lines: 1, Arrival: resentAt}
	b.MinTime, b.MaxTime = dated, dated
	s.router.Start(0, 10*time.Second, b, func(err error) { s.outcome = err })
	return s
}

// midway is the arrival of a copy that a retry made, half a retention after the first.
const midway = outlivedAt + retention/2

func TestACopyThatARetryMadeDoesNotServeOnceTheFirstHasExpired(t *testing.T) {
	s := resendDated(t, 2, 0, outlivedAt)
	s.confirmAll(midway, 1, 2, 3)
	s.expect(errPending)
	s.confirmAll(0, 4, 5)
	s.expect(nil)
}

func TestACopyThatARetryMadeDoesNotServeBesideTheFirst(t *testing.T) {
	for _, homeIsFirst := range []bool{false, true} {
		s := resendDated(t, 2, time.Minute, outlivedAt)
		arrivals := map[bool]int64{true: outlivedAt, false: midway}
		for range 10 {
			s.confirmAll(arrivals[homeIsFirst], 1, 2, 3)
			s.confirmAll(arrivals[!homeIsFirst], 4, 5, 6)
			s.wait(TickEvery)
		}
		s.expect(errPending)
		s.wait(time.Second) // The horizon passes the first copy, and so it makes way.
		if homeIsFirst {
			s.confirmAll(0, 1, 2)
		} else {
			s.confirmAll(0, 4, 5)
		}
		s.expect(nil)
	}
}

func TestAThirdSendOfAnImportWaitsOnTwoShardsAfterALongOutage(t *testing.T) {
	s := resendDated(t, 2, time.Duration(retention), outlivedAt+retention/8-retention)
	for s.router.InFlight() > 0 {
		s.confirmAll(outlivedAt, 1, 2, 3)
		s.confirmAll(outlivedAt+retention/4, 4, 5, 6)
		s.wait(TickEvery)
	}
	s.expect(errOutlived)
}

// resendBesideDeadHome is resendDated, up to the point where the stand-in confirms a copy of that arrival.
func resendBesideDeadHome(t *testing.T, dated, earlier int64) *scene {
	s := resendDated(t, 2, 0, dated)
	s.dead[1], s.dead[2] = true, true
	s.wait(2 * divertAfter)
	s.confirmAll(earlier, 4, 5)
	return s
}

// The lines' time passed the retention just after their first arrival, so a resend soon after it made the stand-in's copy.
func TestACopyThatARetryMadeDoesNotServeWhileTheHomeIsDown(t *testing.T) {
	s := resendBesideDeadHome(t, outlivedAt+retention/8-retention, outlivedAt+retention/4)
	s.expect(errPending)
	clear(s.dead)
	for range 100 {
		s.wait(TickEvery)
		s.confirmAll(outlivedAt+retention/4, 4, 5, 6)
		s.confirmAll(0, 1, 2)
	}
	s.expect(nil)
}

func TestAStandInsCopyServesPlainRetriesWhileTheHomeIsDown(t *testing.T) {
	resendBesideDeadHome(t, midway, midway).expect(nil)
	resendBesideDeadHome(t, outlivedAt-10*retention, resentAt-int64(time.Minute)).expect(nil)
}

func TestOtherRetriesMakeNoFurtherCopy(t *testing.T) {
	for name, c := range map[string]struct {
		shards int
		dated  int64
	}{
		"lines within the retention":                 {2, outlivedAt + 1},
		"lines that were past it when they arrived":  {2, midway - retention},
		"one shard, which has only the first's copy": {1, outlivedAt},
	} {
		t.Run(name, func(t *testing.T) {
			s := resendDated(t, c.shards, time.Minute, c.dated)
			s.confirmAll(midway, 1, 2)
			s.expect(nil)
		})
	}
}

func TestACopyThatArrivedAnewServesBesideTheFirst(t *testing.T) {
	const first = outlivedAt - int64(time.Minute)
	s := resendDated(t, 2, time.Hour/4, first)
	s.confirmAll(first, 1, 2, 3)
	s.confirmAll(resentAt-int64(time.Second), 4, 5)
	s.expect(nil)
}

// A gateway that cannot ask the home would take that copy for the first.
func TestARetryLeavesNoCopyWhereAnOutageWouldFindIt(t *testing.T) {
	standIn := func(id byte, homeIsDown bool) line.ShardID {
		s := resend(t, 2, 0)
		m := s.router.layout
		third := m.Shards[1]
		third.ID = 2
		m.Shards = append(m.Shards[:2:2], third)
		s.router, s.dead[1], s.dead[2] = NewRouter(s, m), homeIsDown, homeIsDown
		b := &line.Batch{Lines: 1, Arrival: resentAt}
		b.ID[len(b.ID)-1] = id
		s.router.Start(0, 10*time.Second, b, func(err error) { s.outcome = err })
		if !homeIsDown {
			s.confirmAll(outlivedAt, 1, 2, 3)
		}
		for s.inbox[4].write.Shard == 0 && s.router.InFlight() > 0 {
			s.wait(TickEvery)
		}
		return s.inbox[4].write.Shard
	}
	for _, id := range []byte{3, 7, 9, 17} { // whose home is shard 0
		if passedTo, divertedTo := standIn(id, false), standIn(id, true); passedTo == divertedTo {
			t.Errorf("batch %d goes to shard %d in both cases", id, passedTo)
		}
	}
}
