package explore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/rpc/msg"
	"github.com/shardlight/shardlight/internal/storage/segment"
	"github.com/shardlight/shardlight/internal/storage/store"
	"github.com/shardlight/shardlight/internal/storage/vfs"
	"github.com/shardlight/shardlight/internal/testing/short"
)

// fakeReplica is a real store, with a cursor into each peer's log.
type fakeReplica struct {
	*store.Store
	incarnation msg.Incarnation
	cursors     map[msg.Incarnation]line.Pos
	now         *time.Time
	history     []fakeMilestone
	floor       line.Pos // where the log ended at its last start
}

type fakeMilestone struct {
	at   time.Time
	held []msg.Cursor // the replica's own end first
}

func (r *fakeReplica) passMilestone() {
	held := []msg.Cursor{{Incarnation: r.incarnation, Pos: r.End()}}
	for incarnation, pos := range r.cursors {
		held = append(held, msg.Cursor{Incarnation: incarnation, Pos: pos})
	}
	r.history = append(r.history, fakeMilestone{*r.now, held})
}

func (r *fakeReplica) Holding(c msg.Cursor) (line.Pos, bool) {
	if c.Incarnation == r.incarnation {
		return max(c.Pos, r.floor), true
	}
	for _, m := range r.history {
		if c.Within(m.held) {
			return m.held[0].Pos, true
		}
	}
	return 0, false
}

func (r *fakeReplica) Held(age time.Duration) (held []msg.Cursor) {
	for _, m := range r.history {
		if r.now.Sub(m.at) >= age {
			held = m.held
		}
	}
	return held
}

func (r *fakeReplica) Incarnation() msg.Incarnation { return r.incarnation }

func (r *fakeReplica) Resume(c msg.Cursor) line.Pos {
	if c.Incarnation == r.incarnation {
		return c.Pos
	}
	return 0
}

// world is two shards of three replicas, and one tail of the lines with "error".
type world struct {
	t        *testing.T
	shards   [2][3]*fakeReplica
	now      time.Time
	sent     int
	progress *progress
	// connected keeps one connection. Otherwise each round resumes from a cursor.
	connected bool
	removals  []int64
	shown     map[line.BatchID]bool
	gaps      []string

	query  string
	rewind time.Duration
	parked parkedMatches
	// The nodes' clock moves by tick at each reading, and steps counts the readings of the last round.
	tick   time.Duration
	steps  int
	last   *msg.Tailed
	loss   msg.Loss
	strays shardmap.Strays
	// away has the replicas that answer no inquiry.
	away map[*fakeReplica]bool
	// pollBookmarks are those of a poller, and polled counts the batches for which its replies could stand in.
	pollBookmarks [2][]msg.Cursor
	polled        int
	// takeLines, if set, replaces the check that each batch shows once, with one line.
	takeLines func([]byte)
}

func neverPause() error { return nil }

func run(job *tailJob) (*msg.Tailed, error) {
	defer job.Close()
	for {
		reply, err := job.Step()
		if err != nil {
			return nil, err
		}
		if reply != nil {
			return reply.(*msg.Tailed), nil
		}
	}
}

const worldQuery = "error"

func (w *world) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, now: time.Unix(1_800_000_000, 0), progress: &progress{shards: make([]shardProgress, 2)}, shown: map[line.BatchID]bool{}}
	w.query = worldQuery
	t.Cleanup(func() {
		for len(w.parked.matches) > 0 {
			w.parked.take(w.parked.matches[0].key).stop()
		}
	})
	host := store.NewShared(store.SharedConfig{FS: vfs.NewMem(), Manual: true, SealLines: 64})
	for i := range 6 {
		s, err := host.Open(fmt.Sprint("/", i), nil)
		w.check(err)
		w.shards[i/3][i%3] = &fakeReplica{s, msg.Incarnation(i + 1), map[msg.Incarnation]line.Pos{}, &w.now, nil, 0}
	}
	return w
}

// batch makes a batch whose lines were written age ago.
func (w *world) batch(message string, age time.Duration) *line.Batch {
	w.sent++
	at := w.now.Add(-age).UnixNano()
	b := &line.Batch{
		BatchRef: line.BatchRef{MinTime: at}, MaxTime: at, Lines: 2, Arrival: w.now.UnixNano(),
		Payload: segment.EncodeBatch([]line.Record{{Time: at, Message: message}, {Time: at, Message: "other"}}),
	}
	binary.BigEndian.PutUint64(b.ID[:], uint64(w.sent))
	return b
}

