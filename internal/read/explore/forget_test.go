package explore

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/testing/known"
)

// expect checks how many batches have been shown, and the gaps since it was last called.
func (w *world) expect(shown int, gaps ...string) {
	w.t.Helper()
	if len(w.shown) != shown || !slices.Equal(slices.Compact(w.gaps), gaps) {
		w.t.Fatalf("%d batches and gaps %q, and want %d and %q", len(w.shown), w.gaps, shown, gaps)
	}
	w.gaps = nil
}

// divert stores a batch of shard 0 on shard 1, and lets the tail read it.
func (w *world) divert(b *line.Batch) {
	diverted := *b
	diverted.Diverted, diverted.Arrival = true, w.now.UnixNano()
	w.write(&diverted, w.shards[1][0])
	w.drain(1, w.shards[1][0])
}

func TestDivertedLinesAreShownWhateverCameBeforeTheTail(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.write(w.batch("fine", -2*time.Hour), a)
	w.now = w.now.Add(time.Minute)
	w.write(w.batch("fine", 0), a)
	w.drain(0, a)
	w.drain(1, w.shards[1][0])
	w.divert(w.batch("error", 0))
	w.divert(w.batch("error", time.Hour))
	w.expect(2)
}

// A batch is on its home and on a stand-in. The tail starts late on one of them, and announces a gap only for that shard.
func TestAJumpOnOneShardHidesNoLineOfAnother(t *testing.T) {
	for late := range line.ShardID(2) {
		w := newWorld(t)
		followed := 1 - late
		w.drain(followed, w.shards[followed][0])
		b := w.write(w.batch("error", 0), w.shards[0][:]...)
		diverted := *b
		diverted.Diverted = true
		w.write(&diverted, w.shards[1][:]...)
		w.drain(late, w.shards[late][0])
		w.drain(late, w.shards[late][1])
		w.expect(0)
		w.drain(followed, w.shards[followed][0])
		w.drain(late, w.shards[late][2])
		w.expect(1)
	}
}

func TestLateDivertedLinesAreToldFromRetries(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	w.drain(1, w.shards[1][0])
	var sent []*line.Batch
	for range 60 {
		w.now = w.now.Add(time.Second)
		sent = append(sent, w.write(w.batch("error", 0), a))
		w.pullAll(w.shards[0][:]...)
		w.drain(0, a)
	}
	w.divert(sent[10])
	w.divert(w.batch("error", 30*time.Second))
	w.expect(61)

	w.forgetSettled()
	w.divert(sent[20])
	w.expect(61, gapUnsure)
}

// The tail shows more batches than it can list, both on time and dated ahead.
func TestLinesDatedAheadAffectNoOthers(t *testing.T) {
	for _, ahead := range []time.Duration{20 * time.Second, 2 * time.Hour} {
		p, now := &progress{shards: make([]shardProgress, 2)}, int64(1.8e12)
		var pos line.Pos
		round := func(shard line.ShardID, times ...int64) (shown int, gap string) {
			m := &msg.Tailed{Settled: []msg.Cursor{{Incarnation: 1, Pos: pos - min(pos, 8*40)}}}
			for _, time := range times {
				pos++
				m.Batches = append(m.Batches, msg.TailedBatch{BatchRef: line.BatchRef{ID: line.BatchID{byte(pos), byte(pos >> 8)}}, Pos: pos, Time: time, Diverted: shard == 1})
			}
			m.Bookmarks = []msg.Cursor{{Incarnation: 1, Pos: pos}}
			m.Held = m.Bookmarks
			show, gap, _ := p.advance(shard, m, now, nil)
			p.trim(now)
			return len(show), gap
		}
		for range 300 {
			now += 1000
			round(0, slices.Repeat([]int64{now, now + ahead.Milliseconds()}, 20)...)
		}
		if listed := len(p.shards[0].shown); listed > pastBatches+aheadBatches+9*40 {
			t.Errorf("%d batches are listed", listed)
		}
		for range 60 {
			now += 1000
			if shown, gap := round(1, now-5000, now); shown != 2 || gap != "" {
				t.Fatalf("beside lines %v ahead, %d of 2 diverted batches were shown: %s", ahead, shown, gap)
			}
		}
	}
}

