package ingest

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

// The delete's gateway may have had a later clock than this one.
func TestALineThatIsSentAfterADeleteArrivesAfterIt(t *testing.T) {
	s := newScene(t)
	deleted := s.router.layout.Clone()
	deleted.Deletions = []shardmap.Deletion{{Before: 500}, {Before: 300}}
	s.router.SetMap(deleted)
	for clock, want := range map[int64]int64{100: 500, 700: 700} {
		s.router.Start(0, time.Second, &line.Batch{Lines: 1, Arrival: clock}, func(error) {})
		if got := s.inbox[1].write.Batch.Arrival; got != want {
			t.Errorf("with the clock at %d, it arrives at %d, want %d", clock, got, want)
		}
	}
}

// Another replica's confirmation could be for the deleted lines.
func TestAWriteFailsAtOnceIfItsGatewayMissedADelete(t *testing.T) {
	s := newScene(t)
	s.router.StartUnless(msg.Unless{Deletes: 3}, 0, time.Second, &line.Batch{Lines: 1}, func(err error) { s.outcome = err })
	if got := s.inbox[2].write.Unless.Deletes; got != 3 {
		t.Errorf("the write holds unless there are %d deletes, want 3", got)
	}
	s.confirm(1, 1, 1, 1)
	s.reply(2, &msg.Refuse{Reason: msg.ReasonDeletes})
	s.expect(ErrMissedDelete)
}
