package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shardlight/shardlight/internal/base/fair"
)

// scenario is a cluster in virtual time, on which the real Controller admits many searches at once.
// Each shard serves its requests in order, and wastes its time on those that end too late.
// The offer is load for 20 s, and then calmLoad for 10 s.
type scenario struct {
	name   string
	shards int
	// cost is what a request takes the first `dear` shards. It takes the others a tenth of that.
	cost time.Duration
	dear int
	load float64 // as a share of what the dear shards can serve
	// late shards, the last ones, delay each reply by so much.
	late  int
	delay time.Duration
	// longShare of the searches wait a second for every shard's disk.
	longShare float64
}

const (
	calmLoad             = 0.5
	floodEnd, modelEnd   = 20 * time.Second, 30 * time.Second
	modelStop, modelStep = 1900 * ms, ms
)

type modelSearch struct {
	Search[*modelSearch]
	due     Time   // of its next Overdue
	replies []Time // those still to come, in order
}

// outcome counts the searches that arrived in one stretch of time.
type outcome struct {
	complete, partial, refused int
	longest                    time.Duration
}

type outcomes struct {
	flood, after, engineer outcome
	mostOpen               int
}

func (sc scenario) run(t *testing.T, seed uint64) (o outcomes) {
	r, c := rand.New(rand.NewPCG(seed, 0)), New[*modelSearch](160<<20, noBacklog, noBacklog)
	free := make([]Time, sc.shards) // when each shard will have served its queue
	var live []*modelSearch
	var now, arrival Time

	end := func(s *modelSearch, count func(*outcome)) {
		into := new(outcome)
		switch {
		case s.Flow == engineerFlow:
			into = &o.engineer
		case s.Arrival < floodEnd:
			into = &o.flood
		case s.Arrival >= floodEnd+5*time.Second:
			into = &o.after
		}
		count(into)
		into.longest = max(into.longest, now-s.Arrival)
		s.Owner = nil
		c.Leave(now, &s.Search)
	}
	arrive := func(flow fair.Flow) {
		s := &modelSearch{due: now + 500*ms}
		s.Owner, s.Request = s, Request{Flow: flow, Shards: sc.shards, LeastBytes: 1 << 20, Arrival: now, Patience: 500 * ms}
		live = append(live, s)
		c.Arrive(now, &s.Search)
	}
	ask := func(s *modelSearch) {
		var disk time.Duration
		if r.Float64() < sc.longShare {
			disk = time.Second
		}
		for shard := range free {
			cost, delay := sc.cost, disk
			if shard >= sc.dear {
				cost /= 10
			}
			if shard >= sc.shards-sc.late {
				delay = sc.delay
			}
			free[shard] = max(free[shard], now) + cost
			s.replies = append(s.replies, free[shard]+delay+5*ms)
		}
		slices.Sort(s.replies)
	}
	advance := func(s *modelSearch) {
		if s.replies == nil {
			if s.due != 0 && now >= s.due {
				s.due = c.Overdue(now, &s.Search)
			}
			return
		}
		came, _ := slices.BinarySearch(s.replies, now+1)
		s.replies = s.replies[came:]
		switch {
		case len(s.replies) == 0:
			c.Finish(now, &s.Search, true)
			end(s, func(o *outcome) { o.complete++ })
		case now >= s.Arrival+modelStop:
			c.Finish(now, &s.Search, false)
			end(s, func(o *outcome) { o.partial++ })
		case came > 0:
			c.Progress(now, &s.Search, len(s.replies))
		}
	}

	for ; now < modelEnd || len(live) > 0; now += modelStep {
		for arrival <= now && now < modelEnd {
			arrive(scriptFlow)
			load := sc.load
			if now >= floodEnd {
				load = min(load, calmLoad)
			}
			arrival += time.Duration(r.ExpFloat64() * float64(sc.cost) / load)
		}
		if now%(3*time.Second) == 0 && now > 5*time.Second && now < modelEnd { // once the window has settled
			arrive(engineerFlow)
		}
		for _, s := range live {
			advance(s)
		}
		if due := c.NextTick(); due != 0 && due <= now {
			c.Tick(now)
		}
		for made := slices.Clone(c.Decisions()); len(made) > 0; made = slices.Clone(c.Decisions()) {
			for _, d := range made {
				if d.Start {
					ask(d.Search.Owner)
				} else {
					end(d.Search.Owner, func(o *outcome) { o.refused++ })
				}
			}
		}
		live = slices.DeleteFunc(live, func(s *modelSearch) bool { return s.Owner == nil })
		o.mostOpen = max(o.mostOpen, c.Stats().OpenRequests)
	}
	if left := c.Stats(); left.Waiting != 0 || left.OpenRequests != 0 || left.MemoryBytes != 0 {
		t.Errorf("left over: %+v", left)
	}
	t.Logf("%+v", o)
	return o
}

