package explore

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
)

func (w *world) rewindBy(d time.Duration) {
	w.rewind, w.progress.began = d, w.now.Add(-d).UnixMilli()
}

// Writes reach replicas in any order and have any dates, and any replica may answer any round.
func TestARewoundTailShowsAllThatCameSince(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		rng, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t)
		replicas := w.shards[0][:]
		const seconds, rewound = 30, 4
		came := map[line.BatchID]int{}
		for second := range seconds {
			for range 3 {
				b, absent := w.batch("error", time.Duration(rng.IntN(3)-1)*time.Hour), rng.IntN(3)
				w.write(b, replicas[(absent+1)%3], replicas[(absent+2)%3])
				came[b.ID] = second
			}
			w.pullAll(replicas...)
			w.now = w.now.Add(time.Second)
		}
		w.rewindBy(rewound * time.Second)
		for more := true; more; {
			var err error
			if more, err = w.round(0, replicas[rng.IntN(3)], 300, false); errors.Is(err, errStale) {
				more = true
			} else {
				w.check(err)
			}
		}
		for id, second := range came {
			if since, long := second > seconds-rewound, second < seconds-rewound-2; since && !w.shown[id] || long && w.shown[id] {
				t.Errorf("seed %d: a batch of second %d: shown = %v", seed, second, w.shown[id])
			}
		}
		if len(w.gaps) > 0 {
			t.Errorf("seed %d: gaps %q", seed, w.gaps)
		}
	}
}

func TestRewindingPastAReplicasMilestones(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	young, old := w.shards[0][0], w.shards[1][0]
	w.write(w.batch("error", 0), old)
	w.now = w.now.Add(time.Hour)
	b := w.write(w.batch("error", 0), young)
	w.rewindBy(time.Second)
	if w.drain(0, young); !w.shown[b.ID] {
		t.Error("a young log was not read from its start")
	}
	if _, err := w.round(1, old, 1<<20, false); !errors.Is(err, errStale) {
		t.Errorf("a replica that cannot rewind did not leave that to another: %v", err)
	}
	if w.drain(1, old); !w.last.Jumped {
		t.Error("as a last resort it did not say that it jumped")
	}
}
