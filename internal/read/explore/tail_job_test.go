package explore

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// costlyQuery takes about 100 steps for each byte of prose.
const costlyQuery = `/[a-z ]{50}[#%]|[a-m][a-z ]{50}[#%]|error/`

func prose(seed uint64, bytes int) string {
	const letters = "abcdfghijklm "
	rng, text := rand.New(rand.NewPCG(seed, 0)), make([]byte, bytes)
	for i := range text {
		text[i] = letters[rng.IntN(len(letters))]
	}
	return string(text)
}

// drainInRounds fails if a round would outlast the gateway's patience.
func (w *world) drainInRounds(replicas ...*fakeReplica) (rounds, matching int) {
	w.t.Helper()
	for more := true; more; rounds++ {
		var err error
		more, err = w.round(0, replicas[rounds%len(replicas)], 1<<20, false)
		w.check(err)
		if took := time.Duration(w.steps) * w.tick; took > roundTimeout/2 || rounds > 1000 {
			w.t.Fatalf("round %d took %v", rounds, took)
		}
		if w.last.Matching {
			matching++
		}
	}
	return rounds, matching
}

func TestABacklogIsReadInRoundsThatEachKeepTheirProgress(t *testing.T) {
	w := newWorld(t)
	w.query, w.tick = costlyQuery, 10*time.Millisecond
	a := w.shards[0][0]
	w.drain(0, a)
	for i := range uint64(30) {
		w.write(w.batch(prose(i, 500)+" error", 0), a)
	}
	if rounds, _ := w.drainInRounds(a); rounds < 2 || len(w.shown) != 30 || w.gaps != nil {
		t.Fatalf("%d rounds showed %d batches, with gaps %q", rounds, len(w.shown), w.gaps)
	}
}

func TestOneLineMayTakeManyRounds(t *testing.T) {
	w := newWorld(t)
	w.query, w.tick = costlyQuery, 10*time.Millisecond
	a, b := w.shards[0][0], w.shards[0][1]
	w.drain(0, a)
	w.write(w.batch(prose(1, 60_000)+" error", 0), a, b)
	w.write(w.batch(prose(2, 60_000), 0), a, b)
	w.write(w.batch("error", 0), a, b)
	if _, matching := w.drainInRounds(a, a, b); matching < 2 || len(w.shown) != 2 || w.gaps != nil {
		t.Fatalf("after %d rounds of matching, %d batches were shown, with gaps %q", matching, len(w.shown), w.gaps)
	}
}

func TestATailBeginsInOneRoundAfterCostlyLines(t *testing.T) {
	w := newWorld(t)
	w.query, w.tick = costlyQuery, 10*time.Millisecond
	a, b := w.shards[0][0], w.shards[0][1]
	for i := range uint64(10) {
		w.write(w.batch(prose(i, 60_000)+" error", 0), a, b)
	}
	if rounds, _ := w.drainInRounds(a); rounds != 1 {
		t.Fatalf("it took %d rounds", rounds)
	}
	w.write(w.batch("error", 0), b)
	if w.drainInRounds(b); len(w.shown) != 1 || w.gaps != nil {
		t.Fatalf("%d batches and gaps %q", len(w.shown), w.gaps)
	}
}

func TestParkedMatchesAreBounded(t *testing.T) {
	var p parkedMatches
	var stopped []string
	key := func(i int) slowKey { return slowKey{plan: query.Encoded(strings.Repeat("q", i))} }
	put := func(i int, finished bool) {
		p.put(&slowMatch{key: key(i), finished: finished, stop: func() { stopped = append(stopped, string(key(i).plan)) }})
	}
	for i := range maxParkedMatches + 2 {
		put(i, i == 5)
	}
	for i := range maxParkedMatches + 2 {
		if kept := p.take(key(i)) != nil; kept != (i != 5 && i <= maxParkedMatches) {
			t.Errorf("match %d was kept: %v", i, kept)
		}
	}
	if !slices.Equal(stopped, []string{string(key(maxParkedMatches + 1).plan)}) {
		t.Errorf("stopped %q", stopped)
	}
}

func TestLagIsCountedInLinesNotBatches(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	large := w.batch("other", 0)
	large.Lines, large.Payload = 50, segment.EncodeBatch(slices.Repeat([]line.Record{{Time: large.MinTime, Message: "other"}}, 50))
	w.write(large, a)
	for range 5 {
		w.write(w.batch("error", 0), a)
	}
	log, err := a.Snapshot()
	w.check(err)
	defer log.Release()
	for lines, want := range map[int64]bool{9: true, 10: false, 40: false} {
		if got, err := log.SurelyHasAfter(1, lines); got != want || err != nil {
			t.Errorf("with 10 lines left, more than %d: %v, %v", lines, got, err)
		}
	}
}

func TestAStormIsAGapOnlyForATailThatMatchesIt(t *testing.T) {
	w := newWorld(t)
	a := w.shards[0][0]
	w.drain(0, a)
	before := w.progress.cursor(worldQuery)
	const batchLines = 50_000
	payload := segment.EncodeBatch(slices.Repeat([]line.Record{{Time: w.now.UnixNano(), Message: "storm"}}, batchLines))
	for range maxBacklogLines/batchLines + 1 {
		b := w.batch("storm", 0)
		b.Lines, b.Payload = batchLines, payload
		w.write(b, a)
	}
	w.write(w.batch("error", 0), a)
	if rounds, _ := w.drainInRounds(a); rounds != 1 || len(w.shown) != 1 || w.gaps != nil {
		t.Fatalf("%d rounds showed %d batches, with gaps %q", rounds, len(w.shown), w.gaps)
	}
	w.query = "storm"
	w.progress, _ = parseCursor(before, worldQuery)
	if w.drain(0, a); !slices.Equal(w.gaps, []string{gapBehind}) {
		t.Fatalf("gaps %q", w.gaps)
	}
}
