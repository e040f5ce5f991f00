package logql

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/model/agg"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/testing/race"
)

const (
	byID    = `sum by (id) (count_over_time({app="web"}[1h]))`
	byStack = `sum by (stack) (count_over_time({app="err"}[1h]))`
)

var errFull = errors.New("full")

// evaluatorWithRoom finds 5,000 series by id, and one with a long stack.
func evaluatorWithRoom(room int) *Evaluator {
	take := func(bytes int) error {
		room -= bytes
		if room < 0 {
			return errFull
		}
		return nil
	}
	sums := func(plan *query.Plan, _, _ int64, _ time.Duration) (all []agg.Timeline, _ error) {
		steps := []agg.StepResults{{Lines: 1}}
		if slices.ContainsFunc(plan.Aggregate.By, func(g query.Group) bool { return g.Field == "stack" }) {
			return []agg.Timeline{{By: map[string]string{"stack": strings.Repeat("at pay ", 10_000)}, Steps: steps}}, nil
		}
		for i := range 5000 {
			all = append(all, agg.Timeline{By: map[string]string{"id": fmt.Sprintf("%0100d", i)}, Steps: steps})
		}
		return all, nil
	}
	schema := Schema{Respelled: func(string) ([]string, error) { return nil, nil }}
	return &Evaluator{Step: time.Second, SchemaOf: func(_, _ int64) Schema { return schema }, Sums: sums, Hold: take, Borrow: take}
}

// An evaluation's work makes memory, so what it has allocated shows how far it got.
func TestAnEvaluationEndsWithinItsStep(t *testing.T) {
	race.Skip(t, race.MeasuresMemory)
	gone, leave := context.WithCancel(t.Context())
	leave()
	for _, text := range []string{
		byID + " * on() group_left(stack) " + byStack,
		"sum(" + byStack + " * on() group_right(stack) " + byID + ")",
		strings.Repeat("max without (x) (", 100) + byID + strings.Repeat(")", 100),
		strings.Repeat("label_replace(", 100) + byID + strings.Repeat(`, "a", "$1", "id", "(.*)")`, 100),
	} {
		e, err := Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		for want, evaluate := range map[error]func() ([]Series, error){
			errFull:          func() ([]Series, error) { return evaluatorWithRoom(2<<20).Evaluate(t.Context(), e) },
			context.Canceled: func() ([]Series, error) { return evaluatorWithRoom(1<<40).Evaluate(gone, e) },
		} {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			_, err := evaluate()
			runtime.ReadMemStats(&after)
			if made := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, want) || made > 64<<20 {
				t.Errorf("%.60s made %d MiB and gave %v, want %v", text, made>>20, err, want)
			}
		}
	}
}

func TestOnceLoweredAgreesWithLowering(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	pick := func(most int, parts ...string) (text string) {
		for range 1 + random.IntN(most) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	for range 2000 {
		expr := pick(4, "a", "b?", "A", "[^a]", "[a-c]*", "[^A-Z]+", `\D`, "(?P<class>)", `\(\?P<class>\)`, "(a|[^b])", "|", ".", `[\x00-a]{2}`, `[^\s\S]`)
		plain, lowered := regexp.MustCompile(anchored(expr)), regexp.MustCompile(anchored(onceLowered(expr, true)))
		for range 20 {
			if text := pick(3, "a", "A", "b", "B", "1", "\n"); plain.MatchString(strings.ToLower(text)) != lowered.MatchString(text) {
				t.Fatalf("%q became %q, which misjudges %q", expr, lowered, text)
			}
		}
	}
}