func (w *world) write(b *line.Batch, replicas ...*fakeReplica) *line.Batch {
	for _, r := range replicas {
		_, _, err := r.Append(b)
		w.check(err)
		_, err = r.Step()
		w.check(err)
	}
	return b
}

// retry sends a batch again. It comes too late for any copy that the log has to stand.
func (w *world) retry(b *line.Batch, r *fakeReplica) {
	again := *b
	again.Arrival, again.Diverted = w.now.UnixNano(), false
	w.write(&again, r)
}

func (w *world) pull(to, from *fakeReplica) {
	entries, upTo, err := from.Refs(to.cursors[from.incarnation], 1<<20)
	w.check(err)
	for _, e := range entries {
		if held, _ := to.Lookup(e.BatchRef); held.Pos == 0 || held.Arrival < e.Arrival {
			batches, err := from.Read([]line.BatchRef{e.BatchRef}, 1)
			w.check(err)
			w.write(batches[0], to)
		}
	}
	to.cursors[from.incarnation] = upTo
	to.passMilestone()
}

func (w *world) pullAll(replicas ...*fakeReplica) {
	for _, to := range replicas {
		for _, from := range replicas {
			if to != from {
				w.pull(to, from)
			}
		}
	}
}

// round has one replica answer, to a gateway that knows only the cursor.
func (w *world) round(shard line.ShardID, r *fakeReplica, credit int, lastResort bool) (more bool, err error) {
	request := &msg.Tail{Plan: syntax.MustEncode(w.query), Bytes: credit}
	request.Shard, request.LastResort, request.Budget = shard, lastResort, roundTimeout
	if !w.connected {
		w.progress, err = parseCursor(w.progress.cursor(worldQuery), worldQuery)
		w.check(err)
	}
	w.progress.strays, w.progress.removals = w.strays, w.removals
	w.progress.request(shard, request)
	request.Rewind = w.rewind
	snapshot, err := r.Snapshot()
	w.check(err)
	defer snapshot.Release()
	w.steps = 0
	job := &tailJob{request: request, log: snapshot, logs: r, pause: neverPause, parked: &w.parked, now: func() time.Time {
		w.steps++
		return w.now.Add(time.Duration(w.steps) * w.tick)
	}}
	for incarnation, pos := range r.cursors {
		job.peers = append(job.peers, msg.Cursor{Incarnation: incarnation, Pos: pos})
	}
	w.last, err = run(job)
	w.checkPoll(job, err)
	if err != nil {
		return false, err
	}
	w.last.Loss = w.loss
	show, gap, more := w.progress.advance(shard, w.last, w.now.UnixMilli(), inquire(w.progress, shardReply{shard, w.last}, w.findPassed))
	w.progress.trim(w.now.UnixMilli())
	for _, b := range show {
		if w.takeLines != nil {
			w.takeLines(b.Lines)
			continue
		}
		if w.shown[b.ID] || len(b.Times) != 1 {
			w.t.Fatalf("batch %x: shown before = %v, with %d lines", b.ID[:8], w.shown[b.ID], len(b.Times))
		}
		w.shown[b.ID] = true
	}
	if gap != "" {
		w.gaps = append(w.gaps, gap)
	}
	return more, nil
}

// inquire runs any inquiry that a reply needs. A shard's answer may be nil.
func inquire(p *progress, reply shardReply, answer func(line.ShardID, *msg.FindPassed) msg.Reply) *inquiry {
	if !p.needsInquiry(reply) {
		return nil
	}
	q := newInquiry(p, []shardReply{reply})
	for shards := q.nextPass(); len(shards) > 0; shards = q.nextPass() {
		for _, shard := range shards {
			if m := answer(shard, q.Request(shard).(*msg.FindPassed)); m != nil {
				_ = q.Reply(shard, m)
			}
		}
	}
	return q
}

