package scatter

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// With a zone down, a node is in three pairs with one fellow, and no shard has a third replica to turn to.
func TestSearchesGoRoundAPausedMemberOfAPair(t *testing.T) {
	const shards, usual = 600, 4 * ms
	fleet := new(Fleet)
	s := newScript(t, shards, fleet)
	s.answer(func(*Node) time.Duration { return usual })
	for i := range s.nodes {
		s.nodes[i] = s.nodes[i-i%3][:2]
	}
	paused := s.nodes[0][0]
	search := func(away bool) (took time.Duration, asked int) {
		s.now += 20 * ms
		s.search(fleet)
		for i := range 3 {
			if s.shards[i].attempts[0].node == paused {
				asked++
			}
		}
		s.answer(func(n *Node) time.Duration {
			return map[bool]time.Duration{true: never, false: usual}[away && n == paused]
		})
		if slices.ContainsFunc(s.log, func(entry string) bool { return strings.Contains(entry, "exclude") || strings.HasSuffix(entry, "!") }) {
			t.Fatalf("a shard was given up, or asked as a last resort: %v", s.log)
		}
		return s.now - s.config.Budget.Arrival, asked
	}
	for range 20 {
		search(false)
	}

	hedged := 0
	for pausedAt := s.now; s.now < pausedAt+10*time.Second; {
		silent := s.now > pausedAt+silentAfter+50*ms
		took, asked := search(true)
		hedged += asked
		if took > 10*usual || silent && (asked > 0 || took > usual) {
			t.Fatalf("%v into the pause, a search took %v, and asked the paused node about %d shards", s.now-pausedAt, took, asked)
		}
	}
	if hedged == 0 {
		t.Error("no search asked the paused node first")
	}
}
