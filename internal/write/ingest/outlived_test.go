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
	s.router.Start(0, 10*time.Second, &line.Batch{Lines: 1, Arrival: resentAt}, true, func(err error) { s.outcome = err })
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

func TestARetryWaitsIfEveryShardsCopyIsAboutToGo(t *testing.T) {
	for shards := 1; shards <= 2; shards++ {
		s := resend(t, shards, time.Minute)
		for s.router.InFlight() > 0 {
			s.confirmAll(outlivedAt, 1, 2, 3, 4, 5, 6)
			s.wait(TickEvery)
		}
		s.expect(ErrBusy)
	}
}

func TestALongShutdownDoesNotStopTheSendersOfOneShard(t *testing.T) {
	s := resend(t, 1, time.Duration(retention))
	s.confirmAll(outlivedAt, 1, 2)
	s.expect(nil)
}
