package sim

import (
	"bytes"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/rpc/msg"
)

func init() {
	rarePaths = append(rarePaths, "a question is asked beside a stuck shard", "an overview is judged")
	mutants = append(mutants,
		plant("a later round waits for the slowest shard", "read/search/group.go",
			"if s.open == 0 {", "if s.open == 0 && (!s.asked || g.call.Fanout.Open() == 0) {"),
		plant("a home is not asked about a diverted batch", "read/diverted/ledger.go",
			"home.holds = append(home.holds, d.Ref)", "b.index = alreadyAsked"),
		plant("a folded batch's second copy goes unnoticed", "read/diverted/ledger.go",
			"if !known || b.copied ||", "if true || !known || b.copied ||"),
	)
}

// bystanderDelay leaves time for four rounds, but for none once a stuck shard has been given up.
const bystanderDelay = 350 * time.Millisecond

// askBesideAStuckShard checks that a healthy cluster, with whatever batches its history has
// diverted, loses no other shard from an answer while one is stuck and the rest are slow.
func (w *world) askBesideAStuckShard(g *gateway, idle func() bool) {
	if w.plan.shards < 2 || w.plan.searchBytes != 0 || w.plan.longLines != 0 {
		return
	}
	if w.plan.pairs && w.plan.smallCredits { // So long a history has more small pages than slow rounds fit in the deadline.
		w.plan.smallCredits = false
		defer func() { w.plan.smallCredits = true }()
	}
	q := w.everything("count")
	q.form.Set("by", "request")
	if w.oneIn(2) {
		q = w.everything("search")
		q.limit, q.descending = 1+w.rand.IntN(8), true
		q.form.Set("newest", strconv.Itoa(q.limit))
		q.makeOverview()
	}
	w.took("a question is asked beside a stuck shard")
	w.stuck = new(line.ShardID(w.rand.IntN(w.plan.shards)))
	w.ask(q, g, func(*question, string) {})
	w.runUntil(healthyWithin, idle)
	w.stuck, w.askedWithNoLimit = nil, nil
	w.run(2 * patientSearch) // The gateway forgets the delays.
}

// stall returns how long a node holds a message on the search lane before it looks at it.
func (w *world) stall(m msg.Message) time.Duration {
	request, ok := m.(msg.Request)
	switch {
	case !ok:
		return 0
	case w.isStuck(int(request.Asking().Shard)):
		return patientSearch
	case w.stuck != nil && w.makesUpForSmallCredit(m):
		return 0
	case w.stuck != nil:
		return bystanderDelay
	case w.plan.stalls && !w.healing && w.oneIn(5):
		return w.upTo(time.Second)
	}
	return 0
}

// makesUpForSmallCredit reports whether a request is a shard's first with no limit, which only the shrunken credit made
// necessary. A count with diverted batches can need four rounds without it, and a fifth slow one cannot fit in the deadline.
func (w *world) makesUpForSmallCredit(m msg.Message) bool {
	count, ok := m.(*msg.Count)
	if !ok || !w.plan.smallCredits || count.Bytes < math.MaxInt32 || slices.Contains(w.askedWithNoLimit, count.Shard) {
		return false
	}
	w.askedWithNoLimit = append(w.askedWithNoLimit, count.Shard)
	return true
}

func (w *world) isStuck(shard int) bool { return w.stuck != nil && int(*w.stuck) == shard }

// makeOverview turns the first page of a search into an overview, with two counts by request.
func (q *question) makeOverview() {
	q.path = "overview"
	q.form.Del("order")
	q.form.Set("step", "1m")
	q.form.Set("field", "request")
	q.form.Set("values", strconv.Itoa(api.MaxOverviewValues))
}

// judgeOverview judges the lines as a search, and the records after them as counts.
func (w *world) judgeOverview(a *answer) {
	records := bytes.SplitAfter(a.body.Bytes(), []byte("\n"))
	var histogram, values api.Trailer
	lines := len(records) - 3
	if lines < 1 || json.Unmarshal(records[lines], &histogram) != nil || json.Unmarshal(records[lines+1], &values) != nil ||
		histogram.Histogram == nil || values.Fields == nil {
		w.failf("promise 4: %v lacks a part", a)
		return
	}
	w.took("an overview is judged")
	a.body.Truncate(a.body.Len() - len(records[lines]) - len(records[lines+1]))
	w.judgeSearch(a)
	w.judgeCounted(a, histogram.Histogram, false)
	if values.Fields.Truncated {
		return
	}
	count := &api.Count{Total: values.Fields.Total, Summary: values.Fields.Summary}
	for _, v := range values.Fields.Values {
		count.Buckets = append(count.Buckets, api.Bucket{Value: &v.Value, Count: v.Count})
	}
	w.judgeCounted(a, count, true)
}
