package admit

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
)

func (s *script) startExports(n int) (all []*Search[string]) {
	for i := range n {
		request := Request{Flow: fair.Flow{Caller: "script", Bulk: true}, Shards: s.shards, LeastBytes: 1, Patience: 5 * time.Second}
		all = append(all, &Search[string]{Owner: fmt.Sprint(i), Request: request})
		s.Arrive(0, all[i])
	}
	return all
}

func TestStreamsBeginAFewAtATimeAndHoldUpNoSearch(t *testing.T) {
	s := newScript(t, 600, 1<<30)
	exports := s.startExports(40)
	s.expect("0", "1")
	s.arrive(ms, "page", scriptFlow, 1)
	s.arrive(ms, "every match, soon", fair.Flow{Caller: "script", Bulk: true}, 1)
	s.expect("page", "every match, soon")
	s.Blocked(30*ms, exports[0])
	s.expect("2")
	s.Leave(40*ms, exports[1])
	s.expect("3")
}

func TestNoStreamIsRefusedForWantOfATurn(t *testing.T) {
	s := newScript(t, 600, 1<<30)
	exports := s.startExports(40)
	for now := Time(0); now < 5*time.Second; now += readEvery { // No shard ever answers.
		s.Tick(now)
	}
	if started := len(s.Decisions()); started != len(exports) {
		t.Errorf("%d had started when their patience ended", started)
	}
}

func TestStreamsOfASmallClusterBeginTogether(t *testing.T) {
	s := newScript(t, 30, 1<<30)
	if exports := s.startExports(30); len(s.Decisions()) != len(exports) {
		t.Error("some had to wait")
	}
}
