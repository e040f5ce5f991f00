package store

import (
	"testing"
	"time"
)

// finishBesideSearches returns when some work ends, if searches take all the time that it offers them.
func finishBesideSearches(p *patience, now time.Time, work time.Duration) time.Time {
	for ; work > 0; work -= time.Millisecond {
		now = now.Add(time.Millisecond + p.nextWait(now))
	}
	return now
}

func TestPatienceDelaysABacklogOnlyOnce(t *testing.T) {
	const merges, work = 10, 3 * time.Second
	start := time.Now()
	patient, impatient := &patience{lasts: mergePatience}, new(patience)
	end, usualEnd := start, start
	for merge := range merges {
		end, usualEnd = finishBesideSearches(patient, end, work), finishBesideSearches(impatient, usualEnd, work)
		if delay := end.Sub(usualEnd); delay < mergePatience/2 || delay > mergePatience {
			t.Fatalf("merge %d ended %v late, want nearly %v", merge, delay, mergePatience)
		}
	}
	rested := end.Add(recentFor)
	if took := finishBesideSearches(patient, rested, work).Sub(rested); took < mergePatience {
		t.Errorf("after a rest, a merge gave way for only %v", took)
	}
}
