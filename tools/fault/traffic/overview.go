package traffic

import (
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// readsPerOverview is how many searches and counts are asked for each overview.
const readsPerOverview = 5

// overview draws the request that the web page makes, with the filter, range
// and timeout of some search.
func (t *Traffic) overview(r *rand.Rand) history.Question {
	search := t.question(r)
	for search.Count {
		search = t.question(r)
	}
	q := history.Question{
		Overview: true, Filter: search.Filter, Since: search.Since, Until: search.Until, Ago: search.Ago, Timeout: search.Timeout,
		By:     []string{"", "level", "host", "batch"}[r.IntN(4)],
		Fields: history.FieldNames[r.IntN(len(history.FieldNames)):],
		Values: []int{3, 50, 200}[r.IntN(3)],
	}
	span := max(q.Ago, time.Duration(q.Until-q.Since))
	q.Step = (span / 100).Truncate(time.Millisecond)
	limit := []int{1, 7, 50, 500}[r.IntN(4)]
	if r.IntN(4) == 0 {
		q.Oldest = limit
	} else {
		q.Newest, q.Descending = limit, true
	}
	return q
}