// findPassed asks a shard's replicas in turn, and then again as a last resort.
func (w *world) findPassed(shard line.ShardID, m *msg.FindPassed) (reply msg.Reply) {
	for try := 0; try < 6 && reply == nil; try++ {
		r := w.shards[shard][(w.sent+try)%3]
		if w.away[r] {
			continue
		}
		snapshot, err := r.Snapshot()
		w.check(err)
		m.LastResort = try >= 3
		for job := (&findPassedJob{request: m, log: snapshot, logs: r}); reply == nil && err == nil; {
			reply, err = job.Step()
		}
		snapshot.Release()
	}
	if reply != nil {
		reply.Answering().Loss = w.loss
	}
	return reply
}

func (w *world) drain(shard line.ShardID, r *fakeReplica) {
	w.t.Helper()
	for more := true; more; {
		var err error
		more, err = w.round(shard, r, 1<<20, true)
		w.check(err)
	}
}

// Writes reach replicas in any order, some are diverted or sent again much later, and any replica may
// answer. While replicas keep pulling there is never a gap. When they do not,
// there is still no repeat, and no loss without a gap.
func TestTailAcrossReplicas(t *testing.T) {
	gaps := 0
	for seed := range uint64(short.Trials(40)) {
		rng, w, healthy := rand.New(rand.NewPCG(seed, 0)), newWorld(t), seed%2 == 0
		want := map[line.BatchID]bool{}
		var sent []*line.Batch
		homes := map[*line.Batch]line.ShardID{}
		const startAt = 100
		for step := range 500 {
			w.now = w.now.Add(time.Duration(rng.IntN(300)) * time.Millisecond)
			shard := line.ShardID(rng.IntN(2))
			replicas := w.shards[shard][:]
			if step%5 == 0 && (healthy || step <= startAt || rng.IntN(20) == 0) {
				w.pullAll(w.shards[0][:]...)
				w.pullAll(w.shards[1][:]...)
			}
			if step == startAt {
				w.drain(0, w.shards[0][0])
				w.drain(1, w.shards[1][0])
			}
			message, age := []string{"error", "fine"}[rng.IntN(2)], time.Duration(rng.IntN(2))*time.Hour
			b := w.write(w.batch(message, age), replicas[rng.IntN(3)], replicas[rng.IntN(3)])
			homes[b] = shard
			if age == 0 && step > startAt && rng.IntN(10) == 0 {
				diverted := *b
				diverted.Diverted, diverted.Home = true, shard
				w.write(&diverted, w.shards[1-shard][rng.IntN(3)])
			}
			if step < startAt {
				continue
			}
			sent = append(sent, b)
			if seed%4 < 2 {
				w.forgetSettled()
			}
			if rng.IntN(4) == 0 {
				i := rng.IntN(len(sent))
				w.retry(sent[i], w.shards[homes[sent[i]]][rng.IntN(3)])
			}
			if message == "error" {
				want[b.ID] = true
			}
			for _, shard := range rng.Perm(2) {
				_, err := w.round(line.ShardID(shard), w.shards[shard][rng.IntN(3)], rng.IntN(2000), rng.IntN(4) == 0)
				if err != nil && (healthy || !errors.Is(err, errStale)) {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
		}
		for shard := range w.shards {
			w.pullAll(w.shards[shard][:]...)
			w.drain(line.ShardID(shard), w.shards[shard][0])
		}
		gaps += len(w.gaps)
		if w.polled == 0 {
			t.Fatalf("seed %d: no poll was of use", seed)
		}
		if healthy && w.gaps != nil || w.gaps == nil && !maps.Equal(w.shown, want) {
			t.Fatalf("seed %d: showed %d batches of %d, with gaps %q", seed, len(w.shown), len(want), w.gaps)
		}
		w.forgetSettled()
		if size := len(w.progress.cursor(worldQuery)); healthy && size > 1000 {
			t.Fatalf("seed %d: without its settled batches, the cursor has grown to %d bytes", seed, size)
		}
	}
	if gaps == 0 {
		t.Fatal("no run was hard enough to need a gap")
	}
}

func TestReturningReplicaWaitsItsTurn(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.shards[0][0], w.shards[0][1], w.shards[0][2]
	w.drain(0, a)
	for range 60 { // c is away
		w.now = w.now.Add(time.Second)
		w.write(w.batch("error", 0), a, b)
		w.pullAll(a, b)
		w.drain(0, a)
	}
	w.forgetSettled()
	w.pull(c, a)
	if _, err := w.round(0, c, 1<<20, false); !errors.Is(err, errStale) {
		t.Fatalf("a replica with a stale bookmark answered with %v", err)
	}
	w.pull(a, c)
	w.drain(0, a)
	w.write(w.batch("error", time.Hour), c)
	if _, err := w.round(0, c, 1<<20, false); err != nil || len(w.shown) != 61 || w.gaps != nil {
		t.Fatalf("%v, with %d batches and gaps %q", err, len(w.shown), w.gaps)
	}
}

// pass lets a minute go by, in which the tail reads one of the replicas that are in touch.
func (w *world) pass(replicas ...*fakeReplica) {
	for range 60 {
		w.now = w.now.Add(time.Second)
		w.write(w.batch("error", 0), replicas...)
		w.pullAll(replicas...)
		w.drain(0, replicas[0])
	}
	w.forgetSettled()
}

// forgetSettled does what many more batches would.
func (w *world) forgetSettled() {
	w.progress.keepNearest(0, w.now.UnixMilli(), func(b shownBatch) bool { return b.settled })
}

// forgetAll does what a flood of batches would.
func (w *world) forgetAll() {
	w.progress.keepNearest(0, w.now.UnixMilli(), func(shownBatch) bool { return true })
}

// Each case shows a batch, and a minute later its retry reaches a replica that
// lacks it. round fails the test on a repeat.
func TestLateRetryIsNotRepeated(t *testing.T) {
	for _, name := range []string{"the replica was cut off", "the only copy died", "the first copy was diverted"} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			a, b, c, standIn := w.shards[0][0], w.shards[0][1], w.shards[0][2], w.shards[1][0]
			w.drain(0, a)
			w.drain(1, standIn)
			first := w.batch("error", 0)
			switch name {
			case "the replica was cut off":
				w.write(first, a, b)
				w.pass(a, b)
				w.retry(first, c)
				w.pull(c, a)
				if _, err := w.round(0, c, 1<<20, false); !errors.Is(err, errStale) {
					t.Fatalf("the replica answered with %v", err)
				}
				w.pull(a, c)
				w.drain(0, a)
			case "the only copy died":
				w.write(first, a)
				w.drain(0, a)
				w.pass(b, c)
				w.retry(first, c)
			default:
				first.Diverted = true
				w.write(first, standIn)
				w.drain(1, standIn)
				w.pass(a, b, c)
				w.retry(first, c)
			}
			w.write(w.batch("error", 30*time.Second), c) // late, but new
			w.drain(0, c)
			if len(w.shown) != 62 || w.gaps != nil {
				t.Fatalf("%d batches and gaps %q", len(w.shown), w.gaps)
			}
		})
	}
}