// The log that the tail read is lost, and its peers no longer remember it.
func TestATailRecoversFromALogThatNobodyRemembers(t *testing.T) {
	w := newWorld(t)
	a, b := w.shards[0][0], w.shards[0][1]
	w.drain(0, a)
	w.write(w.batch("error", -2*time.Hour), a, b)
	w.pass(a, b)
	b.history, b.cursors = nil, map[msg.Incarnation]line.Pos{}
	w.write(w.batch("error", 0), b)
	w.drain(0, b)
	w.expect(62)

	w.now = w.now.Add(time.Second)
	w.write(w.batch("error", 0), b)
	_, err := w.round(0, b, 1<<20, false)
	w.check(err)
	w.expect(63)
	w.write(w.batch("error", 30*time.Second), b) // It could be one that only a had.
	if _, err := w.round(0, b, 1<<20, false); !errors.Is(err, errStale) {
		t.Fatal(err)
	}
	w.now = w.now.Add(uncertainFor)
	w.drain(0, b)
	w.expect(63, gapUnsure)

	w.write(w.batch("error", 70*time.Second), b)
	_, err = w.round(0, b, 1<<20, false)
	w.check(err)
	w.expect(64)
}

// The tail shows a batch that only one replica has, and forgets it in a flood. round fails the test on a repeat.
func TestABatchWhoseOnlyCopyWasAwayIsNotRepeated(t *testing.T) {
	for _, name := range []string{"the replica returns", "the sender retries", "the retry is diverted"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b, c := w.shards[0][0], w.shards[0][1], w.shards[0][2]
			w.drain(0, a)
			w.drain(1, w.shards[1][0])
			w.pass(a, b, c)
			w.now = w.now.Add(10 * time.Second)
			w.drain(0, a)
			first := w.write(w.batch("error", 0), a)
			w.drain(0, a)
			w.forgetAll()
			w.away = map[*fakeReplica]bool{a: true}
			w.pass(b, c)
			w.write(w.batch("error", 100*time.Second), b) // As old as settled ones, which are not in doubt.
			w.drain(0, b)
			w.expect(122)
			switch name {
			case "the replica returns":
				w.pull(b, a)
			case "the sender retries":
				w.retry(first, b)
			default:
				w.divert(first)
			}
			w.drain(0, b)
			w.expect(122, gapUnsure)
		})
	}
}

func TestARebuiltReplicaShowsNothingFromBeforeTheTail(t *testing.T) {
	w := newWorld(t)
	a, rebuilt := w.shards[0][0], w.shards[0][1]
	w.write(w.batch("error", -2*time.Hour), a)
	for range rememberedBatches + 1 {
		w.now = w.now.Add(10 * time.Millisecond)
		_, _, err := a.Append(w.batch("fine", 0))
		w.check(err)
		_, err = a.Step()
		w.check(err)
	}
	w.drain(0, a)
	first, err := a.Snapshot()
	w.check(err)
	defer first.Release()
	old, err := first.Batches([]line.Pos{1})
	w.check(err)
	w.now = w.now.Add(time.Second)
	w.write(old[0], rebuilt)
	w.write(w.batch("error", time.Hour), rebuilt)
	w.drain(0, rebuilt)
	w.expect(1, gapUnsure)
}

func TestExpiryIsAGapOnAReplicaThatNeverHadTheLines(t *testing.T) {
	w := newWorld(t)
	a, rebuilt := w.shards[0][0], w.shards[0][1]
	w.drain(0, a)
	w.write(w.batch("error", 0), a)
	w.now = w.now.Add(time.Hour)
	rebuilt.Expire(w.now.Add(-time.Minute).UnixNano())
	w.write(w.batch("error", 0), rebuilt)
	w.drain(0, rebuilt)
	w.expect(1, gapAway)

	for range 10 { // An idle shard is not behind.
		w.now = w.now.Add(30 * time.Second)
		rebuilt.Expire(w.now.Add(-time.Minute).UnixNano())
		w.drain(0, rebuilt)
	}
	w.expect(1)
}

// round goes through a cursor, so each is a new connection, and it fails the test on a repeat.
func TestABatchThatIsSavedAgainIsNotRepeated(t *testing.T) {
	for _, name := range []string{"expired", "expired and forgotten", "restored", "restored and forgotten"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.shards[0][0], w.shards[0][1]
			w.drain(0, a)
			first := w.write(w.batch("error", 0), a)
			for range 3 {
				w.now = w.now.Add(10 * time.Second)
				a.passMilestone()
				w.drain(0, a)
			}
			var gaps []string
			switch name {
			case "expired and forgotten":
				w.forgetSettled()
				gaps = []string{gapResent}
				fallthrough
			case "expired":
				w.check(a.Flush())
				a.Expire(w.now.Add(-15 * time.Second).UnixNano())
				_, err := a.Step()
				w.check(err)
			case "restored and forgotten":
				w.forgetSettled()
				gaps = []string{gapUnsure}
				fallthrough
			default: // b is taken to hold all of a's log, as after a loss that it was refilled from.
				b.cursors[a.incarnation] = a.End()
				a, w.loss.Epoch, gaps = b, 7, append([]string{gapLoss}, gaps...)
				a.passMilestone()
			}
			w.retry(first, a)
			w.write(w.batch("error", 0), a)
			w.drain(0, a)
			w.expect(2, gaps...)
		})
	}
}

