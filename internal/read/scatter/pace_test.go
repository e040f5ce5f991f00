package scatter

import (
	"testing"
	"time"
)

func TestAStreamIsPacedByItsLaterRounds(t *testing.T) {
	const shards, cold, warm = 600, 200 * time.Millisecond, 5 * time.Millisecond
	p := roundTimes{begun: shards}
	for range shards {
		p.observe(cold, true)
	}
	for range shards {
		p.observe(warm, false)
	}
	if delay := p.delay(); delay < cold {
		t.Errorf("a search of two rounds is hedged after %v", delay)
	}
	for range shards {
		p.observe(warm, false)
	}
	if delay := p.delay(); delay < 2*warm || delay > 4*warm {
		t.Errorf("a stream is hedged after %v", delay)
	}
}
