package sim

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/shardlight/shardlight/api"
	"github.com/shardlight/shardlight/internal/model/line"
	"github.com/shardlight/shardlight/internal/model/shardmap"
	"github.com/shardlight/shardlight/internal/read/fanout"
	"github.com/shardlight/shardlight/internal/testing/named"
)

// judge checks an answer against promises 1 to 4, and returns its cursor.
func (w *world) judge(a *answer) (next string) {
	const writeGrace = 500 * time.Millisecond // after which a slow reader is cut off
	w.answers++
	switch {
	case a.bug != "":
		w.failf("%v panicked: %s", a, a.bug)
	case a.took > a.timeout && (a.readTime == 0 || a.took > a.timeout+writeGrace):
		w.failf("promise 4: %v took %v", a, a.took)
	case a.wasCut:
		w.took("a slow reader is cut off")
	case a.code == http.StatusServiceUnavailable && !w.mustServe(a.began):
		w.took("a gateway has no map")
	case a.code == http.StatusTooManyRequests && w.plan.searchBytes != 0 && a.reversed:
		w.took("a search is refused as busy")
	case a.code == http.StatusTooManyRequests && a.relative() && (!w.mustServe(a.began) || w.anyDestroyed()):
		w.took("a gateway does not know the time")
	case a.code == http.StatusTooManyRequests && w.plan.burst > 0 && !w.mustServe(a.began):
		w.took(burstRefused)
	case a.code == http.StatusTooManyRequests && a.began < w.backloggedUntil && !w.mustServe(a.began):
		w.took(backlogRefused)
	case a.code != http.StatusOK:
		w.failf("%v got %d: %s", a, a.code, &a.body)
	case a.judge != nil:
		a.judge(a)
	case a.path == "count":
		w.judgeCount(a)
	case a.path == "overview":
		w.judgeOverview(a)
	default:
		return w.judgeSearch(a)
	}
	return ""
}

// judgeSummary checks that a summary accounts for every shard.
func (w *world) judgeSummary(a *answer, s *api.Summary) {
	w.tracef("answer to %v: %+v", a, *s)
	w.mix(uint64(s.Lines)<<8 | uint64(len(s.Answered)))
	for _, m := range s.Missing {
		if m.Reason == "" {
			w.failf("promise 4: %v gives no reason for missing shard %d", a, m.Shard)
		}
		w.tookIf(m.Reason == fanout.ReasonDeadline, "the deadline cuts an answer short")
		doubted := slices.Contains(w.doubted(), line.ShardID(m.Shard))
		if w.mustServe(a.began) && !doubted && !w.isStuck(m.Shard) && !a.form.Has("cursor") {
			w.failf("availability: %v lacks shard %d: %s", a, m.Shard, m.Reason)
		}
	}
	shards, eachOnce := named.Shards(s.Answered, s.Missing, func(m api.Missing) int { return m.Shard })
	// A gateway may know of any number that the cluster has had.
	had := shards == w.plan.shards || slices.ContainsFunc(w.control.layout.Growths, func(g shardmap.Growth) bool { return g.After == shards })
	if !had || !eachOnce || (s.Status == api.Complete) != (len(s.Missing) == 0) {
		w.failf("promise 2: %v has the summary %+v", a, *s)
	}
	w.took("an answer is " + string(s.Status))

	// Every gateway's clock is the bubble's, which is decades from the nodes'.
	now := epoch.Add(a.began)
	if a.relative() &&
		(s.To.Before(now.Add(-time.Second)) || s.To.After(now.Add(a.took+time.Second))) {
		w.failf("%v took now to be %v, when the nodes' clocks said %v", a, s.To, now)
	}
}

func (q *question) relative() bool { return !q.form.Has("to") && !q.form.Has("cursor") }

func (a *answer) wants(s *sent, summary *api.Summary) bool {
	return summary.From.UnixNano() <= s.Time && s.Time < summary.To.UnixNano() && a.matches(s)
}

// follows reports whether s comes after other in the order of the scan.
func (a *answer) follows(s, other *sent) bool {
	c := s.Key().Compare(other.Key())
	return c != 0 && c < 0 == a.descending
}