// The batch expires by its arrival, while its timestamp is still within the retention.
func TestABatchDatedAheadThatIsSavedAgainIsNotRepeated(t *testing.T) {
	for _, ahead := range []time.Duration{20 * time.Second, 2 * time.Hour} {
		w := newWorld(t)
		a := w.shards[0][0]
		w.drain(0, a)
		first := w.write(w.batch("error", -ahead), a)
		for range 3 {
			w.now = w.now.Add(10 * time.Second)
			a.passMilestone()
			w.drain(0, a)
		}
		w.forgetSettled()
		w.check(a.Flush())
		a.Expire(w.now.Add(-25 * time.Second).UnixNano())
		_, err := a.Step()
		w.check(err)
		w.retry(first, a)
		w.write(w.batch("error", 0), a)
		w.drain(0, a)
		w.expect(2, gapResent)
	}
}

// The batch is dated by a gateway that is behind, so it expires before the horizon has reached the tail's start.
func TestABatchThatArrivedBeforeItsTailBeganIsNotRepeated(t *testing.T) {
	const behind = 1800 * time.Millisecond
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	first := w.batch("error", behind)
	first.Arrival -= int64(behind)
	w.write(first, a)
	for range 3 {
		w.now = w.now.Add(10 * time.Second)
		a.passMilestone()
		w.drain(0, a)
	}
	w.forgetSettled()
	w.check(a.Flush())
	a.Expire(first.Arrival + int64(time.Second))
	_, err := a.Step()
	w.check(err)
	w.retry(first, a)
	w.drain(0, a)
	w.expect(1, gapResent)
}

func TestATailThatIsYoungerThanTheRetentionShowsOldLines(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	a.Expire(w.now.Add(-24 * time.Hour).UnixNano())
	w.drain(0, a)
	first := w.write(w.batch("error", 48*time.Hour), a)
	for range 3 {
		w.now = w.now.Add(10 * time.Second)
		a.passMilestone()
		w.drain(0, a)
	}
	w.forgetSettled()
	w.write(w.batch("error", time.Duration(w.now.UnixNano()-first.MinTime)), a)
	w.drain(0, a)
	w.expect(2)
}

func TestACursorOfTheFirstVersionIsRead(t *testing.T) {
	p, err := parseCursor("AdvM5E0DA9vv1aoWAruon-sPAOn7yVIAAAHE0-fRrq50nu_X5N1o0tPWuQ8AA6ruy4wbAtrXl8kFALDojrAMAAABuJzJ8aH0Vgjqv5n5CQAD_K_5jBgCwajodQC4853HCgAAAYPf976vnDkG-dv1sgoAWsbuQw", "*")
	if err != nil || len(p.shards) != 3 || len(p.shards[0].bookmarks) == 0 {
		t.Fatalf("%+v, %v", p, err)
	}
}

func TestDivertedLinesAreShownThoughTheirHomeCatchesUpFirst(t *testing.T) {
	w := newWorld(t)
	a, standIn := w.shards[0][0], w.shards[1][0]
	w.drain(0, a)
	w.drain(1, standIn)
	for i := range pastBatches + 100 {
		w.now = w.now.Add(10 * time.Millisecond)
		b := w.batch("error", 0)
		if b.Diverted = i == 10; b.Diverted {
			w.write(b, standIn)
		} else {
			w.write(b, a)
		}
	}
	a.passMilestone()
	w.now = w.now.Add(10 * time.Second)
	w.drain(0, a)
	w.drain(1, standIn)
	w.expect(pastBatches + 100)
	if listed := len(w.progress.shards[0].shown); listed != pastBatches+1 {
		t.Errorf("once every shard has caught up, %d batches are listed", listed)
	}
}

