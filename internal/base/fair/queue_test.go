package fair

import (
	"math/rand/v2"
	"strconv"
	"testing"
)

func push(q *Queue[string], caller string, cost int64) *Entry[string] {
	e := &Entry[string]{Value: caller, Flow: Flow{Caller: caller}, Cost: cost}
	q.Push(e)
	return e
}

func serve(q *Queue[string]) *Entry[string] {
	e := q.Peek(nil)
	q.Serve(e)
	return e
}

func TestFlowsShareByCost(t *testing.T) {
	q, served := &Queue[string]{Burst: 100}, map[string]int64{}
	for range 10_000 {
		push(q, "small", 10)
		push(q, "large", 1000)
	}
	for range 5000 {
		e := serve(q)
		served[e.Value] += e.Cost
	}
	if apart := served["small"] - served["large"]; apart < -1000 || apart > 1000 {
		t.Errorf("they were served %v", served)
	}
}

func TestAQuietFlowGoesNextBesideThousandsOfBacklogs(t *testing.T) {
	q := &Queue[string]{Burst: 1 << 20}
	for i := range 4000 {
		push(q, strconv.Itoa(i), 1<<20)
	}
	for i := range 20_000 {
		if i%100 == 0 {
			quiet := push(q, "quiet", 4<<10)
			if got := serve(q); got != quiet {
				t.Fatalf("after %d entries, %s went before the quiet flow", i, got.Value)
			}
		}
		e := serve(q)
		push(q, e.Value, e.Cost)
	}
}

func TestManySmallFlowsDoNotStarveALargeEntry(t *testing.T) {
	q := &Queue[string]{Burst: 100}
	large := push(q, "large", 1000)
	for i := range 50 * 1000 / 10 {
		push(q, strconv.Itoa(i%50), 10)
		serve(q)
		if !large.Queued() {
			return
		}
	}
	t.Error("each small flow has had as much as the large entry asks, and it still waits")
}

func TestIdleFlowsAreForgotten(t *testing.T) {
	q := &Queue[string]{Burst: 10}
	push(q, "busy", 1)
	for i := range 10_000 {
		push(q, "busy", 1)
		push(q, strconv.Itoa(i), 1)
		serve(q)
		serve(q)
	}
	if len(q.accounts) > 200 {
		t.Errorf("%d flows are remembered", len(q.accounts))
	}
}

// Peek's walk of the heap is compared with a look at every flow.
func TestPeekFindsTheFirstEligibleFlow(t *testing.T) {
	r, q := rand.New(rand.NewPCG(1, 2)), &Queue[string]{Burst: 50}
	for range 5000 {
		q.Push(&Entry[string]{Value: strconv.Itoa(r.IntN(10)), Flow: Flow{Caller: strconv.Itoa(r.IntN(40))}, Cost: r.Int64N(100), Rank: r.Int64N(5)})
		from := strconv.Itoa(r.IntN(10))
		eligible := func(value string) bool { return value >= from }
		var want *account[string]
		for _, a := range q.accounts {
			if len(a.entries) > 0 && eligible(a.entries[0].Value) && (want == nil || a.before(want)) {
				want = a
			}
		}
		got := q.Peek(eligible)
		switch {
		case (got == nil) != (want == nil) || got != nil && got != want.entries[0]:
			t.Fatalf("Peek returned %+v, want the first of %+v", got, want)
		case got != nil && r.IntN(2) == 0:
			q.Serve(got)
		case r.IntN(2) == 0:
			q.Remove(q.All()[r.IntN(q.Len())])
		}
	}
}
