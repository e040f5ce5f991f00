package query_test

import (
	"slices"
	"testing"

	"github.com/shardlight/shardlight/internal/model/deletion"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/query"
	"github.com/shardlight/shardlight/internal/model/query/querytest"
	"github.com/shardlight/shardlight/internal/model/query/syntax"
	"github.com/shardlight/shardlight/internal/testing/short"
)

func TestASieveRulesOutManyFiltersAndNoneThatMatches(t *testing.T) {
	var sieve query.Sieve
	trials, ruledOut := short.Trials(20_000), 0
	for seed := range trials {
		r := querytest.NewRandom(uint64(seed))
		values := []string{r.Value(), r.Value(), r.Value()}
		q, err := syntax.Parse(r.Query(values, 1).Source)
		if err != nil {
			t.Fatal(err)
		}
		record, plan := r.Record(values), deletion.Filter{Query: q}.Plan()
		sieve.Reset([]line.Record{record})
		if sieve.MayMatch(plan.Filter) {
			continue
		}
		ruledOut++
		if plan.Match(&record) {
			t.Fatalf("%s matches %#v, and was ruled out", q, record)
		}
	}
	if ruledOut < trials/50 {
		t.Errorf("only %d of %d were ruled out", ruledOut, trials)
	}
}

func TestALineThatMatchesHasOneOfTheNeededWords(t *testing.T) {
	trials, ruledOut := short.Trials(20_000), 0
	for seed := range trials {
		r := querytest.NewRandom(uint64(seed))
		values := []string{r.Value(), r.Value(), r.Value()}
		q := syntax.MustParse(r.Query(values, 1).Source)
		record, plan := r.Record(values), deletion.Filter{Query: q}.Plan()
		words, needed := query.WordsOf([]line.Record{record}), plan.Filter.NeededWords()
		if words == nil || needed == nil || slices.ContainsFunc(needed, func(w query.Word) bool { return words[w] }) {
			continue
		}
		ruledOut++
		if plan.Match(&record) {
			t.Fatalf("%s matches %#v, and was ruled out", q, record)
		}
	}
	if ruledOut < trials/200 {
		t.Errorf("only %d of %d were ruled out", ruledOut, trials)
	}
}