func TestABusyTailShowsLateDivertedLines(t *testing.T) {
	w := newWorld(t)
	w.drain(0, w.shards[0][0])
	w.drain(1, w.shards[1][0])
	w.pass(w.shards[0][:]...)
	w.away = map[*fakeReplica]bool{w.shards[0][0]: true, w.shards[0][1]: true}
	w.divert(w.batch("error", 30*time.Second))
	w.expect(61)
}

func TestABusyTailShowsLateLinesAfterALoss(t *testing.T) { showsLateLinesAfterALoss(t, true) }

func TestAResumedBusyTailShowsLateLinesAfterALoss(t *testing.T) {
	known.Bug(t, "bug-busy-tail-skips-late-lines.md", func(t *testing.T) { showsLateLinesAfterALoss(t, false) })
}

func showsLateLinesAfterALoss(t *testing.T, connected bool) {
	w := newWorld(t)
	w.connected = connected
	a := w.shards[0][0]
	w.drain(0, a)
	w.pass(w.shards[0][:]...)
	w.loss.Epoch = 7
	w.drain(0, a)
	w.expect(60, gapLoss)
	w.write(w.batch("error", 30*time.Second), a)
	w.drain(0, a)
	w.expect(61)
}

func TestThePresentPassesBetweenTwoWrongClocks(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	w.drain(1, w.shards[1][0])
	soon := w.write(w.batch("error", -30*time.Second), a)
	w.write(w.batch("error", -time.Hour), a)
	a.passMilestone()
	w.now = w.now.Add(10 * time.Second)
	w.drain(0, a)
	w.forgetSettled()
	w.now = w.now.Add(time.Minute)
	w.divert(w.batch("error", 0))
	w.expect(3)
	w.divert(soon)
	w.expect(3, gapUnsure)
}

// besideASteadyClock follows one sender of 150 batches a second, whose clock is ahead, until
// the present is well into its timestamps. Then lines on time are diverted, and so is a retry.
func besideASteadyClock(t *testing.T, ahead time.Duration, homeAnswers, connected bool) {
	besideASteadyClockAfter(t, ahead, homeAnswers, connected, func(p *progress) *progress { return p })
}

// besideASteadyClockAfter does something to the tail, once it has shown that sender's batches.
func besideASteadyClockAfter(t *testing.T, ahead time.Duration, homeAnswers, connected bool, change func(*progress) *progress) {
	p, now := &progress{shards: make([]shardProgress, 2), connection: 1}, int64(1.8e12)
	const perSecond = 150
	var pos line.Pos
	var sent []msg.TailedBatch
	for range 2 * ahead / time.Second {
		now += 1000
		m := &msg.Tailed{Settled: []msg.Cursor{{Incarnation: 1, Pos: pos - min(pos, 8*perSecond)}}}
		for i := range int64(perSecond) {
			pos++
			m.Batches = append(m.Batches, msg.TailedBatch{BatchRef: line.BatchRef{ID: line.BatchID{byte(pos), byte(pos >> 8)}}, Pos: pos, Time: now + ahead.Milliseconds() - i})
		}
		m.Bookmarks = []msg.Cursor{{Incarnation: 1, Pos: pos}}
		m.Held, sent = m.Bookmarks, append(sent, m.Batches...)
		p.advance(0, m, now, nil)
		p.trim(now)
		if listed := len(p.shards[0].shown); listed > rememberedBatches {
			t.Fatalf("%d batches are listed", listed)
		}
	}
	p = change(p)
	home := func(_ line.ShardID, m *msg.FindPassed) msg.Reply {
		if !homeAnswers {
			return nil
		}
		reply := new(msg.FoundPassed)
		for i, b := range m.Batches {
			if b.ID[2] != 0 { // It is not among those sent.
				reply.Absent = append(reply.Absent, i)
			}
		}
		return reply
	}
	divert := func(batches ...msg.TailedBatch) (shown int, gap string) {
		for i := range batches {
			batches[i].Diverted, batches[i].Arrival = true, now
		}
		if !connected {
			p, _ = parseCursor(p.cursor("q"), "q")
		}
		m := &msg.Tailed{Bookmarks: []msg.Cursor{{Incarnation: 2, Pos: 1}}, Batches: batches}
		show, gap, _ := p.advance(1, m, now, inquire(p, shardReply{1, m}, home))
		return len(show), gap
	}
	if shown, _ := divert(sent...); shown != 0 {
		t.Fatalf("%d retries were repeated", shown)
	}
	if shown, gap := divert(msg.TailedBatch{BatchRef: line.BatchRef{ID: line.BatchID{2: 1}}, Time: now}); shown != 1 || gap != "" {
		t.Fatalf("%d of 1 batch on time was shown: %s", shown, gap)
	}
}