func TestExpiredLinesAreAGap(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	w.write(w.batch("error", 0), a)
	w.check(a.Flush())
	w.now = w.now.Add(time.Hour)
	a.Expire(w.now.UnixNano())
	w.write(w.batch("error", 0), a)
	w.drain(0, a)
	if len(w.shown) != 1 || !slices.Equal(w.gaps, []string{gapRemoved}) {
		t.Fatalf("%d batches and gaps %q", len(w.shown), w.gaps)
	}
}

func TestCursorIsBoundedAndChecked(t *testing.T) {
	p := &progress{shards: make([]shardProgress, 600)}
	for i := range 100_000 {
		s := &p.shards[i%600%(1+i%7*100)]
		s.shown = append(s.shown, shownBatch{tag: 1<<48 + uint64(i), time: 1.8e12 + int64(i), from: msg.Cursor{Incarnation: 1 << 33, Pos: line.Pos(len(s.shown))}})
	}
	p.trim(1.8e12 + 90_000)
	text := p.cursor("q")
	if _, err := parseCursor(text, "q"); err != nil || len(text) > 150_000 {
		t.Fatalf("a cursor of %d bytes gave %v", len(text), err)
	}
	_, cut := parseCursor(text[:len(text)-4], "q")
	_, otherQuery := parseCursor(text, "r")
	if !errors.Is(cut, errCursor) || !errors.Is(otherQuery, errCursorOther) {
		t.Fatal(cut, otherQuery)
	}
}
