package agg

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/shardlight/shardlight/internal/model/query"
)

func planOf(t testing.TB, functions string) *Plan {
	stats := new(query.Stats)
	for call := range strings.SplitSeq(functions, ", ") {
		name, field, _ := strings.Cut(strings.TrimSuffix(call, ")"), "(")
		stats.Functions = append(stats.Functions, query.Function{Name: name, Field: field, Label: call})
	}
	p, err := NewPlan(&query.Plan{Aggregate: stats})
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// compute deals the values to shards of very different sizes, and merges those.
func compute(t *testing.T, functions string, values []string) []Result {
	p := planOf(t, functions)
	merged := p.NewStates()
	for rest := values; len(rest) > 0; rest = rest[1+len(rest)/3:] {
		states := p.NewStates()
		for _, text := range rest[:1+len(rest)/3] {
			for _, s := range states {
				s.Add(&Value{Text: text}, 1)
			}
		}
		merged.Absorb(states)
	}
	return p.Results(merged, uint64(len(values)), 0)
}

func TestPercentilesAreWithinTheirError(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, draw := range map[string]func() float64{
		"long tail":  func() float64 { return math.Exp(4 * random.NormFloat64()) },
		"two peaks":  func() float64 { return float64(3 + 30_000*(random.IntN(100)/99) + random.IntN(3)) },
		"both signs": func() float64 { return math.Round(random.NormFloat64() * 3) },
		"vast":       func() float64 { return math.Pow(10, 600*random.Float64()-300) },
	} {
		for _, n := range []int{1, 2, 10, 1000, 50_000} {
			numbers, texts := make([]float64, n), make([]string, n)
			for i := range numbers {
				numbers[i] = draw()
				texts[i] = strconv.FormatFloat(numbers[i], 'g', -1, 64)
			}
			slices.Sort(numbers)
			results := compute(t, "p0(v), p1(v), p50(v), p99(v), p99.9(v), p100(v)", texts)
			for i, perMille := range []int{0, 10, 500, 990, 999, 1000} {
				want, got := numbers[max((perMille*n+999)/1000, 1)-1], results[i]
				if !got.Valid || got.Error != 0.01 || math.Abs(got.Number-want) > got.Error*math.Abs(want) {
					t.Errorf("%s, %d numbers, %d per mille: got %+v, want %v", name, n, perMille, got, want)
				}
			}
		}
	}
}

func TestDistinctIsExactOrWithinItsError(t *testing.T) {
	for _, n := range []int{0, 1, maxListed, maxListed + 1, 20_000, 173_029, 600_000} {
		var values []string
		for i := range n {
			values = append(values, fmt.Sprint("88-", i), fmt.Sprint("88-", i%3))
		}
		got := compute(t, "distinct(v)", values)[0]
		if (got.Error == 0) != (n <= maxListed) || got.Error > 0.02 || math.Abs(got.Number-float64(n)) > got.Error*float64(n) {
			t.Errorf("%d values: %+v", n, got)
		}
	}
}

func TestSumsDoNotRound(t *testing.T) {
	for values, want := range map[string]float64{
		"0.1 0.2":              0.3,
		"1e30 1 -1e30":         1,
		"+5 -.5 2. 0x10 1_0 ∞": 6.5,
		"Inf NaN 12kB":         0,
		"100ms 0.2s 1m":        60.3,
		"2562047h 2562047h1ns -2562047h -2562047h": 1e-9,
		"1e999 7 -1e999": 7,
		"9223372036854775807 9223372036854775807 0.000000001 -18446744073709551614": 1e-9,
	} {
		if got := compute(t, "sum(v)", strings.Fields(values))[0]; got != (Result{Number: want, Valid: true}) {
			t.Errorf("%s: got %+v, want %v", values, got, want)
		}
	}
}

func TestBadFunctions(t *testing.T) {
	for functions, want := range map[string]string{"mean(v)": "no function mean", "p101(v)": "no function p101", "count(v)": "v:*", "sum()": "needs a field"} {
		name, field, _ := strings.Cut(strings.TrimSuffix(functions, ")"), "(")
		if _, err := NewPlan(&query.Plan{Aggregate: &query.Stats{Functions: []query.Function{{Name: name, Field: field}}}}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", functions, err)
		}
	}
}

func TestNoNumberIsLeftOut(t *testing.T) {
	inf, half := math.Inf(1), "0.5"+strings.Repeat("0", 500)
	for _, c := range []struct {
		function, values string
		want             float64
	}{
		{"max", "1 1e999", inf},
		{"min", "1 1e999", 1},
		{"min", "1 -1e999", -inf},
		{"sum", "1 1e999", inf},
		{"sum", "-1e308 -1e308", -inf},
		{"avg", "2e308 0", 1e308},
		{"avg", "1e999 6 -1e999", 2},
		{"p50", "1 2 3 1e999 1e999", 3},
		{"p50", "-1e999 -1e999 1 2 3", 1},
		{"p50", "1 1e999 1e999", inf},
		{"p50", "-1e999 -1e999 1", -inf},
		{"p50", "1 1.6e308 1e999", 1.6e308},
		{"p50", "1 1.7976e308 1e999", 1.7976e308},
		{"p50", "-1e999 -1.6e308 1", -1.6e308},
		{"p50", "-1 0 1", 0},
		{"min", "-" + strings.Repeat("0", 900) + "2.5", -2.5},
		{"max", strings.Repeat("0", 900), 0},
		{"p50", "0 2e-310 1", 2e-310},
		{"p50", "-1 -2e-320 1", -2e-320},
		{"max", "1" + strings.Repeat("0", 900) + "e-550", inf},
		{"max", "9007199254740993" + strings.Repeat("0", 900) + "e-900", 1 << 53},
		{"sum", "1 " + half, 1.5},
		{"min", "1 " + half + strings.Repeat("0", maxAddedBytes), 0.5},
		{"sum", "1 " + half + strings.Repeat("0", maxAddedBytes), inf},
	} {
		got := compute(t, c.function+"(v)", strings.Fields(c.values))[0]
		near := !math.IsInf(c.want, 0) && math.Abs(got.Number-c.want) <= got.Error*math.Abs(c.want)
		if !got.Valid || got.Number != c.want && !near {
			t.Errorf("%s of %.40s: got %+v, want %v", c.function, c.values, got, c.want)
		}
	}
}
