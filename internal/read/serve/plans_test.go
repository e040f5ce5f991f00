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

func TestRepeatedPlansOutlastNewOnes(t *testing.T) { synctest.Test(t, testRepeatedPlansOutlastNewOnes) }

func testRepeatedPlansOutlastNewOnes(t *testing.T) {
	var cache planCache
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
	for i := range 2 * maxRepeatedPlans {
		ask(fmt.Sprint("c", i))
		ask(fmt.Sprint("c", i))
	}
	if len(cache.plans) > maxNewPlans+maxRepeatedPlans {
		t.Errorf("the cache holds %d plans", len(cache.plans))
	}
}

func TestASearchKeepsItsPlanWhileManyOthersBegin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cache planCache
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
		var cache planCache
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

func TestALargePlanDisplacesOtherLargeOnesFirst(t *testing.T) {
	var cache planCache
	repeat := func(source string) (plan *segment.Plan) {
		for search := range uint64(2) {
			plan = must(cache.get(syntax.MustEncode(source), segment.Only(line.DefaultDataset), search))
		}
		return plan
	}
	words := strings.Repeat("x", 1000)
	small, earlier, latest := repeat("a"), repeat("b"+words), repeat("c"+words)
	cache.dropLarge(small.Bytes(), 0)
	if repeat("a") != small || repeat("c"+words) != latest || repeat("b"+words) == earlier {
		t.Error("only the earlier large plan should have been dropped")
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
