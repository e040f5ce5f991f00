package traffic

import (
	"math/rand/v2"
	"time"

	"github.com/shardlight/shardlight/tools/fault/history"
)

// heavyQuestion draws a large page, a count with many buckets, or a query that
// must read every line. One in four has too little time to finish.
func (t *Traffic) heavyQuestion(r *rand.Rand) history.Question {
	now := t.Now()
	q := history.Question{Since: t.Wall(now - time.Minute), Until: t.Wall(now + time.Second), Timeout: 20 * time.Second}
	size := []int{5_000, 20_000, 100_000}[r.IntN(3)]
	switch r.IntN(6) {
	case 0:
		q.Newest, q.Descending = size, r.IntN(3) == 0
	case 1:
		q.Oldest, q.Descending = size, r.IntN(3) > 0
	case 2: // an export
		q.Descending = r.IntN(2) == 0
	case 3:
		q.Count, q.Step, q.By = true, time.Millisecond, []string{"", "host", "level"}[r.IntN(3)]
	case 4:
		q.Newest, q.Filter = 500, history.Filter{Scan: 1 + r.IntN(1e9), Errors: true}
	default:
		q.Count, q.By, q.Filter = true, "batch", history.Filter{Scan: 1 + r.IntN(1e9), Bulk: true}
	}
	if r.IntN(4) == 0 {
		q.Timeout = []time.Duration{20, 100, 500}[r.IntN(3)] * time.Millisecond
	}
	return q
}