func TestOverloadIsServedAtNearlyThePeak(t *testing.T) {
	for _, sc := range []scenario{
		{name: "3 shards", shards: 3, dear: 3, cost: 2 * ms, load: 3},
		{name: "600 shards", shards: 600, dear: 600, cost: 4 * ms, load: 3},
		{name: "costly searches", shards: 12, dear: 12, cost: 40 * ms, load: 3},
		{name: "45 of 150 shards are the limit", shards: 150, dear: 45, cost: 10 * ms, load: 3},
		{name: "very costly searches", shards: 4, dear: 4, cost: 100 * ms, load: 3},
		{name: "just over the limit", shards: 150, dear: 45, cost: 10 * ms, load: 1.2},
	} {
		t.Run(sc.name, func(t *testing.T) {
			o, peak := sc.run(t, 1), int(floodEnd/sc.cost)
			if o.flood.complete < peak*9/10 || o.flood.partial > firstSearches {
				t.Errorf("the peak is %d, and the flood got %+v", peak, o.flood)
			}
			if o.after.partial+o.after.refused > 0 || o.after.longest > targetTime+5*sc.cost {
				t.Errorf("5 s after the flood: %+v", o.after)
			}
			if o.engineer.refused > 0 {
				t.Errorf("another caller got %+v", o.engineer)
			}
			if o.mostOpen > leastMaxRequests+2*sc.shards {
				t.Errorf("%d requests were open", o.mostOpen)
			}
		})
	}
}

// Were each long search a sign of overload, the window would stay at its least, and be full of them.
func TestLongSearchesDoNotKeepTheWindowSmall(t *testing.T) {
	sc := scenario{shards: 12, dear: 12, cost: 4 * ms, load: 3, longShare: 0.2}
	if o := sc.run(t, 1); o.after.refused+o.after.partial > 0 {
		t.Errorf("5 s after the flood: %+v", o.after)
	}
}

// So few of these are offered that they would never fill the first window.
func TestSearchesThatMissTheirDeadlinesShrinkTheWindow(t *testing.T) {
	sc := scenario{shards: 4, dear: 4, cost: 250 * ms, load: 3}
	if o, peak := sc.run(t, 1), int(floodEnd/sc.cost); o.flood.complete < peak/2 {
		t.Errorf("the peak is %d, and the flood got %+v", peak, o.flood)
	}
}

func TestAFewLateShardsGetNobodyRefused(t *testing.T) {
	for _, sc := range []scenario{
		{name: "one slow group", shards: 600, dear: 600, cost: 2 * ms, load: 0.3, late: 3, delay: 600 * ms},
		{name: "one stuck group", shards: 600, dear: 600, cost: 2 * ms, load: 0.3, late: 3, delay: time.Hour},
		{name: "one of three is stuck", shards: 3, dear: 3, cost: 2 * ms, load: 0.2, late: 1, delay: time.Hour},
		{name: "two of three are stuck", shards: 3, dear: 3, cost: 2 * ms, load: 0.1, late: 2, delay: time.Hour},
	} {
		t.Run(sc.name, func(t *testing.T) {
			if o := sc.run(t, 1); o.flood.refused+o.after.refused+o.engineer.refused > 0 {
				t.Errorf("%+v", o)
			}
		})
	}
}
