package explore

import (
	"errors"
	"flag"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/race"
)

var (
	firstSeed = flag.Uint64("first", 0, "the first seed of TestEachBatchIsShownOrAnnounced")
	seeds     = race.TrialsFlag[uint64]("seeds", 4, "how many seeds it runs")
)

// In each case a diverted batch was shown and forgotten. round fails the test if its retry is shown.
func TestAnInquiryRepeatsNothing(t *testing.T) {
	for _, name := range []string{"away", "only a stale replica is left", "lost", "expired", "met on another replica"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			home, standIn := w.shards[0][0], w.shards[1]
			w.drain(0, home)
			w.drain(1, standIn[0])
			w.now = w.now.Add(time.Second)
			first := w.batch("error", 0)
			w.divert(first)
			w.forgetAll()
			w.now = w.now.Add(time.Minute)
			switch name {
			case "away":
				w.away = map[*fakeReplica]bool{standIn[0]: true, standIn[1]: true, standIn[2]: true}
			case "only a stale replica is left":
				w.away = map[*fakeReplica]bool{standIn[0]: true}
			case "lost": // The tail has yet to hear of it from the stand-in.
				standIn[1].cursors[standIn[0].incarnation] = standIn[0].End()
				standIn[1].passMilestone()
				w.away = map[*fakeReplica]bool{standIn[0]: true}
				w.loss.Epoch, w.progress.shards[0].lossEpoch = 7, 7
			case "expired": // The home has yet to hear of that horizon.
				w.check(standIn[0].Flush())
				standIn[0].Expire(w.now.Add(-time.Second).UnixNano())
				_, err := standIn[0].Step()
				w.check(err)
			default:
				w.pull(standIn[1], standIn[0])
				w.drain(1, standIn[1])
			}
			w.retry(first, home)
			w.drain(0, home)
			w.expect(1, gapUnsure)
		})
	}
}

// Only the log that the tail had read knows exactly where its prefix ends.
func TestAnInquiryJustAfterAChangeOfReplicas(t *testing.T) {
	for firstAsked := range 3 {
		w := newWorld(t)
		a, b := w.shards[1][0], w.shards[1][1]
		w.drain(0, w.shards[0][0])
		w.drain(1, a)
		w.divert(w.batch("error", 0))
		w.forgetAll()
		next := w.batch("error", 0)
		next.Diverted, w.sent = true, firstAsked
		w.write(next, w.shards[1][:]...)
		w.pullAll(w.shards[1][:]...)
		w.drain(1, b)
		w.expect(2, gapUnsure) // for the first batch, which b also has past its bookmark
	}
}

// A undecided batch comes to shard 1 after a second. Its home answers no inquiry for a while.
func TestATailWaitsALittleForAnInquiry(t *testing.T) {
	for silence, want := range map[time.Duration]string{0: "undecided", 2 * time.Second: "undecided", time.Hour: gapUnsure} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Second - fanout.Now())
			comesAt, bookmarks := time.Now().Add(time.Second), []msg.Cursor{{Incarnation: 1}}
			node := &fakeNode{shards: 2, answer: func(m msg.Request) msg.Reply {
				tail, ok := m.(*msg.Tail)
				switch {
				case !ok && time.Since(comesAt) < silence:
					return nil
				case !ok:
					return &msg.FoundPassed{Absent: []int{0}}
				case tail.Shard == 0 || tail.Bookmarks[0].Pos > 0 || time.Now().Before(comesAt):
					return &msg.Tailed{Bookmarks: []msg.Cursor{tail.Bookmarks[0]}, Held: bookmarks}
				}
				b := msg.TailedBatch{Pos: 1, Time: 5, Diverted: true, Times: []int64{5}, Lines: []byte("undecided\n")}
				return &msg.Tailed{Bookmarks: []msg.Cursor{{Incarnation: 1, Pos: 1}}, Batches: []msg.TailedBatch{b}}
			}}
			p := &progress{shards: []shardProgress{{bookmarks: bookmarks, forgotten: []msg.Forgotten{{In: bookmarks[0], Last: 9}}}, {bookmarks: bookmarks}}}
			w := node.tail(t, "q=*&timeout=10s&cursor="+p.cursor("*"))
			body := w.Body.String()
			if strings.Count(body, "undecided")+strings.Count(body, `"gaps"`) != 1 || !strings.Contains(body, want) || w.longest > time.Second {
				t.Errorf("with the home silent for %v, the tail was quiet for %v: %s", silence, w.longest, body)
			}
		})
	}
}

