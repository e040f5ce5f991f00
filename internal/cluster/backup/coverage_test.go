package backup

import (
	"log"
	"strings"
	"testing"
	"time"
)

func TestALaterBackupFillsAGapOnlyIfItsLinesHadNotExpired(t *testing.T) {
	day := func(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }
	taken := func(since, started time.Time, horizon int64) *Manifest {
		return &Manifest{Shards: 1, Files: []ShardFile{{}}, Since: since, Started: started, Horizon: horizon, dir: t.TempDir()}
	}
	for _, since := range []time.Time{{}, day(1)} {
		// The first two leave out the lines from day 3 to day 5.
		for horizon, want := range map[int][2]int{2: {0, 0}, 4: {0, 1}, 6: {1, 0}, 12: {1, 1}} {
			c := Cover([]*Manifest{taken(time.Time{}, day(3), 0), taken(day(5), day(10), 0), taken(since, day(20), day(horizon).UnixNano())})
			if got := [2]int{len(c.Gaps), len(c.Notes)}; got != want {
				t.Errorf("with a last backup since %v, and its horizon on day %d: %q", since, horizon, c)
			}
		}
	}
}

func TestALossThatABackupHearsOfAtAnyTimeIsTold(t *testing.T) {
	var said strings.Builder
	p := &progress{Manifest: Manifest{Shards: 1, Files: []ShardFile{{}}}}
	for _, info := range []clusterInfo{{}, {InDoubt: []string{"0"}}, {}} {
		p.note(info, log.New(&said, "", 0))
	}
	if notes := Cover([]*Manifest{&p.Manifest}).Notes; len(notes) != 1 || !strings.Contains(notes[0], "may lack saved lines") || said.Len() == 0 {
		t.Errorf("the backup says %q, and a restore %q", said.String(), notes)
	}
}