// recordsOf splits a search's answer into its lines and its summary, which is nil if there is none.
func (w *world) recordsOf(a *answer) (records [][]byte, _ *api.Summary) {
	records = bytes.Split(bytes.TrimSuffix(a.body.Bytes(), []byte("\n")), []byte("\n"))
	records, last := records[:len(records)-1], records[len(records)-1]
	var trailer api.Trailer
	if err := json.Unmarshal(last, &trailer); err != nil || trailer.Summary == nil {
		w.failf("promise 4: %v ends without a summary", a)
	} else if trailer.Summary.Lines != int64(len(records)) || a.limit > 0 && len(records) > a.limit {
		w.failf("%v has %d lines, and its summary says %d", a, len(records), trailer.Summary.Lines)
	}
	return records, trailer.Summary
}

func (w *world) judgeSearch(a *answer) (next string) {
	records, summary := w.recordsOf(a)
	if summary == nil {
		return ""
	}
	w.judgeSummary(a, summary)
	if a.form.Has("cursor") {
		w.took("a later page is read")
	}

	if a.reversed {
		slices.Reverse(records)
	}
	for _, record := range records {
		switch s := w.identify(record); {
		case s == nil || !a.wants(s, summary):
			w.failf("promise 2: %v has a line that was not sent, or does not match: %.200s", a, record)
		case w.mustBeDeleted(s, a, summary):
			w.failf("delete: %v has %.40q, which was deleted", a, s.Message)
		case a.delivered[s]:
			w.failf("promise 2: %v repeats %.40q", a, s.Message)
		case a.last != nil && !a.follows(s, a.last):
			w.failf("promise 3: %v has %.40q out of order", a, s.Message)
		default:
			a.delivered[s], a.last = true, s
		}
	}

	// A line may be left to the next page only if this one is full.
	forNextPage := func(s *sent) bool {
		return a.limit > 0 && len(records) == a.limit && summary.Next != "" && (a.last == nil || a.follows(s, a.last))
	}
	for _, owed := range a.owed {
		if !w.vouchesFor(summary, owed.shard) || w.expired(owed) {
			continue
		}
		for _, s := range owed.lines {
			if !w.stopped && !a.delivered[s] && a.wants(s, summary) && !forNextPage(s) && !w.mayBeDeleted(s) {
				w.failf("promise 1: %v is %s, and lacks %.40q, saved on shard %d, which answered", a, summary.Status, s.Message, owed.shard)
			}
		}
	}
	return summary.Next
}

func (w *world) judgeCount(a *answer) {
	var count api.Count
	if err := json.Unmarshal(a.body.Bytes(), &count); err != nil {
		w.failf("promise 4: %v is not a count: %v", a, err)
		return
	}
	w.judgeCounted(a, &count, a.form.Has("by"))
}

func (w *world) judgeCounted(a *answer, count *api.Count, byRequest bool) {
	summary := &count.Summary
	w.judgeSummary(a, summary)
	owed := map[*request]bool{}
	for _, o := range a.owed {
		answered := w.vouchesFor(summary, o.shard)
		owed[o.request] = owed[o.request] || answered && !w.expired(o)
	}
	got, sum := map[string]int64{}, int64(0)
	for _, b := range count.Buckets {
		sum += b.Count
		if b.Value != nil {
			got[*b.Value] += b.Count
		}
	}
	var least, most int64
	for _, q := range w.requests {
		// The two differ only by lines whose delete was under way.
		var want, allowed int64
		for _, s := range q.lines {
			if a.wants(s, summary) && !w.mayBeDeleted(s) {
				want++
			}
			if a.wants(s, summary) && !w.mustBeDeleted(s, a, summary) {
				allowed++
			}
		}
		most += allowed
		if owed[q] {
			least += want
		}
		if n := got[q.name]; byRequest && (n < want || n > allowed) && (n != 0 || owed[q]) {
			w.failf("promise 2: %v is %s, and counts %d of request %s's %d lines", a, summary.Status, n, q.name, want)
		}
	}
	// A shard that is missing from a second pass has given its total, and only some of its values.
	cutShort := w.plan.smallCredits && summary.Status != api.Complete && least <= sum && sum < count.Total
	if count.Total < least || count.Total > most || sum != count.Total && !cutShort {
		w.failf("promise 2: %v is %s, with a total of %d and buckets of %d, for %d to %d lines", a, summary.Status, count.Total, sum, least, most)
	}
}
