package control

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
)

// beating is some gateways that report their delays, in milliseconds, every second.
type beating struct {
	judge slowGateways
	now   time.Duration
}

func (b *beating) run(seconds int, delays ...int) (slow []int) {
	for range seconds {
		slow = nil
		for i, delay := range delays {
			b.now += time.Second / time.Duration(len(delays))
			if b.judge.hear(strconv.Itoa(i), time.Duration(delay)*time.Millisecond, b.now) {
				slow = append(slow, i)
			}
		}
	}
	return slow
}

func TestWhichGatewaysAreJudgedSlow(t *testing.T) {
	type step struct {
		seconds      int
		delays, slow []int
	}
	for name, steps := range map[string][]step{
		"one, and it returns":    {{3, []int{2, 300, 2}, []int{1}}, {60, []int{2, 300, 2}, []int{1}}, {4, []int{2, 2, 2}, nil}},
		"a moment's delay":       {{2, []int{2, 900}, nil}},
		"one pause":              {{1, []int{2, 2}, nil}, {5, []int{2}, nil}, {1, []int{2, 5000}, nil}},
		"a lone one":             {{60, []int{900}, nil}},
		"a slow cluster":         {{1, []int{900, 2, 2}, nil}, {60, []int{900, 400, 500}, nil}},
		"most":                   {{60, []int{900, 900, 2}, nil}},
		"a nearby zone":          {{60, []int{1, 30}, nil}},
		"its last fellow dies":   {{5, []int{300, 2}, []int{0}}, {3, []int{300}, nil}},
		"its load slows another": {{5, []int{300, 2}, []int{0}}, {2, []int{2, 300}, nil}},
		"a relapse":              {{3, []int{300, 2}, []int{0}}, {4, []int{2, 2}, nil}, {3, []int{300, 2}, []int{0}}, {4, []int{2, 2}, []int{0}}, {3, []int{2, 2}, nil}},
	} {
		b := beating{judge: slowGateways{}}
		b.run(30, slices.Repeat([]int{2}, len(steps[0].delays))...)
		for i, s := range steps {
			if got := b.run(s.seconds, s.delays...); !slices.Equal(got, s.slow) {
				t.Errorf("%s, step %d: %v are slow", name, i, got)
			}
		}
	}
}

func TestMostGatewaysAlwaysServe(t *testing.T) {
	r, taken := rand.New(rand.NewPCG(1, 1)), 0
	for gateways := 1; gateways <= 12; gateways++ {
		b, delays := beating{judge: slowGateways{}}, slices.Repeat([]int{1}, gateways)
		for range 3000 {
			delays[r.IntN(gateways)] = 1 << r.IntN(13)
			slow := b.run(1+r.IntN(3), delays...)
			taken += len(slow)
			if len(slow) > max(1, gateways/3) || len(slow) == gateways {
				t.Fatalf("%v are slow, of %v", slow, delays)
			}
		}
	}
	if taken == 0 {
		t.Error("none was ever slow")
	}
}
