package explore

import (
	"fmt"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
)

// strayWorld has grown from one shard to two, which shard 0 does not learn for a minute.
func strayWorld(t *testing.T) *world {
	w := newWorld(t)
	m := &shardmap.Map{Shards: []shardmap.Shard{shardmap.NewShard(0, nil)}}
	m.BeginGrowth([]shardmap.Shard{shardmap.NewShard(1, nil)})
	m.SearchNewShards()
	m.FenceOldShards(w.now.Add(-time.Hour).UnixNano())
	m.OpenNewShards(nil)
	w.strays = shardmap.Strays{Until: w.now.Add(time.Minute).UnixNano(), Growths: m.Growths}
	w.drain(0, w.shards[0][0])
	w.drain(1, w.shards[1][0])
	return w
}

// movedBatch makes a batch to which the growth gives the home 1.
func (w *world) movedBatch(age time.Duration) *line.Batch {
	for {
		b := w.batch("error", age)
		if shardmap.Home(b.ID, 2) == 1 {
			return b
		}
	}
}

func (w *world) save(b line.Batch, home line.ShardID, diverted bool) {
	shard := home
	if diverted {
		shard = 1 - home
	}
	b.Home, b.Diverted, b.Arrival = home, diverted, w.now.UnixNano()
	w.write(&b, w.shards[shard][0])
	w.drain(shard, w.shards[shard][0])
}

// round fails the test if a batch is shown twice.
func TestABatchWithTwoHomesIsShownOnce(t *testing.T) {
	for firstHome := range line.ShardID(2) {
		for form := range 8 {
			forgotten, diverted, age := form&1 != 0, form&2 != 0, time.Duration(form/4)*-time.Hour
			t.Run(fmt.Sprintf("first at %d, forgotten %t, diverted %t, %v old", firstHome, forgotten, diverted, age), func(t *testing.T) {
				w := strayWorld(t)
				b, beside := w.movedBatch(age), w.movedBatch(age)
				w.save(*b, firstHome, diverted)
				var gaps []string
				if forgotten {
					w.forgetAll()
					gaps = []string{gapUnsure}
				}
				if firstHome == 0 {
					w.now = w.now.Add(2 * time.Minute)
				}
				w.save(*beside, 1-firstHome, diverted)
				w.expect(2)
				w.save(*b, 1-firstHome, diverted)
				w.expect(2, gaps...)
			})
		}
	}
}

func TestStraysPutNoLaterBatchInDoubt(t *testing.T) {
	w := strayWorld(t)
	w.now = w.now.Add(time.Hour)
	w.save(*w.batch("error", 0), 0, false)
	w.forgetAll()
	w.away = map[*fakeReplica]bool{w.shards[0][0]: true, w.shards[0][1]: true, w.shards[0][2]: true}
	w.save(*w.movedBatch(0), 1, false)
	w.expect(2)
}

func TestABatchThatExpiredBeforeAGrowthIsNotRepeated(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		w := newWorld(t)
		w.drain(0, w.shards[0][0])
		w.drain(1, w.shards[1][0])
		b := w.movedBatch(-2 * time.Hour)
		w.save(*b, 0, false)
		var gaps []string
		if forgotten {
			w.forgetAll()
			gaps = []string{gapResent}
		}
		for range 3 {
			w.now = w.now.Add(10 * time.Second)
			w.drain(0, w.shards[0][0])
			w.drain(1, w.shards[1][0])
		}
		w.shards[1][0].Expire(w.now.Add(-25 * time.Second).UnixNano())
		m := &shardmap.Map{Shards: []shardmap.Shard{shardmap.NewShard(0, nil)}}
		m.BeginGrowth([]shardmap.Shard{shardmap.NewShard(1, nil)})
		m.SearchNewShards()
		m.FenceOldShards(w.now.UnixNano())
		m.OpenNewShards(nil)
		w.strays = m.StraysToTail()

		w.save(*w.movedBatch(0), 1, false)
		w.expect(2)
		w.save(*b, 1, false)
		w.expect(2, gaps...)
	}
}
