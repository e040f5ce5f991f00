package serve

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/storage/segment"
)

// With smallRoom, a cache keeps under maxNewPlans of those that were asked once.
const smallRoom, maxNewPlans = 128 << 10, 32

func TestRepeatedPlansOutlastNewOnes(t *testing.T) { synctest.Test(t, testRepeatedPlansOutlastNewOnes) }

func testRepeatedPlansOutlastNewOnes(t *testing.T) {
	cache := planCache{room: smallRoom}
	var search uint64
	ask := func(source string) *segment.Plan {
		search++
		time.Sleep(searchLasts)
		plan, err := cache.get(syntax.MustEncode(source), segment.Only(line.DefaultDataset), search)
		if err != nil {
			t.Fatal(err)
		}
		if again, _ := cache.get(syntax.MustEncode(source), segment.Only(line.DefaultDataset), search); again != plan {
			t.Fatalf("one search got two plans for %s", source)
		}
		return plan
	}
	flood := func(prefix string) {
		for i := range 2 * maxNewPlans {
			ask(fmt.Sprint(prefix, i))
		}
	}
	repeated, once := ask("timeout"), ask("refused")
	ask("timeout")
	flood("a")
	cameBack := ask("refused")
	flood("b")
	if ask("timeout") != repeated || cameBack == once || ask("refused") != cameBack {
		t.Error("only the plans of repeated queries should outlast many new ones")
	}
	fit := int(cache.room / repeated.Bytes())
	for i := range 2 * fit {
		ask(fmt.Sprint("longer", i))
		ask(fmt.Sprint("longer", i))
	}
	if len(cache.plans) > maxNewPlans+fit || len(cache.plans) < fit/2 {
		t.Errorf("the cache holds %d plans, and has room for %d", len(cache.plans), fit)
	}
	time.Sleep(repeatsWithin)
	ask("timeout")
	if len(cache.plans) != 1 {
		t.Errorf("the cache holds %d plans after a quiet time", len(cache.plans))
	}
}

func TestASearchKeepsItsPlanWhileManyOthersBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := planCache{room: smallRoom}
		get := func(search uint64) *segment.Plan {
			plan, _ := cache.get(syntax.MustEncode(fmt.Sprint("a", search)), segment.Only(line.DefaultDataset), search)
			return plan
		}
		first := get(0)
		for search := range uint64(10 * maxNewPlans) {
			time.Sleep(time.Millisecond)
			get(1 + search)
		}
		if first == nil || get(0) != first {
			t.Error("the search's next part would match again")
		}
	})
}

func TestALongSearchKeepsItsPlanOnlyWhileItWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := planCache{room: smallRoom}
		get := func(search uint64) *segment.Plan {
			plan, _ := cache.get(syntax.MustEncode(fmt.Sprint("a", search)), segment.Only(line.DefaultDataset), search)
			return plan
		}
		working, ended := get(0), get(1)
		for search := range uint64(10 * maxNewPlans) {
			time.Sleep(progressEvery)
			cache.keep(0, time.Now())
			get(2 + search)
		}
		if get(0) != working || get(1) == ended {
			t.Errorf("the plan was kept for the search that works: %v, and for the one that has ended: %v", get(0) == working, get(1) == ended)
		}
	})
}

func TestALargePlanDisplacesOnlyLargeOnes(t *testing.T) {
	var cache planCache
	repeat := func(source string) (plan *segment.Plan) {
		for search := range uint64(2) {
			plan = must(cache.get(syntax.MustEncode(source), segment.Only(line.DefaultDataset), search))
		}
		return plan
	}
	large := func(i int) string { return fmt.Sprint(strings.Repeat("88-412* OR /a./ OR ", 500), i) }
	small, earliest := repeat("a"), repeat(large(0))
	if earliest.Bytes() <= largePlanBytes {
		t.Fatalf("a plan of %d bytes is not large", earliest.Bytes())
	}
	var latest *segment.Plan
	count := int(2 * maxLargeBytes / earliest.Bytes())
	for i := range count {
		latest = repeat(large(1 + i))
	}
	if repeat("a") != small || repeat(large(count)) != latest || repeat(large(0)) == earliest {
		t.Error("only the earlier large plans should have been dropped")
	}
}

func TestOnlyPlansWithTheSameRowsShareAFilter(t *testing.T) {
	var cache planCache
	filterOf := func(source string, datasets *segment.Datasets) filterKey {
		if _, err := cache.get(syntax.MustEncode(source), datasets, 1); err != nil {
			t.Fatal(err)
		}
		return cache.plans[planKey{syntax.MustEncode(source), datasets.List()}].filter
	}
	usual := segment.Only(line.DefaultDataset)
	lines := filterOf("timeout", usual)
	if filterOf("timeout | stats count()", usual) != lines || filterOf("refused", usual) == lines || filterOf("timeout", segment.Only("other")) == lines {
		t.Error("plans should share a filter just when it and their datasets are equal")
	}
	if key := filterOf("timeout | json | where a:1", usual); key.filter != "" {
		t.Error("a plan whose stages drop lines should share nothing")
	}
}
