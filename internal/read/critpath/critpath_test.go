package critpath

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func TestPartsAddUpWhateverTheMembersReport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const arrival = time.Second
		now, r := arrival, New(arrival)
		pass := func() Time {
			now += time.Duration(rapid.IntRange(0, 5000).Draw(t, "pass"))
			return now
		}
		reported := func() time.Duration {
			return time.Duration(rapid.OneOf(rapid.Int64Range(-10, 5000), rapid.Int64()).Draw(t, "reported"))
		}
		var open []*Origin
		t.Repeat(map[string]func(*rapid.T){
			"work": func(*rapid.T) { r.Spent(Writing, pass()) },
			"wait": func(*rapid.T) { r.Waited(Unanswered, pass(), pass()) },
			"ask": func(*rapid.T) {
				open = append(open, r.Begin(pass()))
				r.Sent(open[len(open)-1], pass())
			},
			"fork": func(*rapid.T) {
				fork := r.Fork()
				fork.Spent(Merging, pass())
				r.Join(fork)
			},
			"answer": func(t *rapid.T) {
				if len(open) == 0 {
					t.Skip()
				}
				a := Answer{Origin: rapid.SampledFrom(open).Draw(t, "round")}
				a.Asked = Time(rapid.Int64Range(int64(a.Origin.path.until), int64(now)).Draw(t, "asked"))
				a.Arrived = Time(rapid.Int64Range(int64(a.Asked), int64(now)).Draw(t, "arrived"))
				a.NodeTimes = msg.NodeTimes{Barrier: reported(), Queue: reported(), Work: reported()}
				a.RelayTimes = msg.RelayTimes{In: reported(), RoundTrip: reported(), Held: reported()}
				r.Took(&a, 0, pass())
				r.Spent(Merging, now)
			},
			"": func(t *rapid.T) {
				if parts := r.Parts(); parts.Total() != now-arrival || slices.Min(parts[:]) < 0 || len(r.Rounds()) > maxRounds {
					t.Fatalf("after %v the parts are %v, with %d rounds", now-arrival, parts, len(r.Rounds()))
				}
			},
		})
	})
}

func TestOnlyWhatTheSearchWaitedForIsOnThePath(t *testing.T) {
	r := New(0)
	r.Spent(Admission, 1)
	origin := r.Begin(1)
	r.Sent(origin, 1)
	answer := func(arrived, taken Time) {
		r.Took(&Answer{Origin: origin, Asked: 1, Arrived: arrived, NodeTimes: msg.NodeTimes{Work: arrived - 1}}, 0, taken)
	}
	expect := func(want Parts) {
		t.Helper()
		if *r.Parts() != want {
			t.Errorf("got %v, want %v", r.Parts(), want)
		}
	}
	r.Waited(Unanswered, 1, 4)
	answer(4, 4)
	r.Waited(Unanswered, 5, 9)
	answer(9, 9)
	expect(Parts{Admission: 1, Work: 8})

	r.Waited(Unanswered, 9, 20) // A timer ends the wait, just before the answer.
	answer(21, 22)
	expect(Parts{Admission: 1, Work: 20, Wakeup: 1})

	r.Waited(Unanswered, 22, 23)
	r.Spent(Writing, 100) // A slow reader hides the answer.
	answer(50, 100)
	expect(Parts{Admission: 1, Work: 20, Wakeup: 1, Unanswered: 1, Writing: 77})
}

// BenchmarkSearch is a Recorder's work for a search of two rounds that wakes 40 times, as on 600 shards.
func BenchmarkSearch(b *testing.B) {
	for b.Loop() {
		r, now := New(0), Time(0)
		for range 2 {
			origin := r.Begin(now)
			r.Sent(origin, now)
			for asked := now; now < asked+20*time.Millisecond; now += time.Millisecond {
				r.Waited(Unanswered, now, now+time.Millisecond)
				r.Took(&Answer{Origin: origin, Asked: asked, Arrived: now}, 0, now+time.Millisecond)
			}
		}
		r.Report()
	}
}
