package segment

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/shardlight/shardlight/internal/line"
	"github.com/shardlight/shardlight/internal/query"
)

func letters(seed, n int) string {
	random, text := rand.New(rand.NewPCG(uint64(seed), 0)), make([]byte, n)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyz    "[random.IntN(30)]
	}
	return string(text)
}

// Each case is one block, with one kind of costly work. Its odd lines match.
func TestACostlyMatchPausesAndCanBeAbandoned(t *testing.T) {
	terms := make([]string, 1000)
	for i := range terms {
		terms[i] = fmt.Sprintf("*q%sq*", strings.ReplaceAll(letters(i, 8), " ", "x"))
	}
	const costly = `/[a-m][a-z 0-9]{600,}[#%]/` // too much for the automaton
	needle := strings.Repeat("a", 500) + "b" + strings.Repeat("a", 500)
	for _, c := range []struct {
		name, query string
		lines       int
		text        func(i int) string
		matching    string
	}{
		{"many lines", costly, 20, func(i int) string { return letters(i, 700) }, "#"},
		{"a long line", costly, 2, func(i int) string { return letters(i, 8000) }, "#"},
		{"lines with numbers", costly, 20, func(i int) string { return fmt.Sprint(letters(i, 700), " ", i) }, "#"},
		{"many terms", "/#/ OR " + strings.Join(terms, " OR "), 2, func(i int) string { return letters(i, 8000) }, "#"},
		{"text that nearly matches", "*" + needle + "*", 2, func(int) string { return strings.Repeat("a", 8000) }, needle},
	} {
		t.Run(c.name, func(t *testing.T) {
			records := make([]line.Record, c.lines)
			for i := range records {
				records[i] = line.Record{Time: int64(i + 1), Message: c.text(i) + strings.Repeat(c.matching, i%2)}
			}
			table := func() Source { return memtableOf(t, 1, []*line.Batch{newBatch(0, records)}) }
			file := func() Source { return segmentOf(t, NewCache(64<<20), table()) }
			for _, source := range []func() Source{table, file} {
				for _, search := range []func(Source, *Plan) (int, error){scanned(t), counted} {
					checkPauses(t, source(), NewPlan(query.MustParse(c.query)), search, c.lines/2)
				}
			}
		})
	}
}

func scanned(t *testing.T) func(Source, *Plan) (int, error) {
	return func(s Source, p *Plan) (int, error) {
		lines, err := scanAll(t, s, p, allKeys, false)
		return len(lines), err
	}
}

func counted(s Source, p *Plan) (int, error) {
	var counts Counts
	err := countAll(s, p, 0, math.MaxInt64, &counts)
	return int(counts.Buckets[Bucket{}]), err
}

// checkPauses abandons a search at various depths, and then lets it finish with
// the same block and plan, which must have kept nothing wrong.
func checkPauses(t *testing.T, s Source, p *Plan, search func(Source, *Plan) (int, error), want int) {
	t.Helper()
	stop := errors.New("stop")
	for _, last := range []int{1, 2, 7, 15} {
		pauses := 0
		got, err := search(s, p.Pausing(func() error {
			if pauses++; pauses < last {
				return nil
			}
			return stop
		}))
		if got != 0 || !errors.Is(err, stop) || pauses != last {
			t.Fatalf("stopped at pause %d: %d lines after %d pauses, error %v", last, got, pauses, err)
		}
	}
	if got, err := search(s, p.Pausing(func() error { return nil })); got != want || err != nil {
		t.Fatalf("%d lines, want %d; error %v", got, want, err)
	}
}

func TestAStepRulesOutFewerBlocksWithManyTerms(t *testing.T) {
	terms := make([]string, 500)
	for i := range terms {
		terms[i] = fmt.Sprintf(`"absent%d missing%[1]d lacking%[1]d"`, i)
	}
	if few, many := NewPlan(query.MustParse(terms[0])), NewPlan(query.MustParse(strings.Join(terms, " OR "))); few.skips != maxSkips || many.skips > 2 {
		t.Errorf("a step rules out %d blocks with one term, and %d with 500", few.skips, many.skips)
	}
}

func TestAPlanKeepsFewMatchers(t *testing.T) {
	const atOnce = 3 * maxIdleMatchers
	p := NewPlan(query.MustParse(`/[a-z ]{1000}[a-z ]{990}[#%]/`))
	var all, paused sync.WaitGroup
	paused.Add(atOnce)
	for range atOnce {
		s := memtableOf(t, 1, []*line.Batch{newBatch(0, []line.Record{{Time: 1, Message: letters(1, 1900)}})})
		meet := sync.OnceFunc(func() {
			paused.Done()
			paused.Wait()
		})
		all.Go(func() {
			if _, err := counted(s, p.Pausing(func() error { meet(); return nil })); err != nil {
				t.Error(err)
			}
		})
	}
	if all.Wait(); len(p.idle) != maxIdleMatchers {
		t.Errorf("%d matchers are kept", len(p.idle))
	}
}
