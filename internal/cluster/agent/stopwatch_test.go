package agent

import (
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/shardmap"
)

func TestAStopwatchCountsOnlyTimeThatPassed(t *testing.T) {
	const start, hour = 1000 * time.Hour, time.Hour
	m := &shardmap.Map{Present: int64(start), RetentionClock: shardmap.RetentionClock{Counted: int64(start)}}
	var s stopwatch
	for _, step := range []struct {
		what             string
		now, clock, want time.Duration
	}{
		{"the member has started, a day after its map was made", hour, start + 24*hour, start},
		{"an hour has passed", 2 * hour, start + 25*hour, start + hour},
		{"its clock has jumped ahead", 3 * hour, start + 500*hour, start + 2*hour},
		{"its clock has gone back, so that lines arrive at the map's present", 4 * hour, start - 500*hour, start},
		{"its clock has been put right", 5 * hour, start + 28*hour, start + hour},
	} {
		if got := time.Duration(s.read(m, step.now, int64(step.clock))); got != step.want {
			t.Errorf("%s: counted %v, want %v", step.what, got-start, step.want-start)
		}
	}
}