func TestASteadyClockThatIsALittleAheadAffectsNoOthers(t *testing.T) {
	besideASteadyClock(t, 40*time.Second, false, false)
}

func TestASteadyClockThatIsFarAheadAffectsNoOthers(t *testing.T) {
	besideASteadyClock(t, 2*time.Minute, true, false)
}

func TestASteadyClockThatIsFarAheadAffectsNoOthersOfAShardThatIsAllAway(t *testing.T) {
	besideASteadyClock(t, 2*time.Minute, false, true)
}

func TestAResumedTailShowsLinesOnTimeBesideAWrongClockAndAMissingShard(t *testing.T) {
	known.Bug(t, "bug-tail-skips-beside-wrong-clock.md", func(t *testing.T) { besideASteadyClock(t, 2*time.Minute, false, false) })
}

func TestDivertedLinesDatedAheadAffectNoLaterOnes(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	w.drain(1, w.shards[1][0])
	first := w.batch("error", -50*time.Second)
	w.divert(first)
	w.divert(w.batch("error", -70*time.Second))
	w.forgetAll()
	w.now = w.now.Add(time.Minute)
	w.write(w.batch("error", 0), a)
	w.drain(0, a)
	w.divert(w.batch("error", 0))
	w.expect(4)

	w.retry(first, a)
	w.drain(0, a)
	w.expect(4, gapUnsure)
}

// The tail's replica dies before its peers have pulled its last batches, so those never settle. Then comes a flood.
func TestAFloodAfterADeathLeavesNoLastingDoubt(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.shards[0][0], w.shards[0][1], w.shards[0][2]
	w.drain(0, a)
	w.write(w.batch("error", time.Hour), a, b)
	alone := w.write(w.batch("error", 3*time.Hour), a)
	w.drain(0, a)
	for range rememberedBatches + 100 {
		w.write(w.batch("error", 0), b)
	}
	w.drain(0, b)
	w.pullAll(b, c)
	w.now = w.now.Add(time.Minute)
	w.drain(0, b)
	w.expect(rememberedBatches + 102)

	w.write(w.batch("error", 2*time.Hour), b)
	w.retry(alone, b)
	w.drain(0, b)
	w.expect(rememberedBatches + 103)
}

// The flood has just filled the list from the log that dies, and a peer has all but its last batch.
func TestADeathInAFloodLeavesNoLastingDoubt(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.shards[0][0], w.shards[0][1], w.shards[0][2]
	w.drain(0, a)
	for range strandedBatches {
		w.write(w.batch("error", 0), a, b)
	}
	w.pullAll(a, b, c)
	w.write(w.batch("error", time.Hour), a, b)
	alone := w.write(w.batch("error", 3*time.Hour), a)
	w.drain(0, a)
	for range rememberedBatches {
		w.write(w.batch("error", 0), b)
	}
	w.drain(0, b)
	w.pullAll(b, c)
	w.now = w.now.Add(time.Minute)
	w.drain(0, b)

	w.write(w.batch("error", 2*time.Hour), b)
	w.retry(alone, b)
	w.drain(0, b)
	w.expect(strandedBatches + rememberedBatches + 3)
}

func TestABatchFromBeforeTheTailIsShownIfItExpiresAndIsSavedAgain(t *testing.T) {
	w := newWorld(t)
	a, b := w.shards[0][0], w.shards[0][1]
	a.Expire(w.now.Add(-time.Minute).UnixNano())
	b.Expire(w.now.Add(-time.Minute).UnixNano())
	first := w.write(w.batch("error", 0), a, b)
	w.now = w.now.Add(5 * time.Second)
	w.drain(0, a)
	w.drain(0, b)
	w.expect(0)
	w.check(b.Flush())
	b.Expire(w.now.Add(-time.Second).UnixNano())
	_, err := b.Step()
	w.check(err)
	w.now = w.now.Add(time.Second)
	w.retry(first, b)
	w.drain(0, b)
	w.expect(1)
	w.drain(0, a)
	w.expect(1)
}

// The replica's record is that of an earlier release, and does not say where its last repair ended.
func TestLateLinesAreShownAfterARestart(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.write(w.batch("fine", 0), a)
	w.check(a.Flush())
	w.now = w.now.Add(time.Minute)
	w.drain(0, a)
	w.pass(w.shards[0][:]...)
	w.write(w.batch("error", 30*time.Second), a)
	a.floor = a.End()
	w.drain(0, a)
	w.expect(61)
}