// Shard 0 is silent. A undecided batch on shard 1 is too large for a connection's first round.
func TestAShortTailGetsPastALargeDoubtfulBatch(t *testing.T) {
	for _, timeout := range []string{"3s", "5s"} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Second - fanout.Now())
			bookmarks := []msg.Cursor{{Incarnation: 1}}
			node := &fakeNode{shards: 2, answer: func(m msg.Request) msg.Reply {
				tail, ok := m.(*msg.Tail)
				switch {
				case !ok || tail.Shard == 0:
					return nil
				case tail.Bookmarks[0].Pos > 0:
					return &msg.Tailed{Bookmarks: []msg.Cursor{tail.Bookmarks[0]}, Held: bookmarks}
				case tail.Bytes < pollBytes:
					return &msg.Tailed{Bookmarks: bookmarks, More: true, NextBytes: pollBytes}
				}
				b := msg.TailedBatch{Pos: 1, Time: 5, Diverted: true, Times: []int64{5}, Lines: []byte("undecided\n")}
				return &msg.Tailed{Bookmarks: []msg.Cursor{{Incarnation: 1, Pos: 1}}, Batches: []msg.TailedBatch{b}}
			}}
			p := &progress{shards: []shardProgress{{bookmarks: bookmarks, forgotten: []msg.Forgotten{{In: bookmarks[0], Last: 9}}}, {bookmarks: bookmarks}}}
			if body := node.tail(t, "q=*&timeout="+timeout+"&cursor="+p.cursor("*")).Body.String(); !strings.Contains(body, gapUnsure) {
				t.Errorf("in %s the tail did not move on: %s", timeout, body)
			}
		})
	}
}

// Batches are late, dated ahead, diverted and sent again, the tail forgets them early, and costly matches cut its rounds short.
// A batch that is not shown must have been passed in a round with a gap. While replicas keep in touch and nothing is sent twice, there is none.
func TestEachBatchIsShownOrAnnounced(t *testing.T) {
	t.Parallel()
	eachBatchIsShownOrAnnounced(t, func(*world, int) {})
}

func TestEachBatchIsShownOrAnnouncedOverLongConnectionsAndALoss(t *testing.T) {
	t.Parallel()
	eachBatchIsShownOrAnnounced(t, func(w *world, step int) {
		w.connected = step%70 != 69
		if step == 100 && w.away != nil {
			w.loss.Epoch++
		}
	})
}

func eachBatchIsShownOrAnnounced(t *testing.T, before func(w *world, step int)) {
	for seed := *firstSeed; seed < *firstSeed+seeds(); seed++ {
		rng, w, calm := rand.New(rand.NewPCG(seed, 1)), newWorld(t), seed%2 == 0
		w.query, w.tick = costlyQuery, time.Duration(rng.IntN(3))*20*time.Millisecond
		w.drain(0, w.shards[0][0])
		w.drain(1, w.shards[1][0])
		var sent []*line.Batch
		announced := map[line.BatchID]bool{}
		round := func(shard line.ShardID, r *fakeReplica, credit int, lastResort bool) (more bool) {
			gaps := len(w.gaps)
			more, err := w.round(shard, r, credit, lastResort)
			if err != nil && (calm || !errors.Is(err, errStale)) {
				t.Fatalf("seed %d: %v", seed, err)
			}
			for i := 0; i < len(sent) && len(w.gaps) > gaps; i++ {
				pos, _ := r.Find(sent[i].BatchRef)
				announced[sent[i].ID] = announced[sent[i].ID] || pos != 0 && pos <= w.last.Bookmarks[0].Pos
			}
			return more
		}
		send := func(b line.Batch) {
			shard := b.Home
			if b.Arrival, b.Diverted = w.now.UnixNano(), rng.IntN(3) == 0; b.Diverted {
				shard = 1 - shard
			}
			w.write(&b, w.shards[shard][rng.IntN(3)], w.shards[shard][rng.IntN(3)])
		}
		for step := range 200 {
			before(w, step)
			w.now = w.now.Add(time.Duration(rng.IntN(600)) * time.Millisecond)
			if calm || rng.IntN(15) == 0 {
				w.pullAll(w.shards[0][:]...)
				w.pullAll(w.shards[1][:]...)
			}
			b := w.batch(prose(seed, rng.IntN(30)/29*8000)+" error", time.Duration(rng.IntN(3)-1)*time.Duration(rng.IntN(60))*time.Second)
			b.Home = line.ShardID(rng.IntN(2))
			sent = append(sent, b)
			send(*b)
			if !calm && rng.IntN(3) == 0 {
				send(*sent[rng.IntN(len(sent))])
			}
			if !calm {
				w.away = map[*fakeReplica]bool{w.shards[rng.IntN(2)][rng.IntN(3)]: true, w.shards[rng.IntN(2)][rng.IntN(3)]: true}
			}
			for shard := range line.ShardID(2) {
				if calm { // Only this tail forgets batches that are not settled, which a change of replicas would put in doubt.
					for round(shard, w.shards[shard][0], 1<<20, false) {
					}
				} else {
					round(shard, w.shards[shard][rng.IntN(3)], rng.IntN(10_000), rng.IntN(4) == 0)
				}
			}
			if step%20 == 0 {
				w.forgetAll()
			}
			w.forgetSettled()
		}
		for shard := range line.ShardID(2) {
			w.pullAll(w.shards[shard][:]...)
			for round(shard, w.shards[shard][0], 1<<20, true) {
			}
		}
		for i, b := range sent {
			if !w.shown[b.ID] && (calm || !announced[b.ID]) {
				t.Fatalf("seed %d: batch %d was not shown, with the gaps %q", seed, i, w.gaps)
			}
		}
	}
}
